# `status` failed once a disk quota refused a commit marker

**Found by** a reading of the code. A quota was imitated by small disks whose `statvfs` reported a terabyte more.

**Symptom.** If the space ended between a commit and its markers, `status` failed for all runs until one was deleted, which needs its id.

**Cause.** The reserve and the ballast follow the reported free space, which ignores a user's quota.

**Fix.** A marker that finds the disk full is written again into [a spare file](writer-takes-freed-space.md).
`quotactl` was not used, since it does not cover NFS. Shrinking the ballast after a failed write would give its space to the runs.

**Cost.** The scheduler still does not know the quota. A run that has reached it is `halted` with that cause, and replays on another node or retries until there is space.

**Tests.** `test_commit_completes_if_its_markers_find_no_free_space`.
