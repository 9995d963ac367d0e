# `fetch` did not repair a corrupt manifest

**Found by** an independent model-run test of the clients.

**Symptom.** A repeated `fetch` failed if `manifest.json` was corrupt, and refused the directory if it was missing.

**Cause.** Only the manifest identified the directory's run.

**Fix.** A trace with one of the fetched run's names identifies it too. Equal inputs are not enough: they would let `fetch` replace another run.

**Cost.** None. A directory without any trace is still refused, but it has nothing to download again.

**Tests.** `test_fetch_repairs_its_directory`, `test_fetch_keeps_another_run_with_equal_inputs`.
