# Compact regions

## Problem

On 32 machines, each machine of `subscribers.toml` had links to 19 others, and so stopped whenever any of them stalled. Half of the routers changed their machine in each epoch.

I expected the cause to be METIS, which cuts along shells. That is a part of it. The other part was our own correction of the balance, which put each surplus group into the
emptiest part, anywhere on Earth. Its 5% limit was also missed so often that METIS ran again in most epochs.

Peers are counted over all links, since a link without planned traffic can still carry a packet of the last epoch, a revision or a scheme's decision.

## Options

A prototype on the recorded graphs of 24 epochs of `subscribers.toml`. The cut is a share of the packets between routers, so it is higher than in the next section. The second row is from an earlier setting, with heavier proximity edges and larger groups.

| design | 32 parts: peers | cut | 125 parts: peers | cut |
|---|---|---|---|---|
| balance by moves between neighboring parts only | 12.9 | 15.1% | 18.1 | 28.7% |
| and edges to the 6 nearest routers, alone | 8.9 | 15.4% | 13.7 | 28.9% |
| and a cost for each pair of peers, alone | 6.7 | 16.2% | 12.5 | 29.8% |
| **and both** | **6.2** | 15.9% | **10.8** | 30.1% |

- **Balance.** A quadratic penalty alone left 1.10 times the mean load, because load flows only until the cut's cost balances the penalty. A multiplier per part, updated after each pass, reached 1.04, and a
  larger penalty 1.02. The scattering correction remains for graphs of a few heavy groups.
- **Peers.** The cost of a pair is concave in its number of links, so the last links are the most expensive. A logarithm and a square root did equally well. Five times the weight gained one peer for an 8% larger cut.
- **`MINCONN` gained nothing** after that refinement: 6.3 peers against 6.3, and 11.9 against 11.4. It is not set.
- **Heavier proximity edges,** twice the traffic instead of half, gave 7.3 peers instead of 8.2, for a cut of 17.6% instead of 15.5%. The pair cost buys peers more cheaply.
- **Random noise in the early passes,** and 40 passes instead of 16, changed nothing.
- **A failure:** with a group heavier than a part, that part's multiplier grew until the group jumped, and `reference.toml` on 8 parts ended 1.3 times out of balance. Such a group now counts as exactly one part.
  That raised the peers of `backbone.toml` from 6 to 9, since all other machines now get equal work.
- **Groups of up to 0.8 of a machine,** instead of 1.15, cost up to 2% of the lookahead and spare up to 15% of imbalance. With 0.3, the lookahead fell from 2.08 to 1.82 ms.

Following all flows instead of a sample was not needed: 200,000 samples already cover TCP from the first epoch on, by the scenario's rates, and a surge before it starts.

## Results

`bench_placement SCENARIO 80 32x7`, at commit 0f4f520 or soon after it, against its parent. Means over 80 epochs, or 20 for `mega`. Each build is judged by its own load prediction.

| scenario | peers | most peers of a machine | events cut | lookahead, ms | busiest machine | routers that change their machine |
|---|---|---|---|---|---|---|
| `subscribers` | 19.1 to **6.1** | 28 to 9 | 13.1 to 12.8% | 2.07 to 2.06 | 1.06 to 1.01 | 52 to 8% |
| the same on 125 machines | 41.7 to **11.9** | 85 to 25 | 26.8 to 26.5% | 1.76 to 1.78 | 1.52 to 1.66 | 74 to 14% |
| `backbone` | 25.5 to 11.1 | 31 to 21 | 27.3 to 24.4% | 1.37 to 1.58 | 1.61 to 1.71 | 72 to 8% |
| `heavy-tcp` | 21.2 to 6.3 | 29 to 9 | 18.2 to 17.3% | 2.07 to 2.03 | 1.12 to 1.01 | 67 to 9% |
| `reference` | 22.0 to 6.7 | 30 to 10 | 18.7 to 17.9% | 2.06 to 2.02 | 1.12 to 1.02 | 70 to 9% |
| `polar` | 17.3 to 5.5 | 26 to 8 | 14.3 to 12.2% | 1.18 to 1.16 | 1.10 to 1.02 | 52 to 9% |
| `hotspot`, not used for tuning | 21.7 to 7.3 | 30 to 11 | 20.5 to 19.5% | 2.02 to 1.99 | 1.25 to 1.16 | 71 to 13% |
| `mega`, not used for tuning | 23.2 to 7.2 | 31 to 26 | 11.3 to 11.3% | 1.18 | 1.14 to 1.01 | 68 to 5% |
| `kuiper-k1`, not used for tuning | 8.8 to 8.3 | 17 to 17 | 3.9% | 2.22 to 2.21 | 2.31 to 2.02 | 47 to 46% |

With the fitted costs below, `subscribers` has 6.2 peers on 32 machines, and never more than 7.4 in an epoch, the live event included. On 125 machines it has 10.6, and the busiest has 1.37 times the mean. Its placement takes the first machine 0.17 core-seconds per epoch for the prediction and 0.03 for the assignment, and every machine 0.015 for its workers.
Where the busiest machine exceeds 1.5, one router with its short links is heavier than a machine's share. The new prediction shows more of that, because it charges a hop to the transmitter's router instead of the receiver's.

Wall times with only the placement changed, alternated on an idle machine with 32 cores, start-up included, with equal digests:

| run | before | after |
|---|---|---|
| an eighth of `subscribers`, 4 s, `bench/emulated-cluster --nodes 16 --noisy-nodes 3` | 12.9, 13.5, 13.1 s | **11.6, 11.0, 10.7 s** |
| `subscribers`, 5 s, 32 processes | 27.9, 26.7, 27.0 s | 26.9, 26.8, 25.9 s |
| `reference`, 300 s, 32 processes | 6.7, 6.5, 6.5 s | 6.4, 6.2, 6.3 s |
| `heavy-tcp`, 5 s, 32 processes | 4.9, 4.9, 4.8 s | 4.9, 4.8, 4.6 s |

On real machines with 8 cores, whose stalls varied much between runs, a simulated second of `subscribers` took 9.9, 7.0 and 10.3 s on 32 machines instead of 18.3, 15.3 and 16.0 s. On 16 it took 6.1, 10.7 and 13.6 s
instead of 12.6, 15.0 and 10.6 s. Both builds had the earlier TCP engine, and the figures cover only the execution of a 2 s run.

**Within one machine, fewer neighbors hardly help.** The 32 workers of `subscribers` have 6 neighbors instead of 12, and still wait for a fifth of their time. It is kept there, because it costs about 20 ms per epoch and fewer terminals migrate.

## Balance by cost

I fitted each worker's time in events to its predicted hops and TCP segments, on the 32 workers of those runs. A hop took 41 to 53 ns, and the two ends of a segment together 350 to 420. The ends are hard to separate in `subscribers`, where a region
has both. In `backbone`, where servers send, the sender cost about 4 hops and the receiver about 2. The prediction now counts 4 and 3, instead of 6 and 6, and half an ACK per segment instead of one.

That gains little. The times of the workers of `subscribers` deviated by 4 to 7%, and the best fit left 4 to 6%, which is the difference between cores.

## What remains

The busiest router limits the balance of workers, not the partitioner: on 32 machines with 7 workers it has over twice a worker's share in `subscribers`, and 10 times in `backbone`. In `polar`, a machine can have only 10 groups for 7 workers, one of which then gets up to 1.6 times the mean.
