# `cluster drain` waited for a gap in a sweep

**Found by** an independent model-run test of the operator's tools.

**Symptom.** While short runs kept the other nodes busy, the drain of an empty node took from 9 s to over a minute.

**Cause.** The drain needed one poll at which no run in the cluster had an unchecked submission, generation or first commit.

**Fix.** It ignores the pending checks of runs that were submitted, or seen unstarted, after the last change of the nodes. All their copies go to active nodes.
A defect that a check finds in them still counts.

**Cost.** None.

**Tests.** `DrainDoesNotWaitForRunsThatStartOnOtherNodes`.
