# CSV input lost or misread sites

**Found by** an independent model-run test of input files.

**Symptom.** Rows above the header of a sorted file were dropped. A comment that named columns became the header. With `columns`,
`48,85;Paris;2,35` was split at the commas. `Totals` became a site, and `Average` a satellite.

**Cause.** The header was the line with the most known titles, whatever surrounded it. The delimiter was chosen by the number of fields alone.
Summary labels were five exact words, in site files only.

**Fix.** CSV version 3. A comment is the header only if no other line is and no data precedes it. The delimiter is one with which the first row is
valid, and a comma loses a tie. A row above the header that reads as data is refused with its line; in a TCP matrix, which has no numbers, that
is a row that names two sites. Summary labels ignore case, punctuation and plurals, in site and element files.

A stored run must keep the sites that it simulated. So the refusals skip stored files, and the earlier rules stay. Files with `columns` had no
version marker, so a missing marker means version 2 for them. A marker is written only if the versions disagree, which keeps other bundles,
and so `--resume` and sweeps, unchanged.

**Cost.** A title row with numbers in the columns of the coordinates, or a site named `Mean`, is refused and needs an edit.

**Tests.** `csv_layout_test.cpp`.

An independent model-run test of this fix found that a tab before each comma made the tab the delimiter, so that `,48` read as 0.48. A field that starts
with a comma no longer counts for a delimiter (`TabBeforeACommaIsPadding`).
