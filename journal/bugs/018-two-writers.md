# Two writers without a shared `flock` deleted each other's objects

**Found by** a review of the code, and reproduced on two `bindfs` mounts by an independent model-run test of studies.

**Symptom.** A second `run --resume` through another mount made both writers fail, and left a manifest that named a deleted object.

**Cause.** Only `flock` on the directory excluded a second writer, and each writer removed the objects that its own manifest lacked.

**Fix.** `DirectoryLock` adds two mechanisms that need no lock.

- *Detection.* Each writer has a directory `.orbitwarp-writer-*` with a heartbeat file. A new writer that sees the heartbeat change exits with status 2.
- *Fencing.* After 3 s without a change it removes that directory, and only then reads the manifest. A manifest is committed by a rename out of the
  writer's directory, so the old writer can never commit again. A cleanup lists the files first and checks its directory afterwards, so it
  cannot remove a later writer's object. Safety does not depend on the timeout.

Two simpler designs were rejected. A lock on a regular file is not forwarded by every file system. Comparing the manifest before each commit
leaves a window in which a suspended writer overwrites the new one's.

**Cost.** One thread and four small writes a second. After SIGKILL, a resume from another host or mount waits 3 s. Real NFS was not tested.

**Tests.** `test_live_writer_is_detected_without_a_shared_flock`, `test_suspended_writer_is_fenced_without_a_shared_flock`.
