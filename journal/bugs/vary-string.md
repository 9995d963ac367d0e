# `vary` took a string as a list of characters

**Found by** a review of the Python package.

**Symptom.** `vary={"name": "abc"}` ran the variants `a`, `b` and `c`.

**Cause.** A string is iterable, and so are the keys of a mapping.

**Fix.** `sweep` raises `InputError` for a string, a mapping or a scalar.

**Cost.** None.

**Tests.** `test_vary_refuses_a_single_value`.
