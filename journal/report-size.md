# One offline report under 20 MB

**Problem.** The reference has 12,000 satellites and about 86,000 links in each of 80 epochs. At 10 bytes a link, the
links of six variants alone would take 400 MB (computed).

**Design.** Each part has a limit, and the map's frame count follows from a byte budget.

| part | choice | size for the reference |
|---|---|---|
| satellites | 16-bit hundredths of a degree in base64, stored once for all variants with the same orbits | 64 kB a frame |
| links | the 1,500 busiest, with their own coordinates | 20 kB a frame and variant |
| frames | as many evenly spaced epochs as fit in 10 MB | all 80 for one run, 40 for six variants |
| series, distributions | 600 points; a point per 1%, and per 15% of the remaining tail | tens of kB a variant |

Propagating orbits in the page would remove the positions, but would be a second orbital model to keep right. Intervals
are likewise computed only in C++, for every baseline, so the page holds no statistics of its own.

**Measured** with `bench/compare_report.py` on a loaded 8-core machine: 7.3 MB for one 80-epoch run, 9.2 MB for six
variants, and 11.0 MB for 12 variants of 2,000 epochs. They draw in 0.8, 1.2 and 1.8 s. The six variants take 7.9
core-seconds, of which the geodetic conversion is the largest part, at about a fifth. It is repeated for each variant
before the duplicates are dropped; that was left, since the total is within the target.

**Libraries.** Chart.js and d3-geo are in Debian, so the build needs no npm. The page's own modules import each other
through an import map of data URLs that CMake writes, so it needs no bundler either.

**What the screenshots changed.**

- Four-digit losses beside each delay pushed the sixth variant out of the table. They now have three digits, and wrap.
- Legends of six variants took a third of a chart. The height now grows with the number of lines.
- The first flow is a four-hop download that was hardly visible on the map. The default is now the longest path.
- A few sparse regions would set the color scale, so it ends at the 98th percentile. Its legend then read "2.5" for a
  region with 21% loss. [A later change](report-interaction.md) replaced the limit by a square-root scale.
- Three significant digits showed −63,913 ± 111 handovers as "−63,900 ± 110". Large differences are now whole numbers.
