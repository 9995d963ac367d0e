# Python returned the statistics of an earlier stop

**Found by** an independent model-run test of the clients.

**Symptom.** After SIGINT, `--resume` and SIGKILL, `read_statistics` had 4 epochs and `read_table` 20.

**Cause.** The package read `stats/` without comparing it with the manifest.

**Fix.** If their times differ, it gets the file from the internal command `derive`, which reads the objects and changes nothing.

**Cost.** Each read also parses the manifest.

**Tests.** `test_python_stale_statistics.py`.
