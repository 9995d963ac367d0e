# Goodput exceeded the link rate, and one delayed flow decided it

**Found by** an independent model-run test of the network model.

**Symptom.** 16 Mbit/s over a link of 10 if flows started at different times, 10.58 if their delays differed, and 1.13 times the link
rate for TCP after a warm-up. One delayed flow of 200 lowered its table by 64%. `active_ns` could exceed the run.

**Cause.** The bytes of all flows were divided by the longest interval of one flow. Segments that crossed the link in the warm-up and waited
behind a gap counted when the gap closed.

**Fix.** Each table stores its goodput after `stop_s` in logarithmic time buckets. The result is the greatest rate over the intervals from the
start that end at `stop_s` or later and hold half of the bytes. That maximum moves by about the share of the bytes that are delayed, and rises whenever
bytes arrive earlier. The receiver reports what enters and leaves its reassembly buffer, so the buffer's content at the end of the warm-up is unmeasured,
and `Environment` counts a segment in the step in which it arrives.

End-to-end data cannot show where a packet was delayed: a flow with 300 ms before a link and one with 300 ms after it use the link for 300 ms longer than
their arrivals suggest. The same holds for the packets in flight at the end of the warm-up. So a second rate is computed that takes off no delay, and that no common link
can be below. If a link rate of the scenario lies between the two, it is the result.

**Options that were rejected**, by reasoning:

| option | why not |
|---|---|
| end at the last delivery | one late flow decides |
| end when 99% of the bytes have arrived | three late flows of 200 decide, and a long tail moves the quantile |
| take off no delay | a flow of 1 s over a geostationary satellite loses 19% without any queue |
| the maximum for a single flow too | tried: it ignores a stall at the end, so a transfer no longer had its size over its time |

**Limits.** The bound uses nominal rates, not those of `rate_by_elevation` or of a cell. A step of `Environment` has no such bound: its value is what arrived in
the epoch, which can exceed the link by the change of the bytes in flight.

**A regression**, found by an independent model-run test of this fix: a burst of 118 Mbit/s was reported as 100, the default rate of lasers that did not exist.
A first repair required that some transmitter was busy for long enough, which any other traffic satisfied. `common_link.cpp` now looks for the link itself: by its counters it
sent the bytes, and every flow has a path through it, over links that sent bytes, within the flow's delay. It reads the links again only if a rate lies between the two bounds.

**A second regression.** A link still passed if other traffic filled it and a whole path through it was no longer than the flow's delay, as under `min_hop` or behind a long queue:
a burst of 12 Mbit/s got 10.5. Link counters do not say whose bytes they count. Workers now count each table's bytes at each link, and the search uses only those of its tables. That is needed only
if there are several tables, and only for one with a warm-up or an early stop. The counts are trace blocks, because the statistics are merged at every commit, and the search is rare.

An independent model-run test of that fix found two effects of a route that changes in the warm-up. The lower rate included the warm-up's bytes, so a flow got 11.5 Mbit/s over a link of 10: it now has only measured bytes.
And the last epoch of the warm-up qualified a link that had failed in it: a count is now limited to what the link can have sent since the earliest creation of a measured packet.

**Open.** The count includes packets of the table that were lost behind the link. So a link that sent as many bytes of a table as arrived is taken for common,
if every flow had a path through it, even if they were not the same bytes. Telling those apart needs each packet's path at its delivery, for which an event has no room.
`test_goodput_can_exceed_a_link_that_only_some_flows_of_the_table_cross` is expected to fail.

These definitions were rejected:

| definition | outcome |
|---|---|
| any function of the packets' creation and delivery times | Two bursts of 6 Mbit/s for 0.1 s, with 300 ms before and after a common link of 10, never meet there. Their times are those of two disjoint paths, where 12 is right. So the bound needs the paths, or must lower both results |
| take off no delay, which needs no search for a link | The test's lossless burst of 12 Mbit/s would get 9.2 instead of today's wrong 10.5, as would every such burst |
| count only a sample of the packets | Not exact, and the search would stay too |

**Cost.** Statistics objects and `stats/` have version 4. A flow's statistics grow from 144 to 160 bytes. A delivery after `stop_s` and a segment behind a gap
each cost a map lookup. Earlier runs get the new value from their traces.
Counting by table took 45 s of `reference.toml` with a warm-up from 8.4 CPU seconds to 12.2, and its output from 105 to 107 MB, as medians of three runs of one process on a busy machine.
With `robin_map`, which cannot prefetch, it took 30. Without a warm-up only the flash crowd is counted: with it active from the start, 9.3 became 9.6, which is within the noise.

**Tests.** `test_goodput_properties.py`. Two tests of `test_statistics.py` stated the old definition, and now compute the new one exactly from the sequence numbers of the packet capture.

An independent model-run test showed that the paths' delays omitted `access_delay_ms`, so a detour over a slower link seemed to fit. They now include it:
`test_access_delay_leaves_no_time_for_a_detour_over_a_slower_link`.
