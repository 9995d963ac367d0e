# Measuring where a run's time goes

## Problem

`run.json` had sums over all workers, and only for committed epochs. An epoch of `subscribers` takes 200 s on a cluster, so a running run showed
nothing. The sums could not name a machine, and a core that the hypervisor had taken away counted as computing or waiting, whichever it interrupted.
Choosing machines needs these apart: a stalled machine and a slow one have different remedies from one that merely waits.

## What the kernel tells a guest

A loop that only reads the clock, for 20 s on one core of a KVM guest with `CONFIG_PARAVIRT_TIME_ACCOUNTING`. Seconds, in five runs:

| gaps over 20 µs | wall time less thread CPU time | run-queue time (`schedstat`) | steal time of that core (`/proc/stat`) |
|---|---|---|---|
| 0.25 | 0.01 | 0.01 | 0 |
| 1.10 | 0.89 | 0.89 | 0 |
| 0.84 | 0.49 | 0.49 | 0.01 |
| 0.71 | 0.31 | 0.00 | 0 |
| 5.95 | 4.31 | 0.01 | 0 |

- Run-queue time explains preemption exactly.
- In the last two runs the loop lost time that neither the run queue nor `/proc/stat` showed; I did not find out why. The thread's CPU clock did show most of it.
  So stalls come from that clock, and `/proc/stat` is not used. It also has only 10 ms of resolution, and cannot tell which worker was hit.
- Another 1 to 8% of the time was in gaps that the CPU clock counts as running, presumably interrupts and exits to the hypervisor. The profile cannot see those
  while a worker computes. They make a machine look slower.

## Options

| design | why not, or why |
|---|---|
| a thread samples what each worker is doing | on a full machine the sampler preempts a worker, whose neighbors then wait at the very moment of the sample. Not built |
| read the thread's CPU clock around each wait | a system call, where a step of the reference takes 5 µs. Not built |
| only the gaps seen while polling | a worker that never waits is never measured, and that is the one that matters. Not built |
| **counters in shared memory, and the kernel's figures read from outside every 100 ms** | a wait already reads the clock twice, so it costs four more stores. The gaps while polling say which category a stall interrupted |

Three cases need more than the difference of wall and CPU time:

- A sleeping worker uses no CPU time by choice. Sleep has a counter, and the waker leaves a timestamp, so that a late wake-up counts as a stall.
- If a whole node is stopped, nobody wakes its workers. A thread that ticks every 10 ms sees the pause.
- The CPU time of another process advances only at timer ticks. Without carrying the surplus over, rounding at zero would invent stalls.

## The limiting machine

Blame by waiting is not transitive: in a ring, everyone waits for a neighbor who also waits. The machine whose busiest worker waits least is at the
end of every such chain. The waiting by peer is reported beside it.

Two first versions gave wrong causes. The first epoch's verdict included the start-up, so on real machines a node that stalled was blamed for `planning`; the start-up is now left out.
And where all machines share their cores, the one with the most work is also preempted most, so preemption counts only beyond what its work explains.

## Cost

150 s of the reference with 8 workers, four runs at once on 32 idle cores, half of them without the timers and the sampling thread, swapping cores in each of eight rounds:

| | median of 16 | range |
|---|---|---|
| with | 5.163 s | 4.98 to 5.59 s |
| without | 5.161 s | 5.02 to 5.46 s |

The difference is below what this resolves, which is about 1%. Sending is timed only between machines, since within one the two clock readings would cost as much as the sending.
The larger heartbeats were not measured on the leader.

## Storage

The profile is part of each manifest object on a cluster, so it has two copies and survives a change of the leader without another write. The run's record in etcd was
the alternative, but it is also stored as markers and in the history. Epochs, starts and peers are bounded, so the size grows only with the machines.
