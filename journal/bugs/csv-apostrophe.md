# The names `=x` and `'=x` had the same CSV field

**Found by** an independent model-run test of the connectors.

**Symptom.** Python returned `=x` for a traffic table named `'=x`.

**Cause.** The apostrophe that disables a formula was not itself escaped.

**Fix.** The writer also adds one if only apostrophes precede the formula character, and the reader removes one. For `stats/` before
version 4, Python takes the names from `summary.json`, and `verify` ignores repeated apostrophes.

**Cost.** A stored run with both `=x` and `'=x` stays ambiguous in its CSV files.

**Tests.** `test_csv_labels.py`, `test_stored_run_variations.py`.
