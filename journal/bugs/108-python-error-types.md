# The Python package raised undocumented exception types

**Found by** an independent model-run test of the connectors.

**Symptom.** An oversized setting, a missing result file and a ragged action raised `OSError` or a plain `ValueError`. A NumPy
array was refused as a list setting. An `os.DirEntry` as `output` wrote the run to a directory named after its `repr`. With the
cluster down, `wait(timeout_s=2)` raised `OrbitWarpError` after 30 s.

**Cause.** Only the exit status of the program was translated. Arguments were formatted with `str`, and `wait` tested its
deadline only between status requests.

**Fix.** Starting the program, reading a result file and converting an action translate their errors. Paths go through
`os.fspath`, and arrays are lists. The status request of `wait` has a timeout.

**Cost.** A missing result file raises `InputError`, no longer `FileNotFoundError`.

**Tests.** `test_python_errors.py`.
