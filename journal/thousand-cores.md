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
