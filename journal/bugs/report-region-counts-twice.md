# A region of the report counted a flow twice

**Found by** an independent model-run test of the core.

**Symptom.** A region had 912 packets and 588 drops in a run with 618 and 294.

**Cause.** A flow was added once for each of its ends, even if both were in one region.

**Fix.** It is added once for each distinct region.

**Cost.** None.

**Test.** `test_region_counts_a_flow_between_its_own_sites_once`.
