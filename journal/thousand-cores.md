# A thousand cores

**Question for 125 machines.** What limits a partitioned run on 125 machines with 8 cores? Does it reach 2 billion events per second, or twice the rate of 32 machines?
One host cannot show this, since the pace is set by the tails of the round trips and by the stalls of that many machines.

**Method.** 125 virtual machines with 8 cores (AMD EPYC), about 2 ms apart. In 2 s of spinning, some core was stalled for under 5% of the time on 94 of them, for 5 to 17% on 21, and for 30 to 78% on ten.
The scenario is `subscribers.toml` with four times the terminals and flows, `handover.steady_start = false` and `epoch_s = 5`, so that 6 simulated seconds cross a boundary. It has 4.3 billion events per simulated second.
Each figure is one run, since these machines cost 17 core-hours a minute. A rate runs from the time at which half of the machines had planned until the end of the last epoch.

## The first measurement

The program is 238641ac.

| layout | wall s per simulated s | billion events per s | ns per event | computing | waiting for machines | first event after |
|---|---|---|---|---|---|---|
| default, which took the 23 quietest | 6.09 | 0.71 | 91 | 41% | 44% | 9.7 s |
| the 32 quietest | 5.60 | 0.77 | 96 | 32% | 54% | 12.8 s |
| 62 partitions with mirrors | 5.36 | 0.81 | 126 | 24% | 50% | 12.3 s |
| all 125 | 10.1 | 0.43 | 152 | 6% | 71% | 26.8 s |

My script cancelled the last one at 7.7 of its 8 s, after a timeout that I had set too low. Its profile:

```text
run         running, with 7.74842 of 8 s simulated and 5 s committed
wall time   104.97 s, or 13.5 s per simulated second
limit       5.16 s = 33.75 G packet events x 152.4 ns on the typical machine / 997.6 cores held on average; the run took 20.4 times as long
limited by  host20 (stalled): its busiest worker spent 18% of the time in `stalled`, against 1% on the typical machine; also, an event took 239 ns, against 152 ns on the typical machine
restarts    0

Time of all workers
  category               seconds     %
  loading                4442.89   5.1
  planning               6315.20   7.3
  computing              4784.13   5.5
  replicating             774.09   0.9
  handoff                 298.39   0.3
  output                   53.89   0.1
  sending                1428.02   1.7
  waiting_for_workers   12340.21  14.3
  waiting_for_machines  53754.36  62.2
  preempted               980.74   1.1
  stalled                1243.70   1.4

When the machines had finished each phase, in seconds from the start
  phase                         half        90%        all       tail  last machine
  start                                               0.03                           at epoch 0, machines: 125
    loading                     5.95       7.13       9.43       2.30  host52
    planning                   26.79      26.90      27.18       0.27  host84
    epoch 0 execution          78.60      78.64      78.87       0.23  host51        limited by host11 (stalled)
    epoch 0 handoff            78.63      78.68      78.92       0.24  host51
    epoch 0 checkpoint         78.78      78.89      79.15       0.26  host0
    epoch 0 commit             79.29      79.43      79.73       0.29  host85
  end of the measurements                           104.97

Machines, in % of their workers' time (12 of 125; see --all)
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host20       13.6        8.1      1.7   0.0     15.6     43.6        5.1     12.4     50.2     202.0     239    host41 4.7, host21 3.9
  host84       20.4        7.0      2.2   0.0      9.7     52.4        3.3      5.0     45.4     133.6     290     host83 6.3, host2 5.6
  host97       13.8        6.6      1.7   0.0     13.3     50.8        3.3     10.5     43.8     209.5     189    host41 7.8, host79 3.3
  host85       17.6        5.7      1.5   0.0     13.5     49.6        2.6      9.5     43.1     197.0     184   host89 8.1, host115 7.2
  host94       16.3        8.5      1.9   0.0     10.4     53.5        3.0      6.4     42.9     226.8     213    host97 6.0, host41 4.4
  host77       16.3        7.4      1.9   0.0     17.7     46.1        3.5      7.1     42.6     187.7     221     host9 7.8, host70 4.5
  host89       16.5        6.2      1.2   0.0     10.4     54.1        2.4      9.2     42.1     243.9     159   host118 7.7, host14 5.3
  host10       16.9        6.8      1.7   0.0     12.1     60.8        1.0      0.7     29.3     169.0     248      host0 9.1, host1 7.8
  host38       12.2        7.2      1.6   0.0     16.8     60.6        0.8      0.8     26.0     276.7     158   host37 8.2, host111 6.4
  host5        10.3        7.1      1.7   0.0     14.7     65.2        0.7      0.4     24.1     285.4     142    host51 9.9, host11 5.0
  host55        9.5        6.6      1.7   0.0     12.9     68.5        0.5      0.3     22.3     269.0     143   host67 10.2, host62 7.2
  host25        7.9        4.6      1.1   0.0     16.4     69.3        0.6      0.2     16.3     170.6     160  host38 10.8, host120 7.6
```

