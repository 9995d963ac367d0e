# The baseline of a million subscribers

**Questions for real machines.** Where does the time of `subscribers.toml` go on 32 machines with 8 cores, before any speed work, and does the run survive the loss of
a machine with the digest of a one-machine run? What do compact regions gain by themselves, on 16 and on 32 machines? Stalls of shared machines decide both, and one
machine cannot show them.

## Method

32 virtual machines with 8 cores (AMD EPYC, AVX-512) and 32 GiB, about 2 ms apart, whose traffic passes a tunnel on their own cores. In 3 s of spinning on all cores,
some core was stalled for 1 to 4% of the time on 17 machines, for 8 to 25% on eight, and for 36 to 79% on seven.

The program is d9a0270: the engine, planner and partitioner of 0.4.0, with `profile`. The run has default options and `duration_s = 45`. One executing machine lost
power at 17 simulated seconds.

## Where the time went

```text
run         finished, with 45 of 45 s simulated and 45 s committed
wall time   1358.13 s, or 30.2 s per simulated second
limit       59.41 s = 5.41e+04 M packet events x 149.4 ns on the typical machine / 136 cores; the run took 22.9 times as long
restarts    1; 421.43 s went into stopping, starting again and replaying

Time of all workers
  category               seconds     %
  loading                 738.28   0.5
  planning              38289.55  26.0
  computing              7984.28   5.4
  handoff                  51.17   0.0
  output                  359.43   0.2
  sending                1810.73   1.2
  waiting_for_workers    4875.10   3.3
  waiting_for_machines  85512.49  58.1
  preempted              1658.78   1.1
  stalled                5875.10   4.0

When the machines had finished each phase, in seconds from the start
  phase                      half        90%        all       tail  last machine
  start                                            0.04                           at epoch 0, machines: 12
    loading                  1.88       2.64       2.68       0.04  host19
    planning               177.74     177.77     177.78       0.01  host17
    epoch 0 execution      429.67     429.69     429.71       0.01  host16        limited by host16 (planning)
    epoch 0 handoff        429.85     429.95     430.23       0.28  host16
    epoch 0 checkpoint     430.39     431.06     431.19       0.12  host16
    epoch 0 commit         431.56     431.86     432.36       0.50  host17
  restart                                        432.52                           at epoch 1, machines: 18; lost 197.95 s
    loading                439.35     439.92     439.96       0.03  host22
    planning               627.57     627.65     627.66       0.00  host22
    failure                                      677.55             host19        host26: the connection to host19 failed: Connection reset by peer
  restart                                        677.59                           at epoch 1, machines: 17; lost 223.48 s
    loading                679.26     679.72     680.04       0.32  host26
    planning               851.02     851.09     851.13       0.04  host26
    epoch 1 execution     1112.44    1112.48    1112.60       0.12  host16        limited by host26 (stalled)
    epoch 1 handoff       1112.55    1112.72    1112.74       0.02  host26
    epoch 1 checkpoint    1113.14    1113.53    1113.64       0.11  host11
    epoch 1 commit        1114.04    1114.88    1115.44       0.56  host25
    epoch 2 planning       856.95     857.03     857.03       0.00  host20
    epoch 2 execution     1356.99    1357.03    1357.06       0.03  host11        limited by host26 (stalled)
    epoch 2 handoff       1357.05    1357.12    1357.22       0.10  host26
    epoch 2 checkpoint    1357.31    1357.39    1357.43       0.04  host11
    epoch 2 commit        1357.54    1357.72    1358.13       0.42  host10

Tails from 90% to all machines, in 3 epochs
  phase       most often last   median s  longest s
  planning    host17 (1 times)     0.014      0.035
  execution   host16 (2 times)     0.029      0.116
  handoff     host26 (2 times)     0.103      0.279
  checkpoint  host11 (2 times)     0.109      0.123
  commit      host10 (1 times)     0.499      0.559

Machines, in % of their workers' time
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host19       40.3        6.7      0.8   0.0      2.8     37.2        2.3     10.0     66.0    1553.6     201    host16 8.5, host20 5.9
  host26       29.8        2.3      1.2   0.0      4.5     41.6        3.4     17.2     62.6     835.8     180    host11 7.7, host25 5.2
  host16       37.5        7.4      1.6   0.0      6.1     38.2        2.1      7.1     61.0    3596.6     193    host26 8.2, host19 4.3
  host11       26.1        5.5      1.3   0.0      4.7     52.2        2.0      8.1     48.4    3276.1     160    host26 6.2, host20 5.6
  host13       27.6        6.5      1.2   0.0      3.9     53.0        1.6      6.3     47.8    4090.8     149   host26 13.4, host16 8.0
  host20       27.9        5.5      1.6   0.0      1.5     57.3        1.4      4.8     45.2    3309.5     157    host16 9.1, host26 6.0
  host15       28.9        6.9      1.6   0.0      2.0     57.2        1.0      2.5     43.8    4266.7     152   host16 10.0, host26 6.6
  host22       27.4        5.4      0.7   0.0      5.3     57.1        1.0      3.2     40.6    2231.9     154    host16 8.8, host20 6.2
  host21       26.8        6.0      1.1   0.0      2.9     59.4        0.9      2.9     40.5    3542.7     159    host16 7.9, host11 6.7
  host12       24.2        6.7      1.6   0.0      2.5     61.6        1.0      2.4     39.2    3872.2     164    host16 9.8, host26 7.9
  host14       24.9        5.8      1.2   0.0      4.6     60.3        0.8      2.5     37.8    3865.4     141    host26 9.5, host16 9.4
  host17       24.4        5.7      1.3   0.0      1.7     64.2        0.7      1.9     36.4    3994.9     136   host16 14.9, host26 8.5
  host27       24.5        5.4      1.2   0.0      2.7     64.0        0.5      1.7     35.8    2479.9     141   host26 22.3, host11 8.4
  host23       24.8        5.2      1.1   0.0      3.8     63.5        0.4      1.1     34.7    2407.5     139  host26 14.9, host11 13.5
  host10       21.4        5.7      1.3   0.0      1.1     68.2        0.6      1.6     33.2    4208.2     128   host26 15.0, host11 8.2
  host25       23.0        5.0      1.1   0.0      4.1     65.2        0.5      1.2     32.8    2569.2     124   host26 24.7, host11 7.8
  host24       22.5        4.7      0.7   0.0      1.0     70.6        0.3      0.2     29.5    2524.1     121   host11 14.0, host16 9.4
  host18       20.1        4.9      0.9   0.0      4.5     69.0        0.3      0.4     28.2    3894.4     118   host16 11.6, host26 9.5
```

