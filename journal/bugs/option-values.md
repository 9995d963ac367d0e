# A list of only commas took the next argument, and `--json=false` printed JSON

**Found by** an independent model-run test of the connectors.

**Symptom.** `cluster init --hosts=, --port=7500` took `--port=7500` for a host. `check --json=false` printed JSON.

**Cause.** CLI11 splits `,` into no values, and then reads on. `check` counted the occurrences of its flag.

**Fix.** A value of only delimiters is refused as empty, for every list option. `check` binds the flag to a `bool`, as the other commands do.

**Cost.** None.

**Tests.** `test_option_values.py`.
