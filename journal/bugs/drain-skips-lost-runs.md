# A drain did not copy the files of a run without a record or a manifest

**Found by** a model's reading of the code.

**Symptom.** `cluster drain` returned with one other copy of the traces of a run whose record, or whose manifest, was lost. Removing both holders would have lost them,
although the run returns with a disk that has its record or manifest.

**Cause.** The replicator knew only the objects that the record and the manifest list.

**Fix.** For a lost run without a manifest, it keeps two copies of every file that a node lists, apart from partial and quarantined ones. Their checksums are unknown, so
one holder computes that of its copy and is the only source. The scrub skips them, since it could quarantine the intact copy.

**Cost.** Nodes have one new request. Such a copy reads its source twice.

**Tests.** `test_drain_copies_the_files_of_a_lost_run`.
