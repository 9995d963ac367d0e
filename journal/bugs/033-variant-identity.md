# `compare` merged different scenarios, and split equal ones

**Found by** an independent model-run test of the clients, and a review of the code.

**Symptom.** Runs with `[[traffic]]` tables in another order were one variant, as were a default and a stated queue with
beams, and the policies of `ppo/eval` and `dqn/eval`. `./sites.csv` against `sites.csv`, or a stated default of a scheme
option, gave two. A `--vary` of a table discarded an earlier `--vary` of its key.

**Cause.** The settings had no table index, recorded the default queue for the nominal rate only, held paths as typed,
and had only the stated options. A policy's default name was the last part of its output path.

**Fix.** `variant_settings.cpp` derives the identity of a variant: it adds the order of the tables and the defaults of
built-in options, marks a queue that follows the cell's rate, and ignores a file's directory. A warning names a table
whose index differs. A policy's default name is its whole path, which `compare` shortens. `sweep` refuses the harmful
order of `--vary`. Erasing options that equal their default was rejected, since a varied default would be labelled
`(unset)`.

A reader must not execute a stored plugin, so a new run records its plugins' defaults in `input/arguments.toml`. Runs of 0.3.0 have none, and their
libraries cannot be loaded. A later test found that two action files under one stored policy name were one variant. The files now count if two runs differ in nothing else.

**Cost.** Episodes in `seed1/ppo` and `seed2/ppo` need `name=` to be one variant.

**Tests.** `test_variants.py`, `test_plugin_settings.py`.
