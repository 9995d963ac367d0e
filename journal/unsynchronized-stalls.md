# Stalls that add up over the workers

## Problem

In lockstep, a worker that stops for longer than its slack stops all others. If each of 72 workers does so at a time of its own, the run pays for all 72. On real machines, `subscribers` took about 3.2 instead
of 2.3 s per simulated second for 20 s after each restart or switch, and [neither the flow rates](checkpoints-within-epochs.md#flow-rates-after-a-restart) nor anything else had explained it.

## Method

A thirty-second of `subscribers` on two workers gives each the load of one among 64. `perf` sampled it at 4 kHz, and a script listed each run of at least 7 samples outside the event loop. A second run recorded every page fault.

| stall | duration | when |
|---|---|---|
| clearing a fresh huge page | 4 to 6 ms on this virtual machine, whose host has to map it first | about 12 times per worker, in the first 8 to 20 s of a process |
| recording the buffered packet ends | 20 ms per 4 simulated seconds | when one worker's buffer is nearly full, and then only on its own machine |
| a cut | 70 to 100 ms, 40% of it in zstd | in all workers at once |

Most of those pages belong to the buffer of packet ends. Its limit is 64 ends per flow, but only a tenth of the flows of `subscribers` have any, so it grew by 5 MB per simulated second until the next cut.
Touching spare pages during long waits did not help there: between machines, nearly every wait is long, and shorter than the page fault. 72 workers with 12 faults of 5 ms make up to 4.3 s, where 5.6 s were unexplained.

## Change

- Where few flows have sources, all workers record their ends at the same simulated times, after about 32 packets per source. That is every 0.32 s for `subscribers`, and the buffer stays near 1.5 MB.
- With 16 or more busy workers, each touches 8 MiB of spare memory for the ends and for the calendar at the start of a stage, when all others do.

An eighth of `subscribers` on 16 workers, for 8 s without cuts, had 169 faults of those two pools during its execution, and now has 6. Its output is 0.2% larger, and `stats/` is the same.
**The gain in wall time is a prediction.** It needs many cores and memory that the host has not mapped yet.
