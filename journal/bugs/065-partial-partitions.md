# A partial or one-way partition failed a run, or restarted it without end

**Found by** independent model-run tests of client histories, of the queue and of recovery.

**Symptom.** A link that was cut in one direction, or blocked run ports, failed a run after five "crashes". A node that could not download a
checkpoint got the run again and again.

**Cause.** Links were probed in one direction and on one port, and a failed start left no trace.

**Fix.** The probe goes both ways. A failed start makes [runs avoid the node](060-local-faults.md). A lost connection that no probe explains
does not count as a crash at first: the run changes its nodes, and from the fourth loss on halves its machines.

**Still open.** With blocked run ports, a very long run on two machines failed after 17 generations without shrinking. Its disk estimate probably did not
fit one node. Such a run should halt instead of counting crashes.

**Cost.** A run that shrank in this way keeps its machine count until it ends or the leader changes.

**Tests.** `RunLeavesALinkThatIsCutInEitherDirection`, `RunShrinksToOneMachineIfNoMachinesCanConnect`, `EachLocalFaultTest`.
