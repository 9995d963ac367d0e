# A disk error on the first node failed every command

**Found by** an independent model-run test of clients' histories.

**Symptom.** The data directory of the first node became inaccessible while its daemon ran. All commands failed at once, without naming the node.

**Cause.** The client probes a node before each request, and tried the next node only if the probe was not answered.

**Fix.** It also does so after an error in the answer, such as a disk error, another name or another version. It fails at once, with the node's name,
only if every node has answered that way.

**Cost.** If some nodes are down and all others refuse, the command fails after 30 s instead of at once.

**Tests.** `NodeThatRefusesTheProbeIsSkipped`.
