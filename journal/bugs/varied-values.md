# `--vary` kept TOML escapes, and accepted two keys for one value

**Found by** an independent model-run test of the connectors, and a review of the code.

**Symptom.** `sweep.json` and `list_runs` had `a\"b` for `a"b`. With `--vary traffic.0.rate_pps` and `--vary traffic.download.rate_pps`, runs were
listed under values that they did not have.

**Cause.** Only the outer quotes were removed. Keys were compared as text, although a table has a name and an index.

**Fix.** The value is parsed as `--set` parses it. The loader lists the overrides that a later one replaces, and a sweep refuses such a `--vary`.
Run names are unchanged, so stored sweeps continue; repeating the command rewrites their `sweep.json`.

A later `--vary` could also replace the only key in which two tables differ, so that equal runs were executed twice. Refusing equal variants was tried
and undone: an independent model-run test showed a grid of 0.3.0 with one duplicate cell, from which no value can be removed. The comparison leaves a duplicate out and says so.

**Cost.** None.

**Tests.** `test_option_values.py`.
