# Source routes and batched hops

## Problem

After the first round ([event-loop.md](event-loop.md)), the event loop alone took 55 to 66 ns per hop, and one core was 43 to 64 times ns-3.
Giving each worker an eighth of the state gained only 15%, so I suspected instructions more than cache misses.

## The machine, measured again

| measure | value |
|---|---|
| independent integer instructions | 10 to 15 per ns; real loops reach about 6 |
| a dependent load within 512 KiB, and beyond 2 MiB | 7 ns and 170 ns: other tenants leave nothing of the L3 |
| independent updates within 4 MiB, and beyond 16 MiB | 2 ns and 15 to 20 ns, with huge pages in the guest. I read this as TLB misses on small host pages |
| a cache line from another core | 70 or 280 ns |

So a prefetched cache miss is nearly free, a TLB miss costs as much as 100 instructions, and time is otherwise instructions over six.

## Changes

Busy time of one process per hop, over the first 30 s of the reference with start-up. Each figure is the mean of one run on each of eight
machines; single runs differ by up to 1.6 times.

| step | ns per hop | gain by itself |
|---|---|---|
| before | 112 | |
| packets carry their route; one counting sort instead of two radix passes; sentinels instead of range checks; sources in staggered blocks | 100 | 11% |
| the digest and the scheduling of 64 hops at a time; packet ends in large batches; a ready event per source | 78 | 22% |
| the delay moves into that batch, one flag replaces four checks, and AVX2 clones | 75 | 4% |
| pipeline stages 24 events apart instead of 12 (three machines, two runs each) | | 11%; none on 8 processes |
| never prefetch null (8 processes) | | 8% of the queue loop's samples |

- **A source route is 48 ports of four bits,** in the 24 bytes that only TCP and echoes use. It is traced with a flow's first packet of an
  epoch, a whole block of flows at a time, so it never costs more lookups than routing each hop did.
- **I expected the routes to halve the loop, and they gained a tenth.** The profile then showed a failed store forwarding on a bit field (11%), and a
  chain of about 110 cycles from the queue through a square root and two multiplications to the calendar, behind too many instructions for the next hop to overlap.
  Cutting the hop into short loops was the real gain. A test program showed that speculative store bypass was not the cause.
- **A prefetch of null is not free.** An unmapped address is never in the TLB, and each delivery walked the page table.
- **Rare lookups are cold.** Under 1% of the hops, the echoes, took about 10% of the loop until their prefetch stopped depending on a load.
- **A per-flow scheme can be traced too.** `multipath` fell from 27.7 to 11.6 CPU seconds, against 10.3 for `shortest_delay`. `queue_aware` cannot; omitting its
  second route lookup took it from 25.1 to 21.4. (One run each, on a loaded machine.)
- **The first version gave wrong results with link loss or failures:** a packet waiting to be dropped kept its route, and was sent again. The
  reference's digest was unchanged, and I had pushed without running the model tests. The independent check found it.

## No gain

| tried | result |
|---|---|
| a terminal's transmitters next to its satellite's | spreads the busy transmitters over three times the pages; undone with the third step, not timed alone |
| a separate loop for the square roots | 2,830 samples against 2,570 |
| buckets of 120 or 800 events instead of 250 | within noise |
| source intervals 2.5 and 6 times shorter | within noise |

## What is left

On 8 processes a hop costs about 70 ns:

| part | ns per hop | roofline | basis |
|---|---|---|---|
| queue loop | 19 | 8 | 95 instructions at 12 per ns |
| delay, digest, scheduling and sort | 6, 5, 7 and 5 | 14 | 165 instructions |
| creating packets and tracing routes | 9 | 3 | three cache lines and one Philox draw per packet |
| recording and encoding their ends | 12 | 3 | [trace-format.md](trace-format.md) |
| exchange between workers, and the hand-off | 6 | 2 | three transfers between cores per round |

Not built: the batch in AVX-512, with transposed cache lines. I estimate 7% of the wall time, for a second copy of the delay and the digest. Executing
a terminal's hops outside the calendar would save about as much, but runs events out of timestamp order.
