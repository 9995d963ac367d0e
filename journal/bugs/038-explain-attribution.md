# `explain` attributed drops to the wrong failure, to none, or to the wrong transmitter

**Found by** independent model-run tests of the clients, the studies and the core.

**Symptom.** An outage of 30% of the satellites got 2 of its 7,276 drops. A handover's drops counted for a failure that had ended 15 s earlier.
Packets older than one epoch, and an outage after `duration_s` but in the last epoch, got no cause. Transmitters got more drops than they had
counted. Without packet records, the held time was 0 with no note.

**Cause.** The evidence had the resolution of an epoch: a packet was assumed to have been queued in the previous one, under one route. A site
without a link had a cause only if the site itself was in the table.

**Fix.**
- Each `link_down` and `link_loss` packet gets an interval for its enqueue time per link, from its creation and the link's longest queue. A failure
  must overlap that interval, or exclude the link in the epoch that removed it. Queues longer than an epoch are indexed once per run.
- Hops are evidence only between the same boundaries and route revisions, and not during an update delay. An inference that a counter refutes is discarded.
- The planner's link conditions tell whether tables exclude every link that a site could have had. A source without a link explains only drops at the source.
- A note counts the first hops that were queued at the end of a set-up and have no packet record.
- The last epoch has its nominal length, also in the warning that an outage has no effect.

**Result.** The outage gets 7,276 drops. On 150 random scenarios, 55 transmitters had more drops than their counter, and now none has.

**Cost.** Two more reads of the links in an epoch with such drops. More drops name only their node: on those scenarios, 18% of `queue_full` instead
of 14%, 16% of `link_loss` instead of 7%, and 45% of `link_setup` instead of 7%. For `link_down` it is 28% instead of 55%.

**Tests.** `test_explain_attribution.py`.
