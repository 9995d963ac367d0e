# `verify` rejected intact runs and accepted a changed format version

**Found by** independent model-run tests of the studies and the core.

**Symptom.** On a running run, `verify` reported a missing object. It accepted a `summary.json` with a flipped `format_version`. With slow beams
and a queue of 10^12 bytes, it reported a queueing delay above the limit, and the engine could drop packets below `queue_bytes`.

**Cause.** It read the manifest twice, and a commit removes the superseded objects. It took the version from the file under test. The time of a
cell's full queue overflowed 64 bits in `verify`, and was clamped to 2^61 ns in the engine.

**Fix.** `verify` and `explain` read one snapshot, as `compare` does. An object may be missing only if the manifest no longer lists it. `stats/` is
skipped if it belongs to another commit, which for a finished run requires the writer's directory. The format version must be at least that of the
release that started the run. `verify` and the sequential simulator clamp the queue's time, and the engine fails with the limit's name when a
backlog reaches it, since no time or counter can hold such a value.

**Rejected.** Refusing such queues when the scenario is loaded: the only bound on a cell's rate is far below its usual value, so valid scenarios
with an "unlimited" queue would be refused.

**Cost.** A run in which one cell has 73 years of backlog now fails. No other result changes.

**Tests.** `test_verify_edge_cases.py`.