The result has 54,096,710,598 packet events and the digest `c2a0ea4dd994fa44`. Release 0.4.0 gave the same digest and the same bytes in `stats/`
on one machine with 32 cores, in 453 s.

- **The rate while executing** was 16.8, 17.4 and 16.3 s per simulated second in the three epochs, or 0.07 billion events per second. That scales to 5.6 hours.
- **The limit** is the measured computing time, spread evenly over the 136 cores of the last layout: 1.3 s per simulated second.
- **The machines mostly waited.** Without start-up, workers computed for 7% of their time and waited for other machines for 79%. No phase has a tail, since machines in
  lockstep end together. The three that others waited for most were stalled most. The scheduler had taken machines in the order of their names.
- **Start-up took 175 to 195 s, and was paid four times:** by `submit` for its estimate (177 s, on a client that was also running a simulation), by the first generation, after
  a resize from 12 to 18 machines that gained nothing, and after the power loss. The steady start of `cell_capacity` was repeated even when a checkpoint held its result.
- **Disks** cost nothing measurable. A hand-off, checkpoint and commit together took 1 to 3 s.

## Compact regions and the TCP engine, each by itself

The same machines, 2 simulated seconds, `handover.steady_start = false`, `--halo-ms 0`, and the first machines by name. Three alternated rounds, in wall seconds of the
epoch's execution per simulated second. The first two rows have equal digests in all runs. The third has model version 5, and one digest on all layouts.

