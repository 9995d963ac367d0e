# The timestamps of a ping flow's capture decreased

**Found by** an independent model-run test of the studies.

**Symptom.** 18 decreasing timestamps in 6 ping flows of 150 s.

**Cause.** Each direction was read in the order of its ids. An echo has its request's id plus 1, and a route change can reorder requests.

**Fix.** Replies pass through a priority queue. No echo precedes a request with a lower id, so the queue holds only those of the requests in flight.

**Cost.** None.

**Tests.** `test_packet_capture_order.py`.
