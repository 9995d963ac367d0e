# A corrupt copy on a read-only disk counted as intact

**Found by** an independent model-run test of storage.

**Symptom.** Output had one intact copy, and `cluster status` reported no under-replicated object.

**Cause.** A node could report corruption only by unlinking the file. Read errors other than EIO and ENOENT ended the scrub request.

**Fix.** A corrupt copy is renamed, and removed once the run's objects have two copies again. A copy that cannot be renamed or read is
omitted from the inventory until it is replaced or passes a check. Only a lack of descriptors or memory says nothing about the file.

**Cost.** A corrupt copy keeps its space until the repair. After a restart, a hidden copy counts again until the scrub reaches it.

**Tests.** `test_bad_copy_that_cannot_be_removed_does_not_count`, `test_last_copies_of_an_input_are_kept_although_corrupt`.
