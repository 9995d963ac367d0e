# Runs were resized without end on nodes with unequal memory

**Found by** a new property test of the queue, in 8 of 10,000 random queues.

**Symptom.** Runs shrank, grew and migrated every few seconds although none arrived or ended, and a waiting run could stay queued meanwhile.
Also, three processes on two machines were refused if the first node had memory for only one.

**Cause.** The estimate of a migration counts only cores. A run that was being resized could migrate again, and then took back the cores that another run waited for.
A run preempted others to regain cores, but not to keep them. `choose_nodes` never returned to a node that was too small for an earlier machine.

**Fix.** A migration needs a gain in the resulting allocation, a run that is old enough to restart, and no resizing in progress. A relocation leaves every kept layout of
its priority alone. A run preempts to keep its cores. `choose_nodes` tries the skipped nodes again for the machines with fewer processes.

Forbidding migrations during a resizing was not enough: the neighbor shrank for a run that was too young to move, which cancelled the migration.
With all changes, 30,000 random queues settle, both with immediate checkpoints and with one every 2 s.

**Cost.** Runs migrate one after another.

**Tests.** `SuspensionsCeaseIfMemoryLimitsTheCores`, `SuspensionsCeaseOnNodesWithUnequalMemory`, `EveryRunEndsOnNodesWithUnequalMemory`, `NodeWithLessMemoryTakesTheMachineWithFewerProcesses`.
