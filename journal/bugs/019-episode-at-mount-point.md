# An episode whose `output` was a mount point was deleted

**Found by** an independent model-run test of studies.

**Symptom.** The last `step` raised "Device or resource busy", and the episode was gone.

**Cause.** An empty directory was accepted as `output`, but nothing can be renamed onto a mount point. The error then deleted the staging directory.

**Fix.** A mount point is refused when the environment is created, and at each `reset`. `statx` also recognizes a bind mount, which a comparison of
devices would miss. If the rename fails for any other reason, the episode stays in its staging directory, and the error names it.

**Cost.** None.

**Tests.** `test_mount_point_is_refused_before_the_first_step`, `test_episode_that_cannot_be_renamed_is_kept`.
