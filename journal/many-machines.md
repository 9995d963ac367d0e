# What surrounds the engine on several machines

After the [vector engine](vector-engine.md), three layouts on 8 machines missed their aims. This file has every option tried for each.

Unless stated, figures are from one set of 8-core virtual machines, from `submit` until saved, start-up (about 1 s) included, with equal digests. Each is one run.
The same run varies by 5 to 10%, so a smaller difference shows nothing.

## Results

Alternated on seeds 701 to 703. *After* also includes some tuning of the event loop and the output.

| run | before | after | aim |
|---|---|---|---|
| `reference`, replicated, 256 processes | 59.4, 45.3, 47.0 s | 48.9, 42.3, 41.9 s | 35 s, missed |
| the same with 1,000 | 49.7, 48.8, 47.9 s | 44.5, 44.5, 43.0 s | 40 s, missed |
| `terabit`, partitioned, 3 s | 24.1, 21.3, 21.1 s | 18.6, 17.7, 18.0 s | 18 s |
| `heavy`, partitioned, 5 s; 0.2.0 took 10.9, 10.9 and 12.9 s | 13.1, 12.4, 13.3 s | 9.7, 8.7, 9.9 s | |

These hosts were quiet. On busier ones, the first row had taken 61 to 89 s before, and `terabit` over 9 s per simulated second.

On 8 other machines, **the whole reference on 1,000 partitioned processes took 26.8 minutes**, with the right digest and no restart.
That is 2.9 ms per lookahead, and the workers spent 0.5% of their time on events.

## 1,000 partitioned processes

The reference took 65 minutes, and the aim was 50. With one process per machine, 4 simulated seconds take 4.2 s: that is the network's limit.

I expected useless context switches to be the cost, and built a scheduler that wakes each worker once per step. Of the workers on a core, only the one with the least promise
runs. After its step it wakes the next one through a futex, and sleeps. That gained 10%. The real cost was elsewhere: beside 16 runnable workers,
a fair scheduler gives the relay a seventeenth of a core, and every promise passes through two relays.

| 4 simulated seconds | yielding | one runnable worker per core |
|---|---|---|
| workers on 8 cores | 11.2, 11.5, 12.5 s | 10.3 s |
| on 6 | 8.9, 8.7, 8.1 s | 8.2, 8.8, 7.2 s |
| **on 5** | **7.6, 7.0 s** | 6.7, 8.6, 8.1 s |
| on 4 | 7.3 s | |

With free cores the scheduler gains nothing, so it was dropped. 256 processes went from 6.6 to 5.5 s. On top of that scheduler with 6 cores:

| tried | wall time | control |
|---|---|---|
| wait until half a lookahead is available | 9.0 s | 8.2 s |
| a relay that never sleeps | 8.3 s | 8.2 s |
| two promises per lookahead instead of four | 9.7 s | 8.2 s |
| eight | 7.8 s | 7.2 s |
| sleeping instead of polling | 7.1 s | 7.2 s |
| larger groups, for 1.8 ms of lookahead between workers instead of 1.2 | 7.2 s | 7.2 s |

### 31 processes on one machine: not improved

This is the layout of time ranges with 1,000 processes on 32 machines. `run` for 150 s of the reference, where 8 processes took 5.2 and 4.1 s:

| design | wall time |
|---|---|
| yielding, as before | 8.5 s |
| steps that end at multiples of 0.52 ms | 8.2, 7.7 s |
| and waiting for a whole lookahead, which halves the steps | 10.4 s |
| aligned steps, with groups of up to four times a worker's share | 7.1 s |
| one runnable worker per core | 10.8 s |
| and waiting for a whole lookahead | 10.7 s |

A step has about 100 events, or 4 microseconds, and a switch through a futex costs as much. With four workers per core, yielding wastes few switches.
The events themselves take 24 to 28 core-seconds instead of 13 to 16, so even free switches would leave a factor of about 1.3.

Two other machines then gave these means of two or three alternated runs. Nothing gained beyond the noise on both, so nothing was kept.

| design | first machine | second machine |
|---|---|---|
| 8 processes | 5.4 s | 4.1 s |
| 31 processes | 9.0 s | 6.5 s |
| steps that end at multiples of 0.52 ms | 9.5 s | 6.0 s |
| of 1.05 ms, which is a bucket | 10.1 s | 6.6 s |
| groups of at most 0.3 of a worker's share, instead of 1.15 | 8.9 s | 5.6 s |
| a slow yield does not suspend yielding | 9.3 s | 5.9 s |
| and workers yield ten times as long before they sleep | 8.7 s | 6.0 s |

