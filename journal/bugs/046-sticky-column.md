# The sticky column covered leading digits

**Found by** an independent review of the report in Chromium.

**Symptom.** In a narrow window, 29.77 ms read as 9.77 ms.

**Cause.** The metric names stay in place while the values scroll under them.

**Fix.** A text that the column covers in part is hidden. In a narrow window the names wrap, so that a whole column of
values fits. Scroll snapping was rejected: it cannot align the last scroll position.

**Cost.** None.

**Tests.** `test_sticky_column_cuts_no_number`.
