# Ended runs of an earlier model version were never recomputed

**Found by** a model's reading of the replicator.

**Symptom.** After an upgrade, a finished run without a copy was reported as lost, even if no change of the model affected it.

**Cause.** The replicator required equal model versions, because [a failed attempt replaced the end state](013-recomputation-replaces-end-state.md).

**Fix.** The condition is gone. The machine refuses an affected scenario, and the committed digest checks every other.

**Cost.** One failed start for an affected run.

**Test.** `test_lost_output_of_an_earlier_model_version_is_recomputed`.
