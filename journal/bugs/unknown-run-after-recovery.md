# A run was unknown after `cluster recover` until its nodes registered again

**Found by** a model's review of [an earlier fix](recover-forgets-nodes.md).

**Symptom.** `status` answered that a run did not exist, although a node with its marker was up.

**Cause.** The leader knew the nodes from the restored etcd, and from the cluster file as it was when its process started. Both lacked that node.

**Fix.** `cluster recover` sends the nodes of the operator's cluster file to the members. Every restore writes the addresses of the nodes that answered into etcd,
and each leader reads their markers before its first answer.

**Cost.** One more read of etcd per leader.

**Tests.** `test_first_answer_after_a_recovery_has_the_runs_of_nodes_that_etcd_does_not_know`, `SurveyedNodesTest`, `ForcedRecoveryRecordsTheNodesOfTheOperatorsFileThatAreUp`.
