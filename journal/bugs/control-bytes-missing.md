# A link that control packets saturated looked idle

**Found by** a model-run review of results that mislead.

**Symptom.** `link_state` on slow lasers dropped packets as `queue_full` at a utilization near 0.

**Cause.** Control packets occupied the transmitter, but were left out of its bytes and its longest wait.

**Fix.** They count in both. A link's drops still count only the packets of flows, which `explain` matches against the saved packets.

**Cost.** Control packets have no hop records. So between routers, `verify` now checks that each link has at least the bytes of its hops, and that the surplus is at most the
bytes of all control packets. Storing them apart would have changed the plugins' `LinkCounters`.

**Test.** `test_links_count_control_packets`.
