# Commits stalled without a fault on a saturated network

**Found by** an independent model-run test of client histories.

**Symptom.** On three nodes with links of 20 Mbit/s, each with a run of 77 MB of output, commits were up to 36 s apart, and each node sent 2.2 times its output. No run halted or restarted.
Two nodes sent 1.02 times their output, and still had a gap of 25 s. Without the limit, the gap was 3 s.

**Cause.** A commit took the whole backlog, so the gap was the backlog over the bandwidth. A copy below 20 MB/s was also sent to a third node, although the source's own link was the limit.
The repair of copies made the same mistake.

**Fix.** A late copy now only starts a bandwidth probe: an unused target downloads padding from the source, for an eighth of the elapsed time and at most 250 ms. It gets the copy
if it would need less than a quarter of the elapsed time. A commit takes as many segments as the last one's rate copies in 2 s. But it takes four bytes of traces
per byte of its checkpoints and statistics, since each commit copies those.

Three nodes now sent 1.24 and 1.27 times their output, with gaps of up to 13 and 18 s. Two of them share their partner's link, and a commit had up to 15 MB. Without any hedge
or probe they sent 1.16 times. Two nodes had a gap of 8 s. A segment is never divided, so its transfer remains the least gap.

**Rejected.** Hedging only a copy that makes no progress would let a partner's slow link delay the runs of a healthy node. With half of the elapsed time as the threshold, the nodes
that share a partner still hedged, and the traffic was 1.41 times the output.

**Cost.** The probes add about 5% to the traffic of a saturated link. A hedge starts one probe later. The RPC protocol has two more methods.

**Tests.** `slow_link_test.cpp`, `bandwidth_probe_test.cpp`, `test_cluster_slow_network.py`.
