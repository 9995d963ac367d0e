# A `history.db` that could not be opened ended its node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The node exited at every start if the file had no permission, was a directory, or could not be read. So it did if the path of `--data` had about 650 characters.

**Cause.** Only corrupt content led to the quarantine. And SQLite limits the path of its journal to 512 bytes.

**Fix.** Such a file is quarantined like a corrupt one. It stays there until it can be read, and does not delay the salvage of other files. If it may be the last copy, the history stays unavailable until then:
treating it as empty was rejected, since wrong permissions on all nodes would deny every run. `node` and `cluster up` refuse a path of more than 493 bytes before they write.

**Cost.** None. The limit of the path is the one that always applied.

**Tests.** `FileThatCannotBeOpenedIsQuarantined`, `FileWithAReadErrorIsQuarantined`, `test_nodes_start_with_a_history_that_cannot_be_opened`,
`test_history_survives_corruption_of_one_and_then_of_all_copies`, `test_data_path_works_up_to_its_limit_and_is_refused_beyond`.
