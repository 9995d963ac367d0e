# Concurrent submissions with one key destroyed the accepted run

**Found by** an independent model-run test of client histories.

**Symptom.** Clients that sent different inputs under one key at the same time all received the same id. One of them got the results of
another seed, or the run was reported as lost.

**Cause.** The leader looked for the key before the upload and never again. Both uploads used the same object names, and a node replaced any file.

**Fix.** The inputs are compared with the record that the update returns, whoever wrote it. With a key that a user chose, the names of
the inputs start with their checksum, so even a late upload of a deposed leader cannot collide. A node refuses other content for an existing name.
A lock per id was rejected, since it does not span leaders.

**Cost.** The inputs of a refused submission stay until the run is deleted. Those of a submission that created no run are not removed.

**Tests.** `OneOfConcurrentSubmissionsWithOtherInputsIsAccepted`, `ObjectIsNotReplacedByOtherContent`.
