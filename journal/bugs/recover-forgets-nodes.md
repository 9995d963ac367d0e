# `cluster recover` dropped running nodes that the survivor did not know

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two nodes had joined while the survivor was cut off. After the recovery they were missing, and so was the run whose markers they held.

**Cause.** A node registered once per process, and the restored etcd lacked its record.

**Fix.** A node checks its record whenever the leader changes, as it does at each restore. The new leader [reads their markers](unknown-run-after-recovery.md) even before that.

**Cost.** Two reads of etcd per node and change of the leader.

**Tests.** `RunningNodeRegistersAgainAfterARestore`.
