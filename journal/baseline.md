# The baseline

The tag `baseline` is commit `aff3f64`, "Add the cluster: node daemons, the leader, the queue and the client": the first that runs
the reference from `submit` until it is saved on two nodes. The event loop had already been tuned ([event-loop.md](event-loop.md));
the first version that ran at all took 131 s on 8 cores.

Figures are from shared 8-core AMD EPYC virtual machines, 2 ms apart.

| run of `reference.toml` | result |
|---|---|
| `run`, 8 processes, seeds 11 to 13 | 68.0, 70.5 and 64.0 s on one machine; 66.9, 68.5 and 66.3 s on another; 2.75 GB |
| `run`, seed 1 | 60.7 s; 3,195,971,161 packet events; digest `8ccc69bcadf9fc55` |
| four local nodes, `--processes 8 --machines 4` | 409 s; the same digest; `fetch` 3.6 s; `verify` 15 s |
| first 60 s on 1, 8, 256 and 1,000 processes | 20.4, 3.7, 38 and 198 s; one digest |
| first 150 s on one core, seeds 11 to 13 | 43.1, 56.9 and 62.5 s: 49, 56 and 33 times the rate of ns-3 |
| 8 machines: 45 s on 256 processes, 30 s on 1,000 | 9.9 s, 11.1 s |

To compare with it, build that commit and pass both programs to `bench/runs.py`. Alternated with the three runs on the second
machine, commit `ed47238` took 61.7, 66.3 and 64.6 s.

## An unexplained loss against the baseline

The first 150 s on 8 machines, seeds 11 to 13, with the two versions taking turns:

| processes | baseline | current |
|---|---|---|
| 256 | 30.6, 31.9, 29.8 s | 28.3, 28.5, 31.0 s |
| 1,000 | 84.2, 69.6, 61.2 s | 128.8, 75.6, 87.0 s |

With 1,000 processes the current version lost all three times, although a version in between took 51 s on eight other machines. The first of
those three runs, and the first two with 256, predate the heaviest-first balancing. I have not profiled this. One suspect is that the workers
now encode their rows together, while each of 125 has only a small buffer. Feeders ([oversubscription.md](oversubscription.md)) work only in a
run on one machine; extending them to the complete halo is the obvious next step for this layout.

## Version 0.3.0

Wall seconds for the reference, with the versions alternated on seeds 801 to 803. Times on several machines run from `submit` until saved.

| mode and layout | 0.3.0 | 0.2.0 | 0.1.0 | baseline |
|---|---|---|---|---|
| partitioned, `run` on 8 cores | 34.4, 36.4, 34.6 | 61.0, 58.7, 56.8 | 59.8, 61.3, 59.8 | 76.9, 74.1, 77.0 |
| replicated, 256 processes on 8 machines | 45.8, 43.7, 42.6 | 80.1, 88.6, 82.2 | | |
| its first 150 s | 6.2, 7.0, 7.1 | 12.0, 13.6, 13.5 | 11.7, 12.5, 12.6 | 30.9, 29.5, 40.6 |
| replicated, 1,000 processes on 8 other machines | 53.2, 57.8, 60.9 | 124.5, 114.4, 115.0 | | |
| its first 150 s | 9.0, 10.3, 7.7 | 18.1, 19.3, 16.8 | 18.0, 18.4, 15.8 | 73.1, 81.0, 83.6 |
| time ranges, 256 processes on 32 machines | 6.3, 6.2, 6.1 | 9.7, 8.6, 9.3 | | |
| time ranges, 1,000 processes | 8.6, 8.8, 9.2 | 16.4, 14.3, 14.3 | | |

The aims were 35 and 40 s replicated, and 5 and 7 s with time ranges. All four are missed.

All four versions have equal digests for the first 150 s, and for the whole run with seeds 801 and 802. With seed 803, the three releases agree on the whole run, and the
baseline, which was never released, differs from epoch 15 on. The rows that I compared differ by 1 ns. That fits commit `b5cf506`, which widened
the [dither](send-times.md) of a gap from 31 to 52 bits: one gap in 2^32 grows by 1 ns, which happens in about 9% of the reference's seeds.
