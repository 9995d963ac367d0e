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

## Before and after

A second cluster of the same kind, on which an event took 48 to 86 ns. Default options, 8 simulated seconds, alternated, and all with the digest `e85f54250366ba37`.
262fd021 adds the new constant, [shares by speed and pinned workers](critical-path.md), and [page faults that all workers take at once](unsynchronized-stalls.md).

| round | 238641ac | machines | 262fd021 | machines |
|---|---|---|---|---|
| 1 | 2.65 | 9 | 3.01 | 12 |
| 2 | 2.75 | 10 | 2.12 | 12 |
| 3 | 2.32 | 9 | 2.29 | 10 |

The medians differ by 14%, which is within the spread. So these runs do not prove a gain; only the comparisons within one run, as for pinning, are that precise.

### Against 0.4.0

Seconds from `submit` until saved, with default options, alternated. 0.4.0 reports no time of its first event, so the ratios include both start-ups. Each program gave one digest for each duration. The two differ, since version 5 of the model affects this scenario.

| cluster, simulated time | program | round 1 | round 2 | round 3 |
|---|---|---|---|---|
| first, 3 s | 0.4.0 | 49.8 | 50.2 | 44.5 |
| | 238641ac | 17.8 | 16.0 | 29.2 |
| | ratio | 2.8 | 3.1 | 1.5 |
| second, 2 s | 0.4.0 | 29.2 | 24.0 | 29.2 |
| | 262fd021 | 12.3 | 11.1 | 16.1 |
| | ratio | 2.4 | 2.2 | 1.8 |

**The aim of 5 times is missed.** Such short runs are the new program's worst case: start-up is a third of their time, they get a short probe, and they end before a replacement. Each third round met a noisy machine.
The full run is 4.8 times as fast as the 4.4 hours to which 0.4.0 scaled on yet another cluster, which is no alternated comparison.

## All 20 minutes

262fd021 on the second cluster, with the unchanged scenario and default options. **It was saved 3,291 s, or 54.8 minutes, after `submit` began.** It has 1,487,611,446,203 packet events and the digest `c667803d235da4d2`.
The digests of its first three epochs add up to `8f888a420dbe4c6e`, which is that of 45 s on one machine. `verify` passes. It was the only attempt.

```text
run         finished, with 1200 of 1200 s simulated and 1200 s committed
wall time   3287.85 s, or 2.74 s per simulated second
limit       967.90 s = 1487.61 G packet events x 62.4 ns on the typical machine / 96 cores held on average; the run took 3.4 times as long
limited by  host13 (computing): its busiest worker worked 47% of the time, and an event took 65 ns; the typical machine is as busy
restarts    1, and 11 after a preemption or resize; 30.47 s went into stopping, starting again and replaying

Time of all workers
  category                seconds     %
  loading                  660.10   0.3
  planning                 489.20   0.2
  computing              91969.52  39.0
  handoff                 1114.75   0.5
  output                  1198.00   0.5
  sending                 9412.44   4.0
  waiting_for_workers    11549.27   4.9
  waiting_for_machines  111733.33  47.4
  preempted               5373.62   2.3
  stalled                 2033.99   0.9

When the machines had finished each phase, in seconds from the start (a selection; see --all)
  phase                         half        90%        all       tail  last machine
  start                                               3.04                           at epoch 0, machines: 12
    loading                     3.86       4.13       4.20       0.07  host25
    planning                    9.95       9.97       9.98       0.01  host31
    epoch 0 execution          45.57      45.57      45.57       0.00  host7         limited by host7 (slower)
    epoch 0 handoff            45.62      45.67      45.68       0.01  host31
    epoch 0 checkpoint         45.73      45.82      45.87       0.05  host10
    epoch 0 commit             45.98      46.20      46.29       0.10  host10
  resume                                            541.29                           at epoch 12, machines: 12; lost 1.36 s
    loading                   541.79     541.79     541.79       0.00  host24
    planning                  541.88     541.89     541.89       0.00  host14
    failure                                        1091.05             host15        host14: the connection to host15 failed: Connection reset by peer
  resume                                           2317.50                           at epoch 55, machines: 12; lost 1.23 s
    loading                  2318.01    2318.02    2318.02       0.00  host13
    planning                 2318.04    2318.06    2318.06       0.00  host7
  resume                                           3267.45                           at epoch 79, machines: 12; lost 2.24 s
    loading                  3268.15    3268.15    3268.15       0.00  host26
    planning                 3268.24    3268.25    3268.25       0.00  host7
    epoch 79 execution       3287.51    3287.52    3287.52       0.00  host13        limited by host20 (slower)
    epoch 79 handoff         3287.52    3287.53    3287.53       0.00  host26
    epoch 79 checkpoint      3287.56    3287.57    3287.61       0.04  host13
    epoch 79 commit          3287.68    3287.75    3287.85       0.10  host13
  end of the measurements                          3287.85

Tails from 90% to all machines, in 80 epochs
  phase       most often last    median s  longest s
  planning    host7 (21 times)      0.002      0.069
  execution   host7 (10 times)      0.002      0.026
  handoff     host26 (20 times)     0.015      0.080
  checkpoint  host10 (49 times)     0.211      0.622
  commit      host10 (25 times)     0.042      0.333

Machines, in % of their workers' time (12 of 20; see --all)
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host13        0.5       40.0      4.3   0.0      5.3     46.3        2.8      0.9     61.1  107384.5      65    host11 8.2, host10 6.8
  host25        6.8       38.0      3.4   0.0      3.4     43.3        2.4      2.7     60.7    3982.0      69  host24 12.3, host10 10.2
  host11        0.1       38.5      5.7   0.0      4.2     46.5        3.3      1.8     60.5   31221.1      84  host13 16.7, host10 15.7
  host7         0.5       40.2      4.3   0.0      5.6     46.7        2.4      0.4     59.7  120006.2      66     host26 9.1, host5 8.4
  host28        0.4       40.4      4.2   0.0      3.6     47.0        2.2      2.2     59.5   79994.5      67   host27 18.9, host26 9.9
  host10        0.5       38.6      4.6   0.0      4.5     47.5        3.0      1.4     59.4   85733.5      56   host11 10.9, host13 8.6
  host5         0.4       41.7      4.0   0.0      5.0     46.5        2.1      0.3     59.1  109338.0      62    host7 13.0, host27 6.5
  host23        0.7       37.2      4.0   0.0      6.0     46.0        2.8      3.3     57.9   21082.6      86   host24 22.4, host16 4.8
  host26        0.3       40.4      4.0   0.0      4.5     47.7        2.4      0.7     57.0   89499.1      66  host27 11.7, host28 10.4
  host16        0.5       40.6      3.7   0.0      4.4     48.1        2.2      0.4     56.9  127761.5      62   host24 19.8, host13 6.6
  host29        0.5       37.2      2.9   0.0      5.5     50.0        1.6      2.4     53.9   47072.1      50  host30 16.1, host27 10.4
  host3         4.1       32.4      2.7   0.0     10.7     49.5        0.4      0.1     46.5     785.6      48    host7 34.0, host27 7.0
```