| program | 8 machines | 16 machines | 32 machines |
|---|---|---|---|
| d9a0270 | | 12.6, 15.0, 10.7 | 18.3, 15.3, 16.0 |
| with compact regions (f489ece) | | 6.1, 10.7, 13.6 | 9.9, 7.0, 10.3 |
| ea8889f: also the TCP engine, sparse exchanges and the new codec | 4.8, 3.8, 9.5 | 4.6, 9.7, 9.1 | 13.0, 11.1, 16.1 |

Regions gained 1.6 to 2.2 times on 32 machines. On 16, the noise is as large as the gain. Halving the computing time gained nothing on 32 machines, where it is 5% of the
time, and that program was slower in all three rounds. Eight machines beat 32, so the choice of machines matters more than their number.

## Default options after the first steps

**Question for real machines.** With the TCP engine, compact regions, fast planning and the choice of quiet machines together, what is the rate with default options against
0.4.0 on the same machines, and where does the time go now?

A second cluster of the same kind: some core was stalled for 1 to 5% of the time on 20 machines, for 10 to 18% on six, and for 30 to 71% on six. The new program is d3e071c.
These runs have 5 simulated seconds, `handover.steady_start = false` and otherwise default options, in three alternated rounds.

| program | machines chosen | from `submit` until saved | execution, s per simulated s |
|---|---|---|---|
| d9a0270 | 9, 13, 12 | 96.6, 79.6, 64.9 s | 15.5, 13.1, 10.1 |
| d3e071c | 8, 8, 7 | 29.2, 44.1, 29.7 s | 4.4, 7.3, 4.5 |
| d3e071c with `--machines 8`, later, two rounds | | 39.3, 31.2 s | 6.6, 5.1 |
| with `--machines 12` | | 35.4, 47.3 s | 5.9, 8.0 |
| with `--machines 16` | | 23.9, 26.7 s | 3.4, 3.8 |

The gain is 3.5, 1.8 and 2.3 times. Model version 5 changes this scenario's packets, so the two programs have different digests. Each has one digest in all its runs, and the
new one's is that of one machine. In the worst round, five of the eight chosen machines were stalled for 7 to 13% of the time. A run this short gets a short probe.

The baseline's run again, with the steady start, 45 simulated seconds and a power loss. It took 238 s from the start of `submit`, against 1,535 s on the first cluster.

