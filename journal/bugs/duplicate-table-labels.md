# Different runs of 0.2.0 were one variant

**Found by** a review of the code, and then reproduced.

**Symptom.** Release 0.2.0 accepted a shell named `1` beside an unnamed shell with the index 1. `compare` merged such runs although they differed
in the first shell.

**Cause.** Both tables wrote their settings under the same keys.

**Fix.** The later table of a stored run gets the key `LABEL#INDEX`.

**Cost.** None.

**Tests.** `test_stored_run_variations.py`.