| simulated time | rate |
|---|---|
| until 300 s | 2.64 |
| the live event, with the first power loss | 3.03 |
| from 600 s, with the leader's | 2.63 |
| single epochs: the best, the median, the 90th percentile and the worst | 2.05, 2.62, 3.47 and 4.45 |

| fault | effect |
|---|---|
| an executing machine lost power at 404 s, and returned a minute later | the run was back at that time 18 s later. Its spare was noisy, so the next 4 minutes ran at 3.3 to 4.7 |
| the leader lost power at 769 s, and returned a minute later | one `status` took 1 s and said `halted`. The next leader adopted the run, whose workers had not paused |

A client asked for the status 3,084 times. The committed time never fell, and stood still for at most 24.4 s.

### Where the time goes

- **The limit of the cores** is 968 s on the 12 machines, or 363 s on all 32. The run took 3.4 and 9 times as long.
- **The limit of a lockstep,** by the probe with the product's graph of 12 machines and 1.07 s of computing, was 2.06, 2.39 and 2.28 on the 12 quietest machines, five minutes after the run. The run's 2.74 is 1.2 times that, and its best epochs equal it.
  Right after the run, on its last 12 machines, the probe took 5.82, 5.41 and 3.17. One of them had become noisy, and the first probe may have overlapped the `fetch`.
- **No phase has a tail.** The median from 90% to the last machine is at most 0.2 s. Disks cost nothing measurable.
- **Workers wait for other machines for 47% of their time,** and compute for 39%. The busiest workers of the long-serving machines were occupied for 54 to 61%, so no machine is last for having more work.

**Real time is out of reach on these machines.** With no computing at all, the round trips take about 1 s per simulated second at a lookahead of 2 ms, and [halos](critical-path.md) add as much computing as they save waiting.

### The next bottleneck

The run was a third slower than its best epochs, and nearly all of that is noisy machines. It replaced 12 of them in 11 switches, but late. The leader judged 8 of the 10 switches that it evaluated to be failures,
three of which had gained 1.8 to 2.5 times, because the replaced node looked quiet in an idle probe of 1 s. Each failure doubled the hold time, up to 192 s. The spare after the power loss was not probed at all.
No shorter run could show this. [The changes](machine-replacement.md) that follow from it have been tested only in a simulation.

### The tools

On a machine with 4 cores. The cluster held 9.4 GB with the kept checkpoints, and the fetched directory has 3.7 GB.

| command | time | memory |
|---|---|---|
| `fetch` | 27 s | 1.6 GB |
| `verify` | 58 s | 1.9 GB |
| `compare` | 1.8 s | 0.6 GB |
| `explain` | 43 s | 1.2 GB |
| `compare` with the report | 83 s | 1.2 GB |
| `replay` of 614 to 615 s with a region, on the cluster | 255 s | 1.3 GB in the client |

That second is the farthest from a kept checkpoint, so the replay simulated five epochs, whose digests equal the run's. It took 7.8% of the run's time.
