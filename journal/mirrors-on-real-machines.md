# Mirrors and replacement on real machines

**Question for 32 machines.** Stalls that are injected on one host have no network tail, and their workers share cores. On real shared machines, which is fastest for
`subscribers.toml`: the quietest few machines, those with replacement, or mirrors, and on how many machines? The answer sets the default.

**Machines.** 32 virtual machines with 8 cores (AMD EPYC), on which an event took 47 to 124 ns. Traffic passes a tunnel in user space. The figures are wall seconds per simulated second, from the time at which half of the
machines had planned until the end of the last epoch, with `handover.steady_start = false`. Compared settings were alternated. The noise rose during the hour, so tables do not compare with each other.

My first script started the clock when *all* machines had planned. A mirrored run starts when one copy of each has, so that made mirrors look 0.1 to 0.6 faster, and a run of 2 s showed 0.5.

## The comparison

| simulated time | noise | the quietest 8 to 12 machines | 14 or 16 partitions with mirrors |
|---|---|---|---|
| 6 and 8 s, too short for a replacement | low, with bursts | 2.7, 4.8, 2.8, 2.6, 2.3 | 3.6, 3.7, 2.9, 2.8, 2.9 |
| 32 s | low, with bursts | 3.07, and 2.2 to 2.4 after its one switch | 3.05, 2.97 |
| 15 s | high | 4.6, 4.2, 4.2, 4.7 | 3.6, 4.1, 4.0, 3.9 |

Mirrors narrow the spread, and win by 13% when most machines are noisy. With ten quiet machines they lose by about as much. They hold three times the nodes, which other runs could use, and their checkpoints cannot be requested.
**So replacement is the default.** The probe had promised 1.8 to 2.2 times, but against all 32 machines without a choice. Against the quietest half it had shown a tie too.

The default against the first ten machines of the list, for 15 s in the noisy phase: 4.1, 3.5 and 6.0 against 5.0, 8.0 and 6.2, a gain of 1.22, 2.28 and 1.03. The ten were a cluster of their own with the same program,
which dropped one to three slow machines in each run. So this understates the gain over a fixed list.

## What limits mirrors

Runs of 4 to 8 s on 16 partitions, from several batches. Each figure is the median of two or three, apart from the first halo's. None differs from the others by more than the spread of one setting.

| setting | rate |
|---|---|
| 8, 4 and 2 promises per lookahead | 2.8, 2.7, 2.8 |
| 4, 5, 6 and 7 workers per machine | 2.9, 2.7, 2.8, 2.6 |
| 12 partitions | 2.7 |
| halos of 3.5 ms, with 4 and 5 workers | 2.6, 2.8 |

- **The wrong guess was the packets.** A node sends 14,000 per second, and the tunnel takes a core and the relay 0.6. A quarter of the promises gained nothing.
- **Lagging twins are not the limit either.** In one run, 4 of 16 lagged by 0.5 to 5 s for most of the time. In another, all stayed within 0.12 s after the start, and it was no faster.
- **Latency and computing add up.** The busiest worker computes for about 1.1 s. With almost no load (`reference`, `--halo-ms 0`), the same layout takes 1.3 to 2.2 s, and 4.2 without mirrors. With two workers per machine it takes 1.1.

That last figure pointed at the waiting workers themselves. Three rounds without load, and three with it:

| how workers and relay wait | `reference`, mirrors | `subscribers`, mirrors | `subscribers`, 12 machines |
|---|---|---|---|
| they never sleep, and workers have the idle priority | 2.2, 2.1, 2.0 | | |
| workers poll for 2.8 ms, and the relay for 0.2 | 1.9, 1.4, 1.3 | 3.1, 2.7, 2.5 | 2.8, 2.6, 2.7 |
| the same, with the idle priority | 1.4, 1.4, 1.1 | | |
| workers sleep after 20 µs | 1.1, 1.1, 1.0 | | |
| and the relay does not poll | 1.0, 1.0, 0.8 | 2.5, 2.3, 2.7 | 3.5, 3.0, 4.4 |
| and the idle priority | | 2.5, 2.5, 2.5 | |

With mirrors, polling takes cores from the network, and a twin covers a late wake-up. Without them, every late wake-up stops the run. So only jobs with mirrors sleep.

## Before and after

Another cluster, with 60 to 109 ns per event. Default options, 30 s without the steady start, alternated, and all with the digest `b2d3428c113618a1`.

| round | before (eafb53e6) | machines | `time_imbalance` | after (5e972c70) | machines | `time_imbalance` |
|---|---|---|---|---|---|---|
| 1 | 5.09 | 8 | 1.33, 1.25 | 2.99 | 8 | 1.14, 1.21 |
| 2 | 3.69 | 9 | 1.25, 1.35 | 3.39 | 7 | 1.20, 1.20 |
| 3 | 4.93 | 8, then 13 | 1.44, 1.52 | 2.75 | 9 | 1.18, 1.21 |

No run of the new program replaced a machine. So the gain comes from a choice of machines that knows the tails of their round trips, from [cheaper events and a better balance](many-workers.md), and perhaps from luck with the noise. They were not timed apart here.
The last run was 2.6 times above the limit of its nine machines.

The workers now compute for 55% of their time, so more machines pay again. In three rounds of 10 s, the default's 8, 10 and 9 machines took 2.78, 4.07 and 2.65. Twelve took 2.47, 3.08 and 2.28, and fifteen 3.10, 2.81 and 2.74.
A `kRoundTripsPerLookahead` of about 0.28 would choose twelve here, but 13 or 14 on the first cluster, where twelve were no faster than ten. It is unchanged until both kinds of cluster have been timed with it.

## Faults at full load

One default run of 90 s with the steady start, on ten machines, took 327 s from `submit`. Its first 45 s have the digest of one machine, and it passes `verify`. [Its profile](subscribers-baseline.md#replacement) has the phases.

| fault | effect |
|---|---|
| a machine became noisy by itself | replaced, for a pause of 0.7 s. The rate went from about 3.2 to 2.1, but an epoch ended then too |
| one node's processes were stopped 80% of the time | the rate fell from 2.1 to about 13. The switch came after 34 s and paused for 1.6 s. The rate was 3.2 for the next 20 s, and 2.3 from 55 s after the fault on |
| three power losses, 60 s apart | 10.7, 6.9 and 6.6 s each. The 173 s from the first ran at 3.5, against 2.3 between faults |
| a power loss with mirrors, in another run | no restart, and no pause that samples 0.6 s apart could show |

The slow 20 s after each take-over are not explained. A restart forgets the measured rates of the flows, but a placement without them was predicted to be only 1% less balanced. The planning of the next epoch runs in that time.
