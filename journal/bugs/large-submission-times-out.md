# Large submissions failed on a slow network

**Found by** an independent model-run test of client histories.

**Symptom.** Five of six submissions of 100 MiB, three at a time on links of 100 Mbit/s, failed with "the cluster is unavailable".

**Cause.** The leader answers after the second copy, but a follower waited 10 s and the client 20 s. Each retry uploaded again, and competed with the first.

**Fix.** Both timeouts grow with the size, at 200 kB/s. An independent model-run test showed that the client then waited minutes for a node that had lost power, so it also probes the node meanwhile.

**Cost.** One thread per large submission.

**Tests.** `LargeSubmissionIsUploadedOnceThroughAnyNode`, `LargeUploadLeavesANodeThatFallsSilent`.
