# Commits stall without a fault on a saturated network

**Found by** an independent model-run test of client histories. It is open.

**Symptom.** On three nodes with links of 20 Mbit/s, each with a run of 77 MB of output, commits were up to 36 s apart, and each node sent 2.2 times its output. No run halted or restarted.
Two nodes sent 1.02 times their output, and still had a gap of 25 s. Without the limit, the gap was 3 s.

**Cause.** From the code: a commit takes the whole backlog, so the gap is the backlog over the bandwidth. A copy below 20 MB/s is also sent to a third node, although the source's own link is the limit.

**Fix.** None was tried. It costs time, and neither output nor a right answer.
