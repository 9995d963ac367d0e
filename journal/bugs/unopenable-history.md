# A `history.db` that could not be opened ended its node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The node exited at every start if the file had no permission, was a directory, or could not be read. So it did if the path of `--data` had about 650 characters.

**Cause.** Only corrupt content led to the quarantine. And SQLite limits the path of its journal to 512 bytes.

**Fix of the path.** `node` and `cluster up` refuse a path of more than 493 bytes before they write. That limit always applied.

**Open: the fix of the file was undone.** It was quarantined like a corrupt one. An independent model-run test of that fix gave the other of two nodes an old disk. The history then counted
as complete without its only current copy, and a reused key replaced a finished run. A node that exits loses nothing.

**Tests.** `test_data_path_works_up_to_its_limit_and_is_refused_beyond`. `test_node_starts_with_a_history_that_cannot_be_opened` is expected to fail.
