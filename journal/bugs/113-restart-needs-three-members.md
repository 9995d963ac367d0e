# Two of three nodes do not restart a cluster by themselves

**Found by** a model's comparison of the manual's promises with each other.

**Symptom.** After a power loss of three nodes, two of them wait for the third.

**Not fixed, because no fix is safe.** Let A and B acknowledge a commit that C misses, so that only they have its record and its markers. All
lose power, and B and C start. Either B has its current disk, or it has one from before the commit, which the cluster promises to tolerate. In the
second case, the disks of B and C are exactly those of a cluster in which the commit never happened. So any rule that lets two intact nodes
restart also lets the committed time fall, and then makes A discard the commit. The two could tell the cases apart only if each commit were
on all three nodes, and then no node could fail.

**Change.** The error now names `cluster recover`, with which the operator, who knows whether a disk is old, restarts the two. If none is, they
have every acknowledged write. The manual says so.
The same holds if one member restarts while another is down. The error then names only the member that is down, and the running one gives the advice too,
as `SurvivorOfTwoDestroyedNodesRecoversOnCommand` checks.

**Tests.** `StaleMajorityWaitsForTheNewestMember` builds that state, and `ForcedRecoverySupersedesAnAbsentMember` shows the loss.
`test_two_of_three_nodes_restart_by_themselves` is expected to fail.
