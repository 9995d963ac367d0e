# Disk and memory estimates were far too low

**Found by** independent model-run tests of the queue and of the core. The growth of the flow statistics was a known fault.

**Symptom.** With saturated queues of 30 MB, a node held 41 times the disk estimate. With a million terrestrial links, a run took 19 times its memory estimate.

**Cause.** The estimates had no term for checkpoints or for terrestrial links. The fluid model gave no queue at all to a TCP flow that has its bottleneck for itself.
A worker kept one row per active flow for each pass over the packet ends, until the epoch ended.

**Fix.** The disk estimate includes up to six checkpoints of queued packets and agent state. The scheduler reserves them twice until the run ends, and one per segment of a time range.
The memory estimate counts terrestrial links and the rows of TCP headers. A loss-based flow fills its queue up to its window. `StatisticsEncoder` sums the rows of each flow
once it has four per flow, and at least 65,536.

**Cost.** Run record 4 has `demand.checkpoint_bytes`. Runs with deep queues wait for more space. The estimates remain fits, which now err on the high side for bulk TCP:
[the measurements](../run-estimates.md#checkpoints-terrestrial-links-and-tcp-backlogs).

**Tests.** `test_size_estimates.py`, `RepeatedFlowsDoNotGrowTheObject`, `TimeRangesNeedDiskSpaceForTheirOverlapAndCheckpoints`.

**A test of the fix.** An independent model-run test showed that a run's stored checkpoints counted twice, so that it could not replay on a nearly full disk. They are now subtracted:
`OwnCheckpointsDoNotKeepARunFromReplaying`.

The same test showed that packets in propagation were not counted: with an access delay of 250 ms, the peak was 37 times the disk estimate. The memory estimate had
the same omission, and the checkpoint's lacked the state of TCP flows. The fluid model now sums rate times delay over all hops, with the replies.
`test_disk_estimate_covers_packets_in_propagation` and `test_memory_estimate_covers_packets_in_propagation` show it.

A later independent model-run test found memory at 5 to 40 times the estimate with many epochs, many traffic tables, or `rtt` and `series` rows. Each now has a term, as have the buffered
ends of packets without a row, and `rtt` rows on disk: `test_estimate_covers_what_a_run_without_packet_rows_keeps`.
