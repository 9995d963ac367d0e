# The reference simulator

## Problem

Equal results on all layouts show that the engine is deterministic, not that it is right.

## Design

`tests/reference` was written from the packet rules, with one ordered map of events and an event for every send. It
shares the planner, the forwarder, the arrival processes and TCP with the product, so it checks none of those. It checks
transmitters, next hops, failures, event order, the hand-off, checkpoints and the export of four tables.

`tests/system/reference_comparison.py COUNT` runs random scenarios on random layouts with crashes.

## Findings

- The first 40 scenarios all agreed, but half of them had under 100 hops. The generator now has denser traffic and
  better connected shells, and the test asserts, for each of its seeds, the edge cases that occur.
- Two of about 480 scenarios disagreed for one reason: the engine dropped queued packets at a failure whose `start_s`
  equals its `stop_s`. Seeds 220 and 462 keep that case in the test.
- With null messages, a partition that separates coinciding satellites advances a microsecond per round, even without
  traffic. One scenario of 540 s had not finished after minutes, and takes about a second with windows. The generator
  therefore uses only windows for such shells, unless the run is shorter than 0.2 s.

## After source routes and feeders

Reading the rewritten engine found two faults.

- A packet that was lost on a link kept its source route, so its drop event enqueued it again. A test of the model
  options did fail. Many random scenarios have a failure, an update delay or a per-packet scheme, and each of those takes
  packets off their source routes. `--dense` therefore omits them in 70% of its scenarios, and often has more sources
  than one block holds.
- Feeders waited for nobody, so owners that waited for a slow machine stored up to two epochs of packets. With the
  reference in epochs of 60 s, a random partition over two machines and one owner stopped 99% of the time, the other
  machine's two owners reached 2.9 and 3.5 GB. With a lag of at most four feeding intervals they reach 0.48 and 0.47 GB.
  No comparison of results could have found this.

Light scenarios get one feeder and a constant halo depth, so two failpoints overstate the load and cycle the depth.
`--cluster` runs on two or three nodes, and kills a worker once a checkpoint exists. With both faults fixed:

| options | first seed (count) | agree |
|---|---|---|
| none | 900000 (1,500), 940000 (200) | all |
| `--dense` | 910000 (600), 950000 (200) | all |
| `--cluster` | 920000 (200), 960000 (100) | all |
| `--cluster --dense` | 930000 (150) | 149, and one timeout |

Seed 930084 exceeds the timeout of 120 s. It has a link of 1 microsecond between machines and `--halo-ms 0`, so each event
takes a window round of its own. Without that timeout it agreed after 537 s, on a loaded machine.

37 scenarios gave the same `stats/` in the release build, the sanitizer build, a Clang 16 build and under
`qemu-x86_64 -cpu Nehalem`. QEMU does not emulate a program that its guest executes, and the machine process is one. A
preloaded `execve` had to start it under QEMU again; otherwise that check runs no event without AVX2.