```text
run         finished, with 45 of 45 s simulated and 45 s committed
wall time   236.17 s, or 5.25 s per simulated second
limit       86.65 s = 54.10 G packet events x 78.4 ns on the typical machine / 48.9 cores held on average; the run took 2.7 times as long
limited by  host17 (fault): the restarts after its failures cost 30.0 s
restarts    1; 29.97 s went into stopping, starting again and replaying

Time of all workers
  category              seconds     %
  loading                129.40   1.1
  planning               542.89   4.8
  computing             4786.91  42.4
  handoff                 25.94   0.2
  output                  25.43   0.2
  sending                454.12   4.0
  waiting_for_workers    582.35   5.2
  waiting_for_machines  4230.11  37.5
  preempted              297.21   2.6
  stalled                214.99   1.9

When the machines had finished each phase, in seconds from the start
  phase                         half        90%        all       tail  last machine
  start                                               3.07                           at epoch 0, machines: 7
    loading                     3.79       3.97       3.97       0.00  host17
    planning                    9.37       9.41       9.41       0.00  host29
    epoch 0 execution          71.34      71.34      71.34       0.00  host25        limited by host26 (computing)
    epoch 0 handoff            71.53      71.55      71.55       0.00  host25
    epoch 0 checkpoint         71.70      73.07      73.07       0.00  host10
    epoch 0 commit             73.53      73.92      73.92       0.00  host8
    failure                                          91.88             host17        host26: the connection to host17 failed: Connection reset by peer
  restart                                            91.97                           at epoch 1, machines: 7; lost 29.97 s
    loading                    93.75      93.93      93.93       0.00  host19
    planning                  101.28     101.31     101.31       0.00  host23
    epoch 1 execution         176.50     176.53     176.53       0.00  host20        limited by host20 (stalled)
    epoch 1 handoff           176.66     176.73     176.73       0.00  host20
    epoch 1 checkpoint        176.82     177.18     177.18       0.00  host19
    epoch 1 commit            177.63     177.83     177.83       0.00  host29
    epoch 2 planning          103.26     103.35     103.35       0.00  host5
    epoch 2 execution         235.71     235.72     235.72       0.00  host5         limited by host20 (slower)
    epoch 2 handoff           235.75     235.80     235.80       0.00  host20
    epoch 2 checkpoint        235.86     235.96     235.96       0.00  host19
    epoch 2 commit            236.05     236.17     236.17       0.00  host21
  end of the measurements                           236.17

Machines, in % of their workers' time
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host20        5.4       44.5      4.8   0.0      3.4     32.0        4.3      5.6     75.1    5179.1      86   host21 18.7, host7 10.5
  host26        5.8       44.6      4.1   0.0      5.7     33.0        3.9      2.9     70.2    3588.5      76  host25 11.9, host10 10.8
  host12        6.6       44.4      5.6   0.0      5.2     33.7        2.9      1.6     70.0    3598.3      76   host25 21.2, host17 7.6
  host10        6.3       45.6      4.5   0.0      1.9     37.7        3.0      1.0     69.6    3481.5      80   host26 17.2, host12 7.7
  host25        6.9       44.4      5.3   0.0      4.1     35.0        2.9      1.4     69.2    3820.4      71    host26 14.5, host8 9.6
  host8         5.8       44.1      2.7   0.0      7.9     33.2        3.1      3.1     67.4    3596.5      75   host25 17.0, host26 7.8
  host19        6.7       42.8      4.4   0.0      1.7     40.1        2.8      1.6     67.2    5072.2      84    host21 28.6, host5 5.2
  host23        6.5       44.6      2.3   0.0     14.2     30.3        1.5      0.6     66.7    4813.7      93    host19 18.7, host5 7.6
  host17        6.1       44.6      4.2   0.0      1.3     41.7        1.6      0.4     66.2    3392.8      80  host12 24.0, host10 16.7
  host5         6.3       42.6      4.2   0.0      4.7     38.2        2.6      1.5     65.9    5226.9      81   host7 19.3, host19 12.2
  host21        5.0       41.0      5.0   0.0      2.8     39.6        3.3      3.2     65.8    5231.8      78  host20 21.2, host19 13.8
  host7         6.1       41.7      4.9   0.0      6.7     36.0        2.8      1.7     65.7    5584.2      75   host21 13.5, host5 10.6
  host29        5.1       38.8      2.2   0.0      5.4     46.9        1.1      0.5     54.2    8642.0      72   host7 17.3, host20 12.8
```

Its digest, `8f888a420dbe4c6e`, and all of `stats/` equal those of one machine with 32 cores, which took 257 s. `verify` passes.

- **The rate** was 4.1, 5.0 and 3.9 s per simulated second, or 0.28 billion events per second. That scales to 87 minutes, without the live event.
- **The limit** of these seven machines is 1.9 s per simulated second, so the run is 2.3 times above it while it executes.
- **What stands in the way.** Workers compute for 42% of their time and wait for other machines for 38%, even on quiet machines. A round trip of 1.2 to 2.2 ms meets a lookahead of 2 ms,
  and each further machine adds its stalls. That is why the scheduler leaves 25 machines idle. Halos come next. Then more machines pay, until the busiest router limits them: on 32
  machines, its worker has 2.3 times the mean load.
