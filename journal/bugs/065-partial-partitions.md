# A partial or one-way partition failed a run, or restarted it without end

**Found by** independent model-run tests of client histories, of the queue and of recovery.

**Symptom.** A link that was cut in one direction, or blocked run ports, failed a run after five "crashes". A node that could not download a
checkpoint got the run again and again.

**Cause.** Links were probed in one direction and on one port, and a failed start left no trace.

**Fix.** The probe goes both ways. A failed start makes [runs avoid the node](060-local-faults.md). A lost connection that no probe explains
does not count as a crash: the run changes its nodes, and from the fourth loss on halves its machines.

A first version counted crashes again after twelve losses. That failed a run whose output did not fit one node's disk. Such a run now stays `halted`, and tries once a minute.

**Cost.** A run that shrank in this way keeps its machine count until it ends or the leader changes.

**Tests.** `RunLeavesALinkThatIsCutInEitherDirection`, `RunShrinksToOneMachineIfNoMachinesCanConnect`, `RunThatNeedsTwoMachinesHaltsUntilTheyCanConnect`, `EachLocalFaultTest`.
