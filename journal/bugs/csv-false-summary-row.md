# A category in an unread first column was refused as a summary row

**Found by** an independent model-run test of the CSV fixes.

**Symptom.** `demand,lat,lon` with a row `Average,41.9,12.5` was refused, and `lat,lon,demand` accepted.

**Cause.** Any unread first field counted as the label of its row.

**Fix.** There, `Average`, `Avg`, `Minimum` and `Maximum` mark a summary only if all rows with that label have that statistic of the other rows or
of their group. If the label occurs only at the end of the file, numbers within the range of the others suffice, because a weighted mean cannot be told
from data. The message names the first column and both remedies.

**Cost.** A summary row is read as data if rows of data have the same label. `Total`, `Sum`, `Mean` and `Median` are always refused there.

**Tests.** `test_csv_labels.py`.
