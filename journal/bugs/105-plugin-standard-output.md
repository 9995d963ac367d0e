# A plugin's standard output corrupted the results of commands

**Found by** an independent model-run test of the connectors.

**Symptom.** With a `printf` in a scheme's constructor, `submit` printed that text before the run id, and `Environment` raised `JSONDecodeError`.

**Cause.** The client constructs the schemes in the process that prints the result, and both used `stdout`.

**Fix.** A command that can load a plugin first calls `reserve_standard_output`. Its results then go to a duplicate of descriptor 1 through
`print_result`, while `stdout` and descriptor 1 lead to standard error, also in the workers.

**Cost.** A script that collected a plugin's prints from standard output must read standard error.

**Tests.** `test_plugin_output.py`.
