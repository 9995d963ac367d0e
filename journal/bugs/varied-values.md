# `--vary` kept TOML escapes, and accepted two keys for one value

**Found by** an independent model-run test of the connectors, and a review of the code.

**Symptom.** `sweep.json` and `list_runs` had `a\"b` for `a"b`. With `--vary traffic.0.rate_pps` and `--vary traffic.download.rate_pps`, runs were
listed under values that they did not have.

**Cause.** Only the outer quotes were removed. Keys were compared as text, although a table has a name and an index.

**Fix.** The value is parsed as `--set` parses it. The loader lists the overrides that a later one replaces, and a sweep refuses such a `--vary`.
Run names are unchanged, so stored sweeps continue; repeating the command rewrites their `sweep.json`.

A later `--vary` could also replace the only key in which two tables differ, so that equal runs were executed twice. A sweep now compares the effective
settings of its variants. It exempts those that a stored sweep already has, and those with a key that has no effect.

**Cost.** A new sweep with two equal variants is refused.

**Tests.** `test_option_values.py`.
