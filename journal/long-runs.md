# Costs that grew faster than the run

Figures are single runs of `small.toml` with one process, at load averages of 40 to 60. Old and new gave equal digests.

## A checkpoint at every epoch

A commit writes the manifest of all segments, and each checkpoint the statistics of all epochs. At 2,000 epochs the process that formats the manifest had 46% of
the profile, and the thread that encodes the statistics 4%. Each segment also costs three synced files.

| option | assessment |
|---|---|
| keep the text of old segments | not built: a smaller factor, but still quadratic |
| a log of segments, and statistics as differences | not built: linear, but it changes two stored formats, all their readers and the cluster's commit |
| segments of at least 1/512 of the epochs so far | not built: with slow epochs, a crash would lose minutes |
| **a least interval of 10 µs per epoch beyond the 500th** | chosen: a commit takes about 5 µs per segment, so its share of the time is bounded, on a cluster too |

The price is that `--checkpoint-interval-s 0` no longer means every epoch in a long run. The interval is 45 ms at 5,000 epochs, and reaches the default of 1 s at 100,000.

| `epoch_s = 0.1` | CPU s before | after | segments after |
|---|---|---|---|
| 500 epochs | 4.1 | 4.2 | 500 |
| 5,000 epochs | 70.6 | 40.0 | 2,768 |

The interval is wall time, so an idle machine should write fewer segments.

## Memory

The first peak was the JSON tree from which `run.json` was written. That file is now written epoch by epoch, but this alone gained nothing:
100,000 epochs took 331 MB against 303 MB. `run` then parsed the whole file again to print its summary. It now skips the epochs.

| largest process, `epoch_s = 0.01` and 50 terminals | 500 epochs | 10,000 | 40,000 | 100,000 |
|---|---|---|---|---|
| before | | 47 MB | | 303 MB |
| after, in a development build with 9 MB more code | 29 MB | 41 MB | 77 MB | |

An epoch now takes 1.2 kB instead of 2.9 kB. I attribute the rest to the statistics (272 bytes), the reader's block index, and the text of `run.json`.

## Eighty epochs on a cluster

The question was whether anything grows enough to endanger the 20 minutes of `subscribers`. Three lighter runs of 1,200 s on six nodes, as processes on 4 cores, showed nothing that does.

| run | faults | what grew |
|---|---|---|
| 1/100 of the terminals and flows, on 5 machines | a node was killed at 450 s and the leader at 900 s, which cost 2 and 3 s | a machine process by about 0.5 MB per epoch, and its statistics by 6 kB: the counters of the intervals |
| the same on 2 machines with mirrors | the same, without a restart. The summary is equal | the same |
| all terminals, with rare transfers, on 3 machines | a node was killed at 1,000 s. Events ran again after 7 s | a machine process from 1.26 to 1.34 GB. Workers stayed at 1.0 to 1.1 GB, nodes under 45 MB, and the manifest under 20 kB |

`profile` took 0.1 s and printed under 70 lines throughout. On the last run, `fetch` took 7 s, `verify` 18 s, `compare` 1.3 s, `explain` 15 s and the report 16 s, each within 1.7 GB.

One size exceeds its estimate. Each machine's statistics keep a row for every flow that it has ever owned, so five machines stored 2.3 MB after 60 epochs, and one machine 0.9 MB. Kept checkpoints hold them too,
but stay within twice the traces.
