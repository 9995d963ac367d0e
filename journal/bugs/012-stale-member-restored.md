# A majority of empty members restored an outdated etcd

**Found by** independent model-run tests of recovery, storage and clients' histories.

**Symptom.** One member missed a run, and the other two returned with empty or corrupt disks. The cluster restored itself from the first and
answered that the run did not exist, or reported an earlier time.

**Cause.** Empty members counted toward the majority that a restore needs.

**Fix.** A restore needs a majority of members that have readable data of the newest lineage that served a leader. Otherwise commands fail, name
the members, and name `cluster recover`. There is one exception, in which [the markers](012-markers-lost-with-etcd.md) replace the lost writes:
all nodes are up, at least three are no members, and each of those had a [restore lease](restore-loses-confirmed-writes.md) when an empty member restarted.

**Attempts that failed.** The exception first needed only three nodes that had not restarted. A leader that was cut off from them could have
committed for any time without their knowledge.

**Limit.** [Two old disks](two-old-disks.md) are not always detected.

**Cost.** After two lost disks, the cluster normally waits for the operator.

**Tests.** `TwoEmptyDisksNeedAForcedRecovery`, `RestoreConditionsTest`.
