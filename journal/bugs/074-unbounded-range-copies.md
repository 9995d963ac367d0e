# Time ranges started copies until healthy nodes seemed down

**Found by** an independent model-run test of the queue.

**Symptom.** On links of 4 Mbit/s, a run with three ranges had 806 threads in one node, 5 restarts, and 0.1 MB committed after 70 s.

**Cause.** A range waits for no commit, and `CommitAssembler` started a copy, with its own threads and connections, for each new segment.

**Fix.** A holder has at most three copies to its partner in progress, of at most 16 objects each. Only one may serve a later commit, so the next commit has
priority. A commit ends where it would wait for more than 16 traces of one holder. Otherwise each commit would cover the whole backlog, and take longer than the one before.
The same case now has 100 threads, no restart, and 14 MB committed.

The copies of a generation that ends are not cancelled, but the same bound applies to them.

**Cost.** On a slow network, a run has more commits. Its ranges still run ahead, and their output waits on their disks.

**Tests.** `BoundsCopiesAndKeepsCommittingOnASlowNetwork`.
