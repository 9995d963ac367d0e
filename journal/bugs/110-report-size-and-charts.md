# A report had 39 MB, and three faults in its charts

**Found by** an independent model-run test of the clients, and a review in Chromium.

**Symptom.** 100 variants of 100 traffic tables gave 39 MB. Hidden curves returned when the axis changed, a tooltip of
the effects could name another row, and logarithmic labels touched.

**Cause.** The results were outside every size budget. A redraw created new charts. The tooltip took the nearest point
of any row. Chart.js skips labels as if they were evenly spaced.

**Fix.** The results get what the details leave, and omit the last traffic tables with a warning. The hidden state
outlasts a chart. The tooltip searches the pointer's row. Labels are measured, and those of lower priority are cleared.

**Cost.** A very large report lacks some traffic tables. CSV and JSON have all.

**Tests.** `test_size_is_limited_and_the_table_has_every_variant`,
`test_hidden_curve_stays_hidden_when_the_axis_changes`, `test_effects_tooltip_names_the_row_of_the_pointer`,
`test_logarithmic_labels_do_not_touch`.
