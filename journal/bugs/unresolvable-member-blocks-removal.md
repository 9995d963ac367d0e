# `cluster remove` of a lost etcd member never ended if its host no longer resolved

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The successor's etcd exited at every start, so the command waited without end.

**Cause.** A joining etcd 3.4 resolves the host of every member, and the lost member left Raft only once its successor voted.

**Fix.** The joining node first removes a member that is being replaced and whose host it cannot resolve, provided that two other voters answer. If such a member must stay,
the node's status names its host. Removing every member that does not answer was rejected, since one slow probe would then reduce the voters.

**Cost.** One lookup per member at each join.

**Tests.** `test_lost_member_whose_host_does_not_resolve_is_replaced`.
