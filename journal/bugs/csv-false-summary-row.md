# A category `Average`, or a title that names columns, makes a CSV file be refused

**Found by** independent model-run tests of the CSV fixes and of the clients.

**Symptom.** A file without names is refused if its unread first column has the value `Average`. So is one with the title `Sites with name, latitude, longitude`.

**Attempts that failed.** One took such a row for a summary only if its numbers were the statistic of the other rows. The other let a later line replace a header that had no valid row below it.
An independent model-run test of those fixes showed that the first turned group averages into gateways, and that the second dropped invalid rows above a repeated header.

**Decision.** Both are undone. These files are ambiguous, and a refusal that names the line is better than wrong sites.

**Tests.** `test_group_averages_and_invalid_rows_above_a_second_header_are_refused`.
