# Another program can take the space that `delete` frees

**Found by** an independent model-run test of full disks.

**Symptom.** A program retried a write to the full disk of one of two nodes every 0.1 ms. The third and the seventh `delete` failed, and then `status` did.

**Cause.** The ballast, the spare file and a deleted run all free space that the marker then allocates again.

**Not fixed,** and no fix was tried. Writing a marker into the spare file's blocks would help only once, unless it also takes over the blocks of the marker that it replaces.
Nothing is lost, and the cluster works again once there is space.

**Tests.** `test_delete_works_while_another_program_takes_all_freed_space` is expected to fail.