- **On all 125, the ten noisy machines set the pace.** The seven whose busiest worker was most occupied lost 8 to 18% of their time, and the typical machine 1%.
- **The placement was poor there too.** A machine with a hot gateway got the busiest satellites of the network, and so had 1.45 times the mean work. One pair of machines had a lookahead of 1.18 ms.
- **On 23 and 32 quiet machines, stalls were 0.4% of the time.** But an event took 82 to 142 ns by machine, and the shares ignored that. The slowest machine computed 1.45 times as long as the mean.

## After the fixes

262fd021 gives a hot gateway's machine idle satellites, which lowers the predicted busiest machine from 1.45 to 1.09 times the mean. It also sizes the shares by measured speeds, and pins the workers.
This is another cluster, and a noisier one: under 5% on 76 machines, 5 to 20% on 39, and more on ten. So the two tables do not compare.

| layout | wall s per simulated s | billion events per s | ns per event | computing | waiting for machines | first event after |
|---|---|---|---|---|---|---|
| default, which took the 23 quietest | 8.95 | 0.48 | 82 | 24% | 61% | 13.5 s |
| the 64 quietest | 12.0 | 0.36 | 103 | 8% | 79% | 16.9 s |
| all 125 | 12.6 | 0.34 | 131 | 5% | 80% | 18.6 s |

