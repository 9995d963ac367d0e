# Only two handover schemes started in steady state

**Found by** independent model-run tests of the connectors and of the model.

**Symptom.** A plugin that was a copy of `longest_visibility` made 0.3 handovers where the original made 106.7. Under a terminal limit,
`hysteresis` with a margin of 0 differed from `highest_elevation`.

**Cause.** `has_history` selected the schemes that run before time 0 by their names.

**Fix.** Every scheme runs through the history, and epoch 0 continues from its satellites and declared state. The history is skipped only if it
cannot matter: there is no limit and no declared state, and the choices of epoch 0 have not read a previous satellite. `longest_visibility` makes the
earlier choices for a policy, and for a scheme that fails before time 0. Epoch 0 has no handovers, so `make_before_break` keeps no old link in it.
Two other uses of names are now properties of the scheme: whether a topology needs `planes`, and whether a routing scheme has revised routes.

**Failed attempt.** Replacing the scheme's instance after the first choice of epoch 0 left a dangling pointer to the old one.

**Cost.** Results change for handover plugins, `cell_capacity`, policies, scenarios with a terminal limit, and `hysteresis` with
`make_before_break`. Their first epoch also takes the time of the history. A plugin now sees negative times unless it opts out.

**Tests.** `SteadyStartTest`, `test_copy_of_each_built_in_scheme_gives_its_digest`, `test_stored_version_3.py`.
