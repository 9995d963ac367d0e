# A recomputation changed the goodput of an earlier release's run

**Found by** an independent model-run test of upgrades.

**Symptom.** A run of 0.2.0 with `stop_s` and a sampled trace had 6.7% less goodput after its output was recomputed. Reading the code gave a second case:
a TCP run of 0.3.0 whose last delivery was a duplicate gained 67%.

**Cause.** With a sampled trace, the goodput depends on the last known delivery. Recomputed statistics know it exactly, and those of versions 1 and 2 not at all.
Version 3 stored the last delivery of any TCP segment, and version 4 that of the last new payload.

**Fix.** Versions 1 and 2 use only the trace. When it executes a run of version 3, the engine records every delivery from a TCP source.

**Cost.** A resumed run of version 1 or 2 no longer gains accuracy from its later epochs.

**Tests.** `test_recomputed_goodput.py`.
