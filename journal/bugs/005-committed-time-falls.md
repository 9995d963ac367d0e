# Committed time fell after a short cut of the leader

**Found by** an independent model-run test of client histories.

**Symptom.** One `status` showed 266.0 s and the next 262.5 s.

**Cause.** A commit had reached etcd but not its markers. A follower completed the markers and reported the new time. The leader, which still
took the other nodes to be down, reported the old one.

**Fix.** The two cases now exclude each other. A follower needs markers on two nodes other than the leader, and the leader skips an unfinished commit only if
etcd lists no such two nodes. Otherwise the request fails. A new leader also stores missing markers before it reports an inherited time,
as any leader does for a failure. The response to `cancel` no longer has a time.

At first the follower of a two-node cluster reported nothing, which `test_status_and_fetch_answer_after_second_node_is_lost_during_commit` detected.
It now reports the previous commit while neither node has a marker of the new one.

The new random schedules also showed a call that began while its node was down and waited for the whole transfer timeout.
Such calls now end when the node returns.

**Cost.** With three or more nodes, `status` fails while a commit cannot get its markers. A cancellation still needs only etcd.

**Tests.** `LeaderDoesNotUndercutTheTimeThatAFollowerReported`, `NewLeaderReportsNoTimeWithoutItsMarkers`, `PromisesHoldOnEveryNodeOfSmallClusters`.
