# Settings without an effect gave no warning, and two forms of `--set` were refused

**Found by** an independent model-run test of input files.

**Symptom.** `--set handover.hysteresis.margin_deg=30` without that scheme was silently ignored, like several other keys.
`rate_by_elevation=none` and a string option such as `policy=2027` were refused.

**Cause.** Warnings existed only where one table decides both keys. The list did not test for `none`, and an option got its type from its spelling.

**Fix.** A last pass over the scenario warns about options of schemes that are not selected, laser keys without lasers, a laser rate that every shell
replaces, `during_setup` without a set-up time, routing keys that a built-in distributed scheme ignores, and tables that start after the run.
A sweep prints such a warning only if it holds for every variant. An option that is declared as a string or a file takes the text of its
override. The bundle stores that in quotes, so reading a stored run still loads no plugin.

**Cost.** None. A plugin's distributed scheme gets no warning about routing keys, since that would need an instance of it.

**Tests.** The last four of `test_overrides.py`.

**Plugins.** The routing keys were checked only for built-in schemes, with default options. The selected scheme is now constructed with its stated options,
also from a plugin, unless a stored run is only read. `test_routing_keys_without_effect_are_reported` covers it.
