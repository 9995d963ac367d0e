# Release 0.5.0 as a new user

## Problem

The tests run the program from a checkout, and their authors know the code. To find what they miss, the packages were built and unpacked outside the checkout,
and three studies were repeated from the installed manual, before reading any source.

## The studies

All ran from the `.deb` on two cores, with five seeds.

| study | time | result |
|---|---|---|
| four handover schemes, 300 calls on `starlink-measured`, 120 s | 15 s | The mean opinion score is 4.271 to 4.273 under all four, although the handovers range from 883 to 3,345. That preset interrupts every terminal at every boundary |
| `min_max_utilization` against `shortest_delay`, lasers of 0.5 Mbit/s of which 10% fail | seconds | The loss falls by 2.3 ± 1.6 points, and by 1.8 ± 1.1 in the epoch of the failure |
| the template of `plugin new congestion` against `bbr3` | 6 s and the build | With CoDel it loses 0.8 ± 0.5 points less. With drop-tail queues its mean delay is 143 ms against 40 |

One simulated second of `subscribers` took 55 s from the `.deb` on two cores, and passed `verify`.

## What was in the way

| finding | change |
|---|---|
| `scripts/package` failed: one file called `gettid`, which glibc 2.28 lacks. The tests package the build for Debian, so none noticed | The call is a system call. A test lists the program's symbols from later versions of glibc. Building the tarball in CI would add about 30 core-minutes |
| An installation had no list of pages, no known issues, and 15 links to files that it lacked | It has the layout of the checkout, with the README. A test checks all links of both |
| The packages had no Python package | They contain its wheel |
| Every example reads `scenarios/`, and no page said where an installation has it | The installation page has a first run |
| The example of traffic engineering had one seed and no failure. With its lasers of 1 Mbit/s and five seeds, the loss differed by −0.12 ± 0.20 points, which is not significant | The page begins with the study above |
| No page combined a plugin, `bbr3` and CoDel. The template's queue holds 16 ms, in which CoDel has little to do | The page has that sweep, with a longer queue |
| A sweep over `queue` listed CoDel's three options as varied settings, and one over `failures` four keys of the failure. Two variants then had the same label, `failures.0.detection_s=(unset), ... and 2 more` | Labels and the printed table omit a key that has one value wherever it is set, unless it alone separates two variants |

## Upgrades

The samples had no sweep of 0.3.0, no interrupted sweep, and no unfinished run on a cluster of 0.3.0 or 0.4.0. Each of the four releases was built from its commit, and wrote one sample with all of these.
`upgrade_check.py` also upgraded a live cluster of each. No defect was found.

## The manual

Moving past trials to the journal saved only a few hundred words, since most of the text states rules and limits, which must stay. Defining terms and writing out compressed sentences added more than that.
So the pages were reordered instead: each begins with its main path, and the reference on cluster failures, cluster storage, CSV files and development has pages of its own.
