# Importing a catalog

## Orbits

Two-body motion from osculating elements leaves SGP4 quickly. The table has the median distance in km for every 20th object of
the Starlink catalog of 2027-01-02, from noon on. A fit is least squares over 21 positions.

| model | elements | at 0 | at 20 min | at 24 h |
|---|---|---|---|---|
| two-body | osculating | 0 | 7.1 | 710 |
| two-body | fitted over 20 min | 1.0 | 1.4 | 520 |
| two-body | fitted over 100 min | 8.3 | 5.0 | 271 |
| two-body | fitted over 24 h | 123 | 140 | 142 |
| J2 drift | osculating | 0 | 6.1 | 599 |
| J2 drift | fitted over 20 min | 0.6 | 0.9 | 312 |
| J2 drift | fitted over 100 min | 0.6 | 0.8 | 9.0 |
| J2 drift | fitted over 24 h | 1.2 | 1.2 | 1.6 |

Neither remedy is enough by itself. A fit cannot turn the plane, so it fails for a day. J2 drift gains almost nothing on osculating
elements, whose semi-major axis is kilometres from the mean. Both together are chosen, with a fit over at least one orbit: that costs
nothing at 20 minutes, and keeps a run usable if its duration is raised later.

The mean anomaly's rate is that for a semi-major axis equal to the mean radius, so that `altitude_km` of a Walker shell keeps its
meaning with `earth.j2`. Drag is not modelled. It is the likely cause of Starlink's 99th percentile of 21 km at 24 hours, since
the higher OneWeb and Iridium stay within 2 km.

Debian's `sgp4` 2.15 has no compiled code, so the sample count is kept low. 10,478 objects take 8.5 CPU seconds.

## Shells

Splitting at gaps in altitude was rejected after a look at the histogram. At 53 degrees, satellites on their way up or down fill
almost every 2 km bin from 250 to 460 km with up to 26, while the shells have 315 and 3,332 in one bin. One shell per peak fails for
OneWeb, whose twelve planes are 4 km apart. Hence a density threshold (2% of the inclination's satellites within 1 km), and then a
merge of peaks up to 10 km apart. About 9% of Starlink is left out.

The rule cannot tell a small shell from a stop on the way: the catalog of 2026-11-14 gets shells of 26, 64 and 113 satellites at
70 degrees that the later catalog no longer has.

## What is left out

**Old elements.** A fixed limit on the age would refuse all of Hypatia's and SNS3's synthetic catalogs, whose epoch is 1 January 2000,
at any current `--time`. The limit is therefore 30 days beyond the median age, and the age of the median only gives a warning. No object
of the four real catalogs in the manual is stale by that rule.

**Direct-to-cell satellites.** The Starlink catalog of 2027-01-02 marks 636 objects `[DTC]`. They fly lower than the others, so `nearest` prefers
them, although they serve no terminals. Without them 8,685 satellites are kept instead of 9,416.
Making `[DTC]` the default value of `--exclude-name` was rejected, since any
use of that option would then bring them back unnoticed.

**TLE fields.** The checksum covers only digits and minus signs, and the compiled parser of `sgp4` reports no syntax errors. A non-breaking
space thus passed every check, and the satellite was lost as "decayed". The reader now turns all white space into spaces, and checks
the syntax of each field that SGP4 uses.