## The replicated mode

The first 285 s of the reference with 256 processes, on one of the slower machines, which set the time:

| work | core-seconds |
|---|---|
| replicas: events, with copying one in ten to an owner | 33, or 44 ns per event |
| replicas: polling for each other | 9 |
| owners | 13, or 140 ns per event; 17 with 1,000 processes |
| planning, output and the network | about 8, from the profile |

Without polling that is 54 core-seconds, so **the roofline is about 29 s** for the whole run, and 31 s with 1,000 processes. The aims of 35 and 40 s allow a fifth for all waiting, and
lockstep alone loses more on one machine ([waiting.md](waiting.md)). The replicas also sleep for about 0.1 s per epoch, while the owners' hand-offs and the planner take their cores.
The slowest machine never waits for another. The fastest needs 28 ns per event, and waits for 30% of the time.

| 300 simulated seconds | 256 processes | 1,000 processes |
|---|---|---|
| before | 12.9, 12.1, 12.6, 11.5 s | |
| **exports without branches, and a load prediction from 24,000 flows instead of 200,000** | 12.2, 11.4, 12.3, 12.4, 12.5 s | 13.2, 13.3, 13.1 s |
| **and pinned replicas** | 11.4, 11.1 s | 12.5, 12.5 s |
| **and owners that wake every second instead of every eight** | 11.9, 10.8 s | 11.9, 12.3 s |
| and replicas that also feed an owner's inner links | 11.3, 10.8 s | 12.0, 12.8 s |
| and `SCHED_BATCH` for the owners, with 300 microseconds of spinning | 11.5, 10.6 s | 12.0, 12.5 s |

In the profile, exports fell from 4.8 to 3.9% and the prediction from 2.2 to 0.8%. The shorter interval was kept for its memory too.
Feeding inner links spares an owner the heap of its open bucket, and a tenth of its time, but the replicas pay for it. On top of the fifth row, all without gain:

| option | 256 processes | 1,000 processes |
|---|---|---|
| without pinning | 12.4, 12.9, 14.6 s | |
| planning two epochs ahead, so that machines can drift further apart | 11.3, 11.8 s | |
| owners at `SCHED_IDLE` | 11.0, 11.0 s | |
| seven pinned replicas | 11.6 s | |
| eight, with wake-ups every eight seconds | 12.6 s | |
| owners confined to the two free cores | 13.8 s | 18.6 s |
| five replicas, and owners confined to three cores | 11.4, 11.1, 10.9 s | 16.5 s |

Not built: giving a slow machine fewer satellites to own, which could spare it up to a quarter of its work.

## `terabit`

A worker computed for 2.3 s per simulated second, the slowest for up to 4.0, and the run took over 7. A machine sends 300 MB in that time. TLS was 1% of the profile, the tunnel 3%,
decoding 1.2% and encoding 4.9%.

| 1 simulated second | wall time | control |
|---|---|---|
| **an encoder that prefetches its slots and compares whole words** | 8.2, 8.1 s | 9.0 s, under the profiler |
| **all machines encode their rows at the same time** | 7.0, 7.8 s | 8.3, 8.2 s |
| **and steps of an eighth of the lookahead** | 7.4, 7.6 s | 7.0, 7.8 s |
| **and eight promises per lookahead** | 6.7, 7.5 s | 7.4, 7.6 s |
| eight promises alone | 9.7 s | 9.7 s |
| `TCP_CORK`, for segments of 60 KB instead of 16 | 8.4 s | 8.1 s |
| and Reno instead of BBR | 8.1 s | 8.4 s |
| six or eight processes per machine instead of seven | 10.6 s, 9.8 s | 9.7 s |
| a relay that never sleeps | 9.2 s | 9.7 s |

The workers of one machine already paused together to encode rows. But each machine chose its own times, and every pause stopped all eight.

`heavy` computes for only an eighth of its time, so a faster engine cannot show. A lookahead takes 6 ms through the loaded tunnel, and 2.7 ms with the traffic of the reference.
For 2 simulated seconds, where the control took 6.6 and 6.0 s:

| tried | wall time |
|---|---|
| send a withheld promise once it has not changed for 0.7 ms | 5.3, 6.1 s |
| and hold a due promise for up to 0.4 ms while it still rises | 5.1, 6.2 s |
| steps of an eighth of the lookahead | 5.7, 6.3 s |
| five or six processes per machine | 6.4 s, 6.8 s, against 6.9 s |