- **The default may take too few machines.** Sixteen were faster than eight in both rounds, and twelve slower. Two rounds in this noise do not justify a new fit, and halos will change the model.
- **The power loss cost 30 s** because it came 18 s after a checkpoint. At the end of an epoch it would cost 80 s, since there are no checkpoints within one.

A first attempt at this run was lost to the measuring script, which took the word "failed" in the reason of a halt for the run's state, and deleted the run. Its first epoch took 4.0 s per simulated second.

## Halos, divided routers and checkpoints within an epoch

**Questions for real machines.** What does each gain by itself, on 8, 16 and 32 machines? Which machine count should the default take now, how far is the result from the limit of those
machines, and what does a power loss cost?

Three clusters of 32 machines with 8 cores, about 2 ms apart. [The critical path](critical-path.md) and [the halos](transmitter-halos.md) have the first two. The third was the fastest: AVX-512, 55 to 70 ns per event,
and some core stalled for over 10% of the time on only six machines. The old program is bf0b58f, the state before these three changes. All figures are wall seconds of execution per simulated second, with default options.

| 12 simulated seconds without the steady start, alternated | machines chosen | rate |
|---|---|---|
| bf0b58f | 8, 9, 9 | 3.48, 2.61, 2.55 |
| 77d27838, whose model of the wall time counted on halos | 13, 12, 14 | 2.96, 2.80, 3.16; the last tried a halo |
| then, bf0b58f | 8, 9, 8 | 2.74, 2.48, 2.92 |
| the model without halos, and a trial only for a predicted 1.5 times | 9, 9, 8 | 2.95, 2.76, 2.92 |

In the last row, workers computed for 40 to 47% of their time and waited for machines for 37 to 42%. All twelve runs have the digest `833445f12cc7ad83`. **None of the three changes made `subscribers` faster.** The last row is 0 to 11% slower than its neighbors. It takes four checkpoints where the old program takes none within the epoch,
and has six workers per machine instead of seven, but those two were not timed apart. In 5 s runs on 9 machines, the old program took 3.3 and 2.8, the new one with seven workers 2.9 and 3.0, and with six 2.4 and 4.6.
On 13 machines it took 4.0 and 4.7, so the wrong guess was again that more machines would pay. `backbone`, whose servers are hot, went from 9.2 to 4.9 on 8 machines of the second cluster, in one pair of 3 s.

The baseline's run again, with 77d27838: the steady start, 45 simulated seconds, and a power loss at 22.8 s. It took 166 s from the start of `submit`. Its digest, `8f888a420dbe4c6e`, is that of the earlier run on one machine, and `verify` passes.

