# `import-catalog` kept an object that it listed as decayed

**Found by** a review of the importer.

**Symptom.** If a catalog had two entries of an object and only one had a `DECAY_DATE`, the object was both in `excluded.csv` and
in a shell. The same held for debris and excluded names.

**Cause.** Entries were excluded before the nearest one of each object was chosen, so another entry took the place of an excluded
one.

**Fix.** The nearest entry with usable elements decides, and the others are duplicates. A decay date in any entry applies to the
object.

**Cost.** None.

**Tests.** `test_exclusion_of_an_object_covers_all_its_entries`.
