# pandas 3 and setuptools 84 changed results or warned

**Found by** an independent model-run test with newer packages.

**Symptom.** With pandas 3, `outcome` had another type in an empty table, and `handover_study.py` printed no median. setuptools
84 announced the end of `license = { text = ... }`.

**Cause.** pandas 3 infers its string type only from a nonempty array, and `describe` no longer adds the median to given
percentiles.

**Fix.** The type of `outcome` and the median are explicit. The license is in `setup.cfg`, since setuptools 66 does not accept
the new form in `pyproject.toml`.

**Cost.** None.

**Tests.** `test_filters_and_chunks` and `test_changes_by_flow_include_the_median`, which show the bugs only with pandas 3. The
metadata was built by hand with setuptools 66 and 84.
