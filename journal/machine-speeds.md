# The machines' shares over a long run

**Problem.** `subscribers.toml` had never run past 90 s on several machines, or through its live event. On ten real machines, an event took 50 to 65 ns by machine, and the slower ones computed for 38 to 43% of the time against a mean of 33%.

## Speeds

A machine's speed was its hops per second of computing, in the last stage alone. Reading that code showed three faults:

- The last stage of an epoch can be a few milliseconds long, and then placed a whole later epoch.
- The ends of flows and the crossings are half of the work, and their share differs by machine. In a reduced run on two machines, the work per hop was 1.86 and 2.07.
- After a take-over, the calibration loop ran on six threads beside the six workers, and its result placed the next epoch.

Differences under 10% had to be ignored for these reasons.

| measure of the speed | verdict |
|---|---|
| the machine's last share over its time | not built: it runs away while a partition is kept, or cannot follow its target |
| its predicted load over its time | not built: an error in the flows' rates would be corrected twice, [as before](hot-nodes.md#a-failure-measured-speeds-of-workers) |
| **its executed hops, times its predicted work per hop, over its time** | chosen. Wrong rates hardly change that ratio |

The stages now weigh by their times, and the calibration runs only before a process has workers beside it.

On 12 real machines, the speeds then ranged from 0.73 to 1.14 times the median, and each stayed within about 0.15 for two minutes. The slowest machine's computing over the mean, in one run with a take-over at 7 s:

| epoch | placed by | in each stage of over 1 s |
|---|---|---|
| 0 and 1 | no speeds, after the take-over | 1.16 to 1.40 |
| 2 | the speeds of epoch 0 | 1.12 to 1.26 |
| 3 | those of epochs 0 and 1 | 1.08, 1.08 |

Two epochs without speeds are over a minute. So a cut now places the rest of the epoch, and the next, again if the speeds predict a gain of a tenth. On four nodes with one core each, of which one shared its core with a process of lower priority,
that gained nothing: 20 s took 42.7 and 40.4 s, against 41.8 and 39.2 s before all these changes.

## The live event

The placement foresees a table that starts or stops, with the scenario's rates, and has the measured ones two epochs later. To check those against the truth, the full scenario ran on one machine with epochs of 4 s and the
event from 4 s on, and saved each flow's packet count. `bench_placement` then placed each epoch with the rates that a run would know, and evaluated it with the true ones. The event raises the load by about 15%. Its flows send
510 to 533 packets per second, where 673 are estimated. The figures include the crossings.

| busiest over the mean | before | first epoch | second | with measured rates |
|---|---|---|---|---|
| machine, of 12 | 1.02 | 1.04 | 1.05 | 1.01 |
| worker, of 12 x 6 | 1.04 | 1.08 | 1.08 | 1.04 |
| machine, of 32 | 1.03 | 1.07 | 1.06 | 1.03 |
| worker, of 32 x 7 | 1.11 | 1.14 | 1.13 | 1.11 |

**The first attempt showed 1.44 for a machine and 1.83 for a worker, and a lookahead of 1.25 ms instead of 2.08.** That was the short epoch, not the event: a partition was kept for 5 simulated seconds, which here take over 10 s to
execute. It now also expires after about a second of computing.

**Nothing degrades over the 80 epochs** of the unchanged scenario, by its predicted rates:

| layout | lookahead between machines | peers, first and last epoch | busiest worker, mean and worst epoch |
|---|---|---|---|
| 9 x 6 | 2.07 to 2.13 ms | 4.4, 4.2 | 1.03, 1.11 |
| 12 x 6 | 2.07 to 2.12 ms | 4.8, 4.2 | 1.03, 1.11 |
| 32 x 7 | 2.03 to 2.08 ms | 6.3, 6.1 | 1.08, 1.22 |

## The time after a take-over

[One run on real machines](mirrors-on-real-machines.md#faults-at-full-load) seemed to take 3.2 s per simulated second for 20 s after each take-over, and 2.3 otherwise.

| suspect | finding |
|---|---|
| "imbalance 1.57" in `profile` | a fault of the report, which divided the work of six workers by eight cores. It was 1.18 |
| planning the next epoch | 1.0 CPU s per epoch on the first machine (links 0.53, routes 0.19, load 0.2, partition 0.07), and 0.75 on the others. That is 0.4% of 8 cores in 35 s, so its threads keep the normal priority |
| checkpoints | the machine process of a whole run took 3.3 CPU s for three of them and one plan. Hand-offs and output were 1.0% of the workers' time in that profile |
| first page faults, cold TCP state | a twentieth of the terminals on three nodes with one core each, before these changes: 1.9 s per simulated second before a forced switch and 2.0 in the 20 s after it; 1.8 before a power loss and 1.8 after |
| the calibration beside the workers | a real fault, but it placed the *second* epoch of a generation, and could only relieve machines |

**The profile itself does not support the 20 s.** Without their pauses and replays, its epochs 0, 2, 3 and 5 each averaged 3.0 to 3.3, and only the start of epoch 1 and epoch 4 reached 2.1 to 2.4. Epoch 5 was slow for 49 s, with no epoch to plan,
and a stalled machine limited it. A later run on 12 real machines took 3.1 in the 20 s before its take-over, and 3.0 in the 20 s after it.
What remains is the machines' noise, the missing speeds, and the [growth of the workers' buffers](unsynchronized-stalls.md).
