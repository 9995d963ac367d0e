# etcd could not be restored from the disk of a former member

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node left etcd, was backed up, and later became the only member. On that backup, every export ended with etcd's panic "removed all voters".

**Cause.** `--force-new-cluster` adds the log's own member again and removes the others, but etcd refuses to add an id that was removed.

**Fix.** The private copy of the log gets a new member id.

**Cost.** The checksums of the copy are computed again.

**Tests.** `LogThatRemovesItsOwnMemberIsRestored`.
