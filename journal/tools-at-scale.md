# The tools on a run with a million terminals

## Problem

A whole `subscribers` run has 80 epochs with a million links each, and about 31 million packet rows. `compare` reads only `stats/`, and took 0.3 to 1.1 s.
The other tools read the links of every epoch, several times, and partly on one thread.

## Method

The real run takes hours, so two lighter ones stand in. Both have its terminals, 80 epochs of 15 s and its handovers, with rare and short transfers, and a
sampling period that saves about as many packet rows. In *sparse*, most terminals are idle in any one epoch, and the lasers lose 0.1%. In *dense*, each terminal also pings once in 10 s,
and its links lose 0.2%, so most links have counters as in the real run. Neither has the real run's `transfers` rows, which these tools only checksum, or its congestion.
Each figure is one run on 4 cores of a busy machine. The output of `explain` and the report on *dense* is byte-identical before and after.

| command | sparse, before | after | dense, before | after |
|---|---|---|---|---|
| `explain` | 67 s, 1.9 GB | 27 s, 1.1 GB | 102 s, 5.2 GB | 25 s, 1.4 GB |
| the report | 110 s, 1.6 GB | | 122 s, 4.9 GB | 17 s, 1.3 GB |
| `verify` | 46 s, 1.7 GB | 20 s, 1.4 GB | 50 s, 1.9 GB | 20 s, 1.7 GB |
| deriving `stats/`, as at the end of `run` and `fetch` | | | 7.4 s, 1.3 GB | 4.2 s, 1.3 GB |
| `fetch` over loopback | 11 s, 1.1 GB | | | |

## Changes

They were made together, so the last column is each one's share of the samples before, on *sparse*, and no separate timing.

| change | share before |
|---|---|
| the report reads epochs in parallel; it used one thread per variant | all of it ran on one of four cores |
| utilization sums the cells of one satellite at a time, instead of one hash table for the epoch | 23% of `fetch`, 11% of the report |
| cells and beams are derived only for callers that use them, and the terminals' cells once per run | 20% of `verify` |
| the report's path graph has only the routers and the shown flows' sites | 20% of the report, with its allocations |
| `verify` reads no links for flows without hop records | over 7% |
| the vector of links is on huge pages | system time was 16 to 22% of all |
| `explain` finds a drop's links by a bit vector and flat maps | 15% |

## Bounded memory

The ranking of transmitters kept totals for each one that ever sent. Every handover makes new ones, so that grew with the run: 5 GB for *dense*. It now takes two passes.
The first keeps the 32,768 longest queues, and a count for each transmitter with drops. The second sums only the leaders. Evicting from one table in a single pass would have lost the earlier
epochs of a transmitter that leads later. Only ties at the 32,768th rank can change a result. Memory still grows with the number of transmitters that drop.

A thread that holds an epoch's links needs about 300 MB here, so the threads are limited by the node count, to 8 for a million terminals.

## What remains

`explain` spends a sixth of its time on deriving beams, since it reads each epoch up to six times. `verify` spends 42% on checking each link against the orbits, which is its job.
