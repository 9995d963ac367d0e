# etcd exited on a disk without a free block

**Found by** `test_commit_completes_if_its_markers_find_no_free_space`, which failed once in about 70 runs.

**Symptom.** Another program had filled the disks and taken the ballast's space too. etcd exited on two of three members, and again after each restore.

**Cause.** etcd preallocates its log, but its database grows page by page, and a failed write there is fatal. The test failed only if its few changes needed a new page.
A bare etcd 3.4.23 on a full tmpfs exited at the third write of 2 kB, with `failed to commit tx`.

**Fix.** The thread that sizes the ballast keeps 1 MiB allocated beyond the written part of the database, with `FALLOC_FL_KEEP_SIZE`. No other program can take those blocks.

**Cost.** 1 MiB on three nodes. Once it is used up, etcd still exits until there is space.

**Tests.** `test_database_of_etcd_grows_on_disks_without_a_free_block`.
