# Kept checkpoints and replays

**Problem.** All hops of one second of the reference needed a rerun from time 0, which wrote 8.7 GB to keep 1/766 of it.

**Decision.** A commit keeps the previous checkpoint instead of removing it, if that is due and fits. A replay is an ordinary run that starts from one, with a filter on its rows.

| which checkpoints | outcome |
|---|---|
| force one at each multiple of the interval | evenly spread, but a fast run would write more of them: the reference's has 4.7 MB, and its statistics 3.7 MB |
| also cuts within an epoch | shorter replays of heavy runs, but a cut has partial link counters and no digest, and a schedule acts only at boundaries |
| **those at boundaries that the run writes anyway** | chosen. It adds only the merging of statistics for time ranges, and an entry in the manifest. A run that skips boundaries keeps them about one second of work apart, which is what bounds a replay |

The limit is twice the traces so far. A checkpoint of `subscribers` has 167 to 181 MB in its first 4 s, and the whole run writes 2.9 GB of traces (scaled from one epoch), or 145 MB per
minute. A limit equal to the traces would therefore not keep one per minute.

A replay starts one epoch before its interval, because `explain` and the handovers read the previous links. It runs to the end of an epoch, so that every digest can be compared.
The first version wrote no catalog, since only epoch 0 did, and then one that was labelled with epoch 0, which no segment of the replay covers.

**Measurements.** `bench/replay.py` replays the second that is farthest from a checkpoint. These are single trials on 4 cores of a heavily loaded machine, on which one command took 37 to 77 s.
They neither show the target of 3 s for the reference, nor resolve a cost of 2% for keeping.

| run | its time | kept | worst replay |
|---|---|---|---|
| 600 s of the reference | 22 s | 10, in 96 MB beside 1,369 MB of traces | 6 of 40 epochs, 7.1 s |
| the same in two time ranges | 64 s | 9, in 111 MB | 5 of 40 epochs, 3.5 s |
| 4 s of `subscribers` in epochs of 0.1 s, with one region | 157 s | 3, in 573 MB beside 329 MB: the limit spread them | 14 of 40 epochs, 62 s |

On 32 cores that other work partly used, eight trials of the whole reference kept 8 to 13 checkpoints, and the worst replay took 2.0, 2.2, 2.5, 1.9, 2.6, 2.3, 3.8 and 2.0 s. Runs took 10.6 to 17.8 s without keeping and 10.9 to 17.5 s with it.

A replay thus costs about its share of the epochs. With one checkpoint per minute, that is at most 5 of the 80 epochs of `subscribers`, or about 7% of its time (scaled), and more during its live event.

## On idle cores

The spread above came from other work on the machine. Six trials of the reference on 32 idle cores, each with its three runs in turn:

| run | wall time | kept | worst replay |
|---|---|---|---|
| `--keep-interval-s 0` | 14.08 to 15.60 s, median 14.41 | | |
| default | 14.17 to 14.88 s, median 14.59 | 11 or 12 | 9 epochs, 1.99 to 2.10 s |
| `--checkpoint-interval-s 0.4` | 14.07 to 14.85 s, median 14.31 | 25 or 26 | 5 or 6 epochs, 1.31 to 1.64 s |

So more checkpoints would cost the reference nothing measurable. The default stays, since it meets the target of 3 s, and a shorter interval would add commits to every run on a cluster.

## A lost checkpoint

The client and the leader required every kept checkpoint of a parent, so one without a copy blocked all branches and replays. Each now requires only the one from which the new run starts.
A branch omits the others that have no copy.
