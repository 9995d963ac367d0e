# The full run

**Questions for 32 machines.** How many machines should the default take, before and during the live event? How far is the run from the limit of a lockstep without events, and how much faster than 0.4.0?
Are all 20 minutes of `subscribers.toml` saved within an hour, if one machine loses power during the live event, and later the leader?

**Machines.** 32 virtual machines with 8 cores (AMD EPYC), 1.1 to 2.3 ms apart, whose traffic passes a tunnel on their own cores. An event took 69 to 142 ns, by machine.
Rates are wall seconds per simulated second, from the time at which half of the machines had planned until the end of the last epoch. Short runs have `handover.steady_start = false`.

## Preparation

These runs are of 238641ac, on one cluster within half an hour. The noise came in episodes: in about every second run of 30 s, one machine began to lose 10 to 20% of its time.

### The number of machines

8 simulated seconds, alternated.

| round | default | 12 machines | 16 machines |
|---|---|---|---|
| 1 | 4.94 on 8, with one replacement | 2.61 | 3.36 |
| 2 | 3.32 on 10 | 3.07 | 2.62 |
| 3 | 3.21 on 10 | 2.48 | 2.61 |

13 machines took 2.25 for 45 s. Without an episode, the rate is 1.2 times the mean worker's computing, plus 0.95 s on 13 machines and 1.1 s on 16. That fits 0.25 round trips per lookahead instead of the model's 0.4,
and the previous cluster had pointed the same way. With that constant, the default takes 13 to 16 of these machines.

### Mirrors again

With the live event from time 0, 8 simulated seconds, alternated. It adds 13% to the events.

| round | 13 machines | 15 partitions with mirrors |
|---|---|---|
| 1 | 3.31 | 3.01 |
| 2 | 4.47, with one replacement | 3.06 |
| 3 | 3.80, with one replacement | 3.02 |

That nearly made mirrors the default. But without the event they took 2.52 for 60 s, and the 13 machines 2.25 right after. A short run meets an episode with all of its length, and a long one leaves the noisy machines behind.
An episode cost a hold time of 6 to 12 s, a probe of 2 s, 3.2 to 3.9 s for the standby, and a pause of 2.2 to 3.5 s. Replacement stays the default, since it is as fast on average on less than half of the nodes.

### The limit of a lockstep

The probe has six workers per machine that do a fixed amount of work, and a relay that sends real bytes, without events and TLS. It got the product's own graph of 16 machines (86 channels, 2.1 ms, 1.02 GB per simulated second),
and the mean computing time of the product's workers, 0.93 to 0.97 s. It ran for 4 simulated seconds on the 16 machines of the run before it, within half a minute of that run.

| round | `subscribers`, 6 s | probe | ratio |
|---|---|---|---|
| 1 | 2.21 | 2.36 | 0.94 |
| 2 | 2.73 | 2.11 | 1.29 |
| 3 | 2.26 | 1.97 | 1.15 |

A further run met an episode, took 4.19 and changed its machines, so no probe followed it. The product is thus within 1.3 times of a program that has no events and a perfect balance.
**Half of that limit is the network,** so only more lookahead or less computing can lower it.

### Halos on 32 machines

| 3 simulated seconds, alternated | round 1 | round 2 | round 3 |
|---|---|---|---|
| `--halo-ms 0` | 4.37 | 3.13 | 3.19 |
| the default depth | 3.57 | 3.56 | 4.12 |

The default chooses no halo there, so the rows differ by noise alone. The aim of 1.4 times is missed; [the critical path](critical-path.md) has the cause.
With light traffic a halo costs nothing and gains much. The reference with `--processes 256 --machines 32 --halo-ms 8` took 1.43, 1.04 and 0.88 for 30 s. That scales to 18 to 29 minutes, against 3.3 hours in 0.4.0.
