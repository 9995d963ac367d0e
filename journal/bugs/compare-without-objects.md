# `compare` failed on an earlier run without `objects/`

**Found by** a review of the code, and then reproduced.

**Symptom.** A run of 0.3.0 with a warm-up, whose objects were removed, gave a file system error. Release 0.3.0 compared it.

**Cause.** The new goodput of such a run is derived from its objects.

**Fix.** Without objects, the stored summary of version 2 or 3 gives every metric but goodput, and a warning says so. The stored goodput has
another definition, and can be wrong.

**Cost.** None.

**Tests.** `test_stored_run_variations.py`.