```text
run         finished, with 45 of 45 s simulated and 45 s committed
wall time   162.60 s, or 3.61 s per simulated second
limit       35.33 s = 54.10 G packet events x 67.8 ns on the typical machine / 103.9 cores held on average; the run took 4.6 times as long
limited by  host5 (stalled): its busiest worker spent 5% of the time in `stalled`, against 0% on the typical machine
restarts    1; 12.45 s went into stopping, starting again and replaying

Time of all workers
  category              seconds     %
  loading                232.62   1.7
  planning               619.87   4.5
  computing             3594.40  26.2
  replicating             81.37   0.6
  handoff                 81.35   0.6
  output                  27.05   0.2
  sending                477.84   3.5
  waiting_for_workers   2253.42  16.5
  waiting_for_machines  5885.82  43.0
  preempted              312.56   2.3
  stalled                130.45   1.0

When the machines had finished each phase, in seconds from the start
  phase                         half        90%        all       tail  last machine
  start                                               3.04                           at epoch 0, machines: 13
    loading                     4.28       4.46       4.49       0.03  host21
    planning                   10.81      10.85      10.86       0.01  host5
    epoch 0 execution          51.12      51.13      51.13       0.01  host17        limited by host5 (slower)
    epoch 0 handoff            51.16      51.19      51.22       0.03  host5
    epoch 0 checkpoint         51.25      51.30      51.30       0.00  host31
    epoch 0 commit             51.41      51.48      51.52       0.04  host31
    failure                                          77.74             host20        host5: the connection to host20 failed: Connection reset by peer
  restart                                            79.75                           at epoch 1, machines: 13; lost 12.45 s
    loading                    81.22      81.81      81.83       0.02  host8
    planning                   84.69      84.75      84.76       0.01  host9
    epoch 1 execution         107.80     107.80     107.80       0.00  host22        limited by host13 (slower)
    epoch 1 handoff           107.89     107.93     107.94       0.00  host13
    epoch 1 checkpoint        107.99     108.49     108.56       0.07  host13
    epoch 1 commit            108.72     108.87     108.97       0.11  host12
    epoch 2 planning           86.68      86.70      86.73       0.04  host21
    epoch 2 execution         162.30     162.31     162.31       0.00  host9         limited by host9 (preempted)
    epoch 2 handoff           162.32     162.32     162.33       0.01  host8
    epoch 2 checkpoint        162.35     162.38     162.42       0.04  host12
    epoch 2 commit            162.46     162.49     162.60       0.11  host12
  end of the measurements                           162.60

Tails from 90% to all machines, in 3 epochs
  phase       most often last   median s  longest s
  planning    host17 (1 times)     0.008      0.036
  execution   host17 (1 times)     0.003      0.008
  handoff     host13 (1 times)     0.008      0.030
  checkpoint  host12 (1 times)     0.037      0.071
  commit      host12 (2 times)     0.105      0.108

Machines, in % of their workers' time
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host5        10.6       34.2      5.6   0.0      3.4     39.4        3.1      3.5     66.9    2127.9      72    host6 15.1, host31 7.8
  host9         4.9       27.1      4.2   0.0     23.7     27.5        6.8      5.9     64.7    2202.2      73     host8 7.9, host25 6.1
  host31       11.4       34.1      6.1   0.0      2.9     42.2        2.5      0.8     61.6    2282.1      67    host5 22.0, host30 7.6
  host30       10.4       31.9      4.0   0.0      3.4     48.7        1.4      0.3     57.4    1851.5      77    host31 28.7, host5 8.0
  host25        4.3       28.2      3.2   0.0     34.1     23.1        4.8      2.3     56.4    2093.3      79    host9 13.6, host21 3.6
  host1         8.5       31.5      3.7   0.0      4.7     48.7        2.6      0.4     54.5    2139.0      66  host15 17.8, host17 16.0
  host22        5.1       29.2      4.8   0.0     16.6     40.4        3.2      0.7     52.4    2201.2      71    host13 14.3, host6 9.8
  host8         4.9       28.1      2.8   0.0     27.8     31.7        2.9      1.7     51.9    2280.4      72    host9 24.5, host29 4.3
  host13        4.9       28.0      4.9   0.0     20.4     38.1        3.2      0.5     51.7    2003.1      75    host9 16.5, host22 7.0
  host17        6.1       27.8      3.8   0.0     13.8     45.7        2.3      0.5     51.0    4307.5      68   host13 10.4, host29 7.0
  host15        5.9       28.6      3.4   0.0     15.4     44.3        2.0      0.5     48.5    4221.4      68      host5 8.7, host9 7.9
  host21        5.8       27.6      2.6   0.0     15.7     45.4        2.1      0.8     47.9    4066.1      71   host25 13.0, host15 9.4
  host29        5.6       26.8      3.5   0.0      8.2     53.9        1.5      0.4     47.1    4245.6      66   host9 19.6, host17 10.1
  host28        6.0       27.1      3.2   0.0     23.3     38.2        1.7      0.5     46.4    4277.6      66      host5 8.4, host9 7.2
  host20        9.1       28.6      2.6   0.0      2.7     55.9        0.8      0.3     46.1    2283.4      56  host17 20.8, host21 14.2
  host12        6.4       28.0      3.3   0.0     14.0     46.3        1.6      0.4     45.8    4450.1      62    host15 21.5, host9 5.1
  host6         5.3       24.6      3.2   0.0     18.1     47.2        1.2      0.4     42.0    4367.6      59    host5 15.8, host9 12.5
  host27        4.7       20.4      1.8   0.0     26.8     45.2        0.9      0.3     35.8    4206.9      53   host28 13.6, host5 13.1
```