```text
run         finished, with 6 of 6 s simulated and 6 s committed
wall time   94.54 s, or 15.8 s per simulated second
limit       3.41 s = 25.95 G packet events x 130.8 ns on the typical machine / 996.1 cores held on average; the run took 27.7 times as long
limited by  host21 (stalled): its busiest worker spent 20% of the time in `stalled`, against 2% on the typical machine
restarts    0

Time of all workers
  category               seconds     %
  loading                3359.09   4.7
  planning               4377.29   6.1
  computing              2945.28   4.1
  handoff                 370.80   0.5
  output                   65.47   0.1
  sending                 783.39   1.1
  waiting_for_workers    6771.95   9.4
  waiting_for_machines  51445.61  71.2
  preempted               684.71   0.9
  stalled                1428.07   2.0

When the machines had finished each phase, in seconds from the start
  phase                         half        90%        all       tail  last machine
  start                                               0.02                           at epoch 0, machines: 125
    loading                     4.54       6.06       7.74       1.68  host20
    planning                   18.62      18.72      19.14       0.42  host9
    epoch 0 execution          83.07      83.08      83.11       0.02  host13        limited by host21 (stalled)
    epoch 0 handoff            83.09      83.13      83.16       0.03  host60
    epoch 0 checkpoint         83.17      83.22      83.37       0.15  host0
    epoch 0 commit             83.50      83.60      83.70       0.10  host62
    epoch 1 planning           21.82      21.89      22.39       0.50  host99
    epoch 1 execution          93.92      93.94      94.00       0.06  host77        limited by host21 (stalled)
    epoch 1 handoff            93.93      93.95      94.00       0.05  host77
    epoch 1 checkpoint         93.99      94.09      94.40       0.30  host90
    epoch 1 commit             94.45      94.47      94.54       0.07  host62
  end of the measurements                            94.54

Tails from 90% to all machines, in 2 epochs
  phase       most often last   median s  longest s
  planning    host9 (1 times)      0.497      0.497
  execution   host13 (1 times)     0.059      0.059
  handoff     host60 (1 times)     0.052      0.052
  checkpoint  host0 (1 times)      0.301      0.301
  commit      host62 (2 times)     0.103      0.103

Machines, in % of their workers' time (12 of 125; see --all)
           loading,                            waiting  waiting                      busiest            ns per
  machine  planning  computing  sending  disk    local   remote  preempted  stalled   worker  M events   event           waited most for
  host21       10.2        5.2      1.1   0.0     10.4     52.9        4.6     15.5     44.4     250.7     119   host25 13.3, host79 7.3
  host92       10.1        5.1      1.2   0.0     19.5     44.8        4.7     14.6     44.2     170.0     172     host99 5.3, host7 4.5
  host99       13.1        4.4      1.1   0.0      7.9     58.6        3.4     11.4     39.7     156.5     163   host112 5.8, host92 5.1
  host60       14.5        5.0      1.3   0.0      9.5     56.8        3.1      9.8     38.8     148.9     196   host51 12.3, host46 4.6
  host20       19.3        4.7      1.0   0.0     21.0     45.0        1.9      7.2     37.2     152.2     178   host25 22.8, host21 6.5
  host61       14.3        5.4      1.2   0.0     13.1     56.4        2.5      7.1     35.2     121.5     257    host94 6.0, host58 5.2
  host76       13.0        5.0      1.2   0.0      6.1     63.7        2.5      8.5     35.1     178.5     162  host93 12.5, host94 11.2
  host57       14.6        5.5      1.1   0.0      4.8     72.6        0.8      0.6     23.3     228.6     139  host62 15.3, host114 9.7
  host17       12.2        4.6      1.1   0.0     14.1     66.2        0.7      1.1     20.9     235.4     114   host21 19.7, host16 8.2
  host38       10.7        5.0      0.9   0.0     12.3     69.9        0.6      0.6     18.6     223.8     129  host30 13.9, host28 13.3
  host120       8.9        4.5      1.1   0.0      8.0     76.8        0.5      0.3     16.1     219.1     119  host76 14.9, host92 12.7
  host113       5.0        3.8      0.7   0.0      3.5     86.0        0.4      0.7     11.5     221.1      98  host114 33.6, host1 18.7
```

**Both aims are missed.** The best rate was 0.81 billion events per second instead of 2, and 1.05 times that of 32 machines instead of 2. The fixes shortened the start and the time per event on 125 machines, and the rate shows nothing of them.

**What stands in the way** is the stalls of shared machines. Computing is 5% of the time on 125 machines, so even free events would gain nothing. In every layout of this table, some machines lost 13 to 20% of their time:
three of the 23 that had been the quietest a few seconds before. The share of noisy machines does not fall with the size, so a wide run nearly always has one, and it has a quarter of the computing per lookahead with which to absorb a stall.

Three designs were measured against that:

| design | result |
|---|---|
| leave out the noisy machines | 1.4 to 1.8 times as fast as all 125, but on a quarter of them |
| mirrors | 1.9 times as fast as all 125, and the best. Their workers lost 8% of their time to the relay and the tunnel, for which they have since got cores |
| [halos](critical-path.md) | the model chose one on 125 machines in the first table. It idled owners, and the waiting for local workers rose from 4 to 16% |

The aim needs 2.2 wall s per simulated second. Without any stall, a lockstep of 16 machines already [waits for about 1.1 s](full-run.md#the-limit-of-a-lockstep), so it would take dedicated machines, or a network below 1 ms.
