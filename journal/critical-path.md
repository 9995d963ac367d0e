# The critical path between machines

**Problem.** On 16 real machines, the workers of `subscribers.toml` computed for a quarter of their time, and the first halos gained nothing. `profile` says whom a worker waits
for, but in a lockstep everybody waits for everybody. It cannot say which delays set the pace.

**Machines.** 32 virtual machines with 8 cores (AMD EPYC, AVX2), on which an event takes 97 to 118 ns instead of the 78 of the earlier cluster. In 2 s of spinning, some core was stalled
for 1 to 5% of the time on 18 of them, and for 20 to 43% on five. The runs use 16 of the 19 quietest, 1.5 to 3 simulated seconds and `handover.steady_start = false`. Runs of one length have one digest.

## Settings that changed nothing

Wall seconds per simulated second without a halo, with six workers per machine, in two alternated rounds. The same settings gave 3.2 to 7.3 within ten minutes, so no row shows a gain.

| change | round 1 | round 2 |
|---|---|---|
| none | 4.9 | 3.2 |
| CUBIC instead of the kernel's BBR on the connections | 3.8 | 3.3 |
| workers and relay never sleep | 3.8 | 3.2 |
| workers and relay pinned | 3.8 | 5.0 |
| all three | 3.2 | 4.4 |

Seven, six and five workers per machine took 6.4 and 4.7, 4.0 and 5.1, and 4.2 and 3.7. So a core for the relay and the tunnel costs nothing.

The wrong guess was TCP. BBR paces, and its window was only 18 segments, but 1 to 5 were in flight, and a machine repeated at most 4 of 60,000 segments in 5 s. The tunnel took a quarter of a core, and the relay half, mostly polling.

**The round trip has a long tail.** Pings between the frames took 2.1 to 3.8 ms in the median, by machine, 5 to 11 ms at the 90th percentile and 17 to 40 ms at the 99th. The least was about 1 ms. The choice of machines
knows only that least round trip and the stalls of the cores.

## The path

A throwaway build logged each step of each worker, with the promise that had blocked it, and each promise that a relay sent or received. A script followed the last dependency backward from
1.4 to 0.3 simulated seconds. The clocks' offsets come from the fastest promise in each direction. The parts add up to the measured rate within 6%.

| on the path, in wall seconds per simulated second | no halo | 4 ms | 4 ms, a noisy minute | 4 ms, replica steps of 0.4 ms |
|---|---|---|---|---|
| network | 1.43 | 0.83 | 1.24 | 0.55 |
| until the relay sends a promise | 0.22 | 0.23 | 0.25 | 0.10 |
| until a waiting worker continues | 0.79 | 0.44 | 1.05 | 0.32 |
| between steps | 0.01 | 0.10 | 0.42 | 0.29 |
| steps of replicas | | 1.31 | 1.00 | 1.09 |
| steps of owners | 1.02 | 1.41 | 3.21 | 1.97 |
| **all** | **3.47** | **4.31** | **7.17** | **4.33** |
| simulated ms per crossing of the network | 2.8 | 7.7 | 9.7 | 12.1 |

- **Without a halo, the tails set the pace.** The path crosses the network at nearly every lookahead, and picks the slowest channel: its median crossing took 3.5 ms, where the typical one takes 1.3.
  Delays above 3 ms are 2.1 of the 3.5 s.
- **A halo removes half of that, and adds as much computing.** It leaves five owners instead of six, an event takes 135 ns instead of 110, and the busiest owner has 1.3 times the mean. The path then stays on one machine for several lookaheads.
- **One machine was 31 to 60% of the path** in every trace, and not the same one.
- **Bounded steps for replicas gained nothing.** Replicas that share cores execute their whole backlog before they promise, so the layers ran in series. With steps of 0.4 ms, three alternated rounds took 5.1, 4.3 and 4.0 s against 5.4, 4.1
  and 4.1, and 4.8, 4.2 and 4.7 with a yield after each step. Such a step took 1.2 ms on the path, so the busiest replica was itself too slow.

So the levers that remain are the balance of the workers, the cost of an event, and not waiting for the one machine that is slow at the moment. The relay's own work is at most 7% of the path.

## Settings compared within one run

The first table could show nothing, because the noise between runs exceeded every effect. So a build that was never merged (82fbe2ec) drew a level of each of five settings anew for every 33.5 ms of simulated time, alike on all machines.
The first machine logged each interval's wall time. A regression of those times, over the median of the 30 nearest and capped at 3, gives each setting's effect by itself under the same noise.

One run of 50 s on 12 real machines with six active owners each, 1,438 intervals. The standard errors are 1.6 to 2.0 points.

| setting | wall time |
|---|---|
| **owners pinned to the last six cores** | **-6.6%** |
| owners never sleep; sleep after 20 µs | -1.5%; +5.6% |
| the relay never sleeps; never polls | +0.3%; +6.5% |
| 32 and 4 promises per lookahead, instead of 8 | +6.2%; -0.5% |
| an owner's step halved; doubled | +2.8%; -0.3% |

So the waiting and the steps were already at their optimum, and the owners of a heavy run on several machines are now pinned. On one machine, [pinning lost](engine-tuning.md#scheduling) beside other programs, because every core had a worker.
Here some cores have none, and other programs can move there.

A second such run had 14 machines with mirrors, whose workers and relays slept at once, and 1,990 intervals. The standard errors are 1.1 to 1.6 points.

| setting | wall time |
|---|---|
| **owners pinned to the last six cores**; to the first six; confined to the last six as a group | **-7.1%**; -1.8%; +8.1% |
| **the relay confined to the other two cores** | **-5.0%**, and only beside pinned owners |
| **owners never sleep**; the relay never sleeps | **-6.3%**; -2.3% |
| 2 and 1.3 promises per lookahead, instead of 4 | -5.5%; +1.9% |
| an owner's step doubled; tripled | -0.4%; +2.3% |

With the three in bold, the intervals took 0.88 times as long as with none. So the relay is confined too, and pinned owners poll with mirrors as without. That the relay's confinement also gains without mirrors is an assumption.
Two promises per lookahead were not adopted, since the proof of progress lets a relay withhold only a quarter.

The first log also gives the cost of a checkpoint: the interval with a cut took 0.15 to 0.35 s longer, and one with a boundary about 0.45 s. That is about 2.5% of the run.
