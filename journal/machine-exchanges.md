# What machines send each other

## Once per epoch

Each machine sent every other its packet count of every flow, its worker of every router, its speed and, for schemes that read them, the counters of every link. Nearly all values were 0. With `subscribers.toml` on
32 machines, each decompressed 31 vectors of 4.6 MB per epoch, and would decompress 31 of 50 MB with `load_aware` routing. These sizes are counted, not timed.

| value | now |
|---|---|
| packet counts of flows, and speeds | only those that are not 0, up a tree to the first machine |
| the predicted load | only the first machine computes it from measured rates, and sends it down with the owners. That spares each other machine 0.17 core-seconds per epoch |
| the worker of each router | only a machine's own routers, to its peers |
| link counters | only those that are not 0, up and down the tree. Each piece is compressed once, by its owner |
| the least lookahead between workers | 8 bytes per machine, up and down the tree |

The last row is still a barrier between the planners. They run an epoch ahead of the workers, which are in lockstep anyway, so it delays nothing that a late plan would not delay.
The reductions of the window protocol stay direct, because a tree would double or quadruple the latency of every round.

Not built: letting the first machine place all workers too. It would remove the last two exchanges of placement, and halos will need such a global map, but the first machine does not know how the others pin their workers.

## Connections stay complete

Opening connections only to peers was considered and not built. The set is not the peers alone: a terminal that loses its link moves to an arbitrary machine, the first replicated epoch sends to all, and so does a reduction.
A cut between two machines would also be found only once they become peers, in the middle of a run, instead of within 1.5 s.

An idle connection costs only its pings. They used to leave for all machines at once, in both directions, beside the frames. Now a ping is sent only after up to 0.4 s without a write, and a pong counts as one, so an idle pair has half the packets and a busy one none.
The intervals differ between pairs, so that the pings do not stay together. I did not time this by itself.

## The path of an event

A profile of an eighth of `subscribers.toml` on two nodes with `--partition random`, so that an estimated 75 million events crossed, sampled on a busy machine:

| part | ns per crossing event |
|---|---|
| encoding and decoding | 63 |
| copying to the outbox, and into the receiver's calendar | 24 |
| both relays, with TLS and copies, without their polling | about 10 |

**The relay thread is not the limit.** It spends about 0.5 ns per byte, so 150 MB/s in each direction take a sixth of its core. Threads per peer were not built.

**The codec was.** Any change of the payload sent a packet through a loop over 13 lanes, and so did every TCP packet. Nearly always, only the segment number has grown by up to 3 and one clock by up to 63 ms. That is now one byte, without a branch
between TCP and UDP packets. The decoder also checks its bounds once per event instead of once per field, and passes events on in batches.

On 1.5 million recorded events of one worker, 69% of them TCP, as the best of seven passes:

| codec | bytes | encoding | decoding |
|---|---|---|---|
| before | 11.0 | 50 ns | 38 ns |
| **after** | **8.1** | **24 ns** | **16 ns** |
| and compiled for AVX2; not kept | 8.1 | 23 ns | 14 ns |

Fewer than 1% of the events still take the lanes: the first of a flow, and the first and last of a transfer.

With only the codec changed, 4 s of that scenario on `bench/emulated-cluster --nodes 16 --noisy-nodes 4 --round-trip-us 2000` took 13.8, 13.3 and 12.5 s instead of 14.4, 13.8 and 13.5 s, alternated and with equal digests.
On top of it, 8 promises per lookahead instead of 4 took 13.4, 12.6 and 12.8 s, 16 took 13.5, 13.3 and 12.7 s, and all settings of a compute-bound run 13.7, 13.0 and 13.1 s. That is no gain: the stalls set the time.

**A full output buffer** still pauses all machines together, which [beat separate pauses](many-machines.md). It matters only for heavy UDP traffic now. A TCP delivery no longer enters that buffer, and the UDP packets of
`subscribers.toml` on 16 machines fill under a third of it in an epoch, at a mean of 90,000 per worker and second against 4.8 million entries.
