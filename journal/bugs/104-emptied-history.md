# An emptied or removed `history.db` was not rebuilt

**Found by** an independent model-run test of storage.

**Symptom.** The node kept its batch number, and had no copy until its restart.

**Cause.** SQLite reports these cases as an invalid statement or as a moved file, and neither counted as corruption.

**Fix.** Both do. The scrub opens the file by its path, and also notices an older copy in its place.

**Cost.** None.

**Tests.** `EmptiedOrRemovedFileIsReplaced`.
