# The event loop: from 170 to about 100 ns per hop

All figures are `events_s` of `run.json` over the packet events of `reference.toml`, on shared 8-core AMD EPYC virtual
machines. Each is one run. The same binary varied from 6.0 to 9.2 s on one machine, so differences under 20% are weak
evidence.

## Roofline

A small program measured the machine: 3.0 GHz; a dependent load takes 13 ns within 1 MiB, 105 ns within 4 MiB and 210 ns
within 32 MiB; independent loads beyond 8 MiB still take 18 ns each; fresh pages fault in at 0.2 to 1.5 GB/s.

A hop is about 330 instructions, or 35 ns at three per cycle. On one core it touches three cache lines that are rarely in
L2: its event, its route and its transmitter. With its share of creation, delivery and output, that is about two lines from
memory, or 36 ns. Perfect overlap would give 40 ns, and none 70 ns. My first guess, before measuring, was 25 ns.

## Chosen at the start

- **An event never moves.** It stays in one 64-byte pool slot, and the calendar sorts 8-byte entries. The alternative, 32-byte
  events copied between buckets, leaves no room for a TCP header or the route column. It was not built.
- **The sender records the hop,** so the event need not carry `enqueue_ns` and `send_ns`.
- **Sources are scanned per interval** instead of having 181,000 timers. All workers use the same intervals, or each would
  stall the others in turn.

## Changes

| change | one process, ns per hop | 8 processes, ns per hop |
|---|---|---|
| first version: prefetch 128 events in a burst, then execute them | 169 | 217 |
| make the prefetches real | 150 | 175 |
| a software pipeline with stages 8 events apart, sources in blocks, and events built in place | 119 | 120 |
| a private 4-bit copy of each worker's routes | 72 to 107 (before: 103 to 119) | 120 (before, same machine: 132) |
| prefetch the shared downlink's queue | median 83 (before: 122; four runs each) | not measured |

- **GCC had deleted two of the three prefetch loops.** It treats a function that only calls `__builtin_prefetch` as having no
  effect. The disassembly had one `prefetcht0`. `base/prefetch.h` adds an empty `asm volatile`.
- **A burst of prefetches is mostly dropped.** A loop of prefetches to random lines ran at 0.7 to 2.5 ns each, against 18 ns
  for loads, so it cannot have fetched them. Spreading them through the loop was the largest gain. The three parts of that
  row went in together, so their separate gains are unknown, except that the sources fell from 7.9% to 3.9% of the profile.
- **A prefetch blocks on a TLB miss.** One instruction, the route prefetch, had 21% of the loop's samples. The shared table
  spreads one router's entries over 91 pages. `LocalRoutes` halved those samples.

## No measurable gain

| tried | result |
|---|---|
| compiling the loop for AVX2 and BMI2 | median 7.8 s against 6.6 s, within noise |
| stages 4 events apart | median 8.8 s against 6.6 s |
| source intervals five times shorter | 33.2 s against 28.6 s on 8 processes; inconsistent on one |
| buckets of 250 events instead of 600 | between 2% and 5% faster in three of four comparisons; kept |

## What was left

The next round is in [source-routes.md](source-routes.md). The loop was at 80 to 120 ns against a roofline of 40 to 70. Its profile is flat apart from the two prefetches that wait for
page walks, which huge pages in the guest did not shorten. Not tried: executing a terminal's hop inside its satellite's event,
which would remove a fifth of the calendar entries, and profile-guided optimization.
