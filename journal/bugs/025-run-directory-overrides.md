# A run directory ignored or refused a file that `--set` named

**Found by** an independent model-run test of the clients.

**Symptom.** `run first --set terminals.file=/data/ships.csv` silently used the old copy in `first/input/`, and failed if there was none. Plugins
and file options did the same. A run whose stored overrides set `terminals.file` also refused `--set terminals.count`.

**Cause.** New overrides were appended to the stored ones, and could no longer be told from them.

**Fix.** Each value knows the position of its override. A path of a new override is read from the file system, with the current CSV rules.
The scenario's original directory is not stored, so it is relative to the working directory. If no such file exists, a stored copy is used with a
warning, which keeps repeated commands working. A bundle has one content per path, so a changed file that a stored key also names is refused.
Of two exclusive keys the later override wins, unless both are new.

**Cost.** None.

**Tests.** The first five of `test_overrides.py`.