- **The rate** was 2.7, 3.0 and 3.6 in the three epochs, without the restart. After the restart the run tried halos and kept them, which is why the last epoch is the slowest, and why a trial now needs a larger predicted gain.
- **The power loss cost 12 s** instead of 30 to 80, and 1.2 simulated seconds were repeated.
- **The limit** of these 13 machines is 0.8, so the run is 4.6 times above it.
- **What stands in the way.** Workers compute for a quarter of their time. The rest is the tail of the round trips and whichever machine is slow at the moment, and more lookahead costs as much computing as it saves waiting.
  Mirrors and the replacement of slow machines attack both.

## Replacement

Commit 9bd52b31 on 32 machines, with default options and the steady start. One node is slowed five times at about 69 s, and three lose power. [The faults](mirrors-on-real-machines.md#faults-at-full-load) are listed there.

```text
run         finished, with 90 of 90 s simulated and 90 s committed
wall time   323.18 s, or 3.59 s per simulated second
limit       64.79 s = 92.77 G packet events x 55.7 ns on the typical machine / 79.7 cores held on average; the run took 5.0 times as long
limited by  host15 (imbalance): its busiest worker had 1.57 times the mean work of a core; the typical machine is as busy
restarts    3, and 2 after a preemption or resize; 26.57 s went into stopping, starting again and replaying

Time of all workers
  category              seconds     %
  loading                237.26   1.3
  planning               287.43   1.6
  computing             6075.77  33.0
  handoff                129.95   0.7
  output                  56.86   0.3
  sending                558.14   3.0
  waiting_for_workers    939.17   5.1
  waiting_for_machines  9509.05  51.6
  preempted              298.34   1.6
  stalled                328.61   1.8

When the machines had finished each phase, in seconds from the start
  phase                         half        90%        all       tail  last machine
  start                                               3.03                           at epoch 0, machines: 10
    loading                     3.67       3.74       3.75       0.02  host7
    planning                    8.62       8.64       8.66       0.02  host7
  resume                                             48.36                           at epoch 0, machines: 10; lost 0.72 s
    loading                    48.61      48.62      48.62       0.00  host9
    planning                   48.63      48.65      48.65       0.01  host9
    epoch 0 execution          54.89      54.89      54.89       0.00  host15        limited by host15 (imbalance)
    epoch 0 commit             55.23      55.34      55.36       0.02  host11
  resume                                            101.84                           at epoch 1, machines: 10; lost 1.61 s
    loading                   102.15     102.15     102.16       0.00  host31
    planning                  102.17     102.19     102.19       0.00  host26
    epoch 1 execution         122.06     122.07     122.07       0.00  host11        limited by host13 (slower)
    epoch 1 commit            122.69     122.90     123.02       0.12  host11
    failure                                         151.12             host13        host31: the connection to host13 failed: Connection reset by peer
  restart                                           153.35                           at epoch 2, machines: 10; lost 10.71 s
    loading                   153.59     153.59     153.60       0.01  host25
    planning                  153.62     153.63     153.64       0.01  host8
    epoch 2 execution         177.74     177.75     177.77       0.01  host16        limited by host6 (slower)
    epoch 2 commit            178.99     179.00     179.56       0.56  host11
    failure                                         211.06             host7         host11: the connection to host7 failed: Connection reset by peer
  restart                                           215.50                           at epoch 3, machines: 10; lost 6.87 s
    loading                   215.95     215.96     215.96       0.00  host6
    planning                  215.99     215.99     216.00       0.00  host16
    epoch 3 execution         230.88     230.89     230.89       0.00  host25        limited by host3 (computing)
    epoch 3 commit            231.24     231.37     231.42       0.05  host11
    epoch 4 planning          217.95     217.96     218.08       0.12  host3
    epoch 4 execution         267.19     267.19     267.19       0.00  host15        limited by host25 (slower)
    epoch 4 commit            267.56     267.63     267.88       0.24  host11
    failure                                         270.94             host8         host3: the connection to host8 failed: Connection reset by peer
  restart                                           273.44                           at epoch 5, machines: 10; lost 6.64 s
    loading                   273.77     273.78     273.78       0.00  host15
    planning                  273.82     273.83     273.83       0.01  host26
    epoch 5 execution         322.86     322.87     322.87       0.00  host31        limited by host6 (stalled)
    epoch 5 commit            322.99     323.07     323.18       0.11  host11
  end of the measurements                           323.18

Machines, in % of their workers' time
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host12        5.5       26.0      2.7   0.0      5.6     34.3        1.3     24.6     67.1    2840.2      55   host11 14.8, host13 7.5
  host20        2.0       42.6      3.3   0.0      8.8     39.4        2.2      1.7     61.4    1929.6      65    host11 24.2, host6 8.3
  host28       10.4       32.1      3.4   0.0      3.5     44.3        2.6      3.7     58.4    1613.0      55   host6 14.5, host11 10.8
  host25        1.5       39.2      3.8   0.0      4.7     48.0        2.1      0.8     57.8    6262.6      60   host16 21.7, host20 9.4
  host15        2.8       38.2      3.4   0.0      4.3     48.4        2.0      0.9     57.3   11680.1      60  host11 12.6, host12 10.2
  host13        4.9       35.0      3.2   0.0      8.1     46.6        1.8      0.4     53.8    4781.8      64  host15 12.3, host16 10.8
  host6         3.0       36.1      3.2   0.0      6.9     47.4        1.9      1.5     53.1   11250.5      59   host31 14.8, host11 8.8
  host31        1.5       35.0      3.2   0.0      4.5     52.0        2.0      1.8     50.4    9555.1      57    host6 18.0, host16 8.4
  host11        2.9       33.7      2.7   0.0      4.4     53.0        1.8      1.3     49.5   11163.1      56  host15 15.5, host12 11.6
  host16        2.9       32.7      3.2   0.0      5.8     52.2        1.7      1.3     48.5   11395.5      53   host15 13.9, host25 9.6
  host26        1.3       35.5      3.0   0.0      2.5     56.1        1.3      0.5     48.1    8425.1      53  host16 16.8, host15 12.4
  host8         2.9       32.0      2.6   0.0      4.2     56.8        1.2      0.3     45.8    9735.5      51    host6 25.1, host9 13.3
  host7         3.7       31.8      2.6   0.0      4.7     55.5        1.2      0.5     45.7    7296.7      53  host31 14.8, host16 11.2
  host3         1.5       30.2      2.6   0.0      3.6     58.2        1.5      2.3     44.5    3085.5      61   host31 19.9, host6 17.6
  host9         2.5       30.1      2.9   0.0      6.0     57.6        0.7      0.2     43.5   11184.4      50    host6 18.0, host8 11.4
```

- **The limit** of the ten machines is 0.72 s per simulated second. The run is 5.0 times above it with its faults, and 3.2 times between them.
- **The last machines** are last by a few milliseconds, since all run in lockstep. What they wait for is the latency between machines: half of the workers' time.
