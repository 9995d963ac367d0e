# One node's error in a recomputation made a finished run lost for good

**Found by** an independent model-run test of the operator's tools, in the fix of failed recomputations.

**Symptom.** A recomputation could not load its plugin from a disk that was mounted with `noexec`. No later repair brought the run back.

**Cause.** Every exception of a machine process counted as a property of the run, and was stored as the reason never to try again.

**Fix.** A run whose inputs a machine refuses is tried on up to four nodes. Only the refusal of an earlier model version's run is stored; any other
failed recomputation is repeated after a change of the nodes.

**Cost.** Such a refusal takes 2 s longer to fail a run. A nondeterministic run is recomputed in vain after each change of the nodes.

**Tests.** `ErrorOfTheNodesIsNotPermanent`, `EachLocalFaultTest`.
