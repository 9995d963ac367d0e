# A foreign directory of an earlier release was accepted if its node ran no etcd

**Found by** a model's review of [the cluster id](009-foreign-data-directory.md).

**Symptom.** In an upgraded cluster, a node started on another cluster's directory of release 0.3.0, and joined with that cluster's runs.

**Cause.** Only an etcd member's certificate named the cluster in such a directory.

**Fix.** Before it changes the directory or serves a request, the node asks the others for the runs in its markers and in the first mebibyte of its history.
One run with the same id, inputs, submission time and index confirms it. If every node has answered without one, it exits. The id alone would not do, since a key gives
the same id in every cluster.

The first version refused a node's own directory if the only other marker had been on a replaced disk, as an independent model-run test found. A refusal now
waits until a leader has checked all runs, which stores their markers again.
Under the name of an etcd member, that wait had no end, since the others waited for this node. It now exits if all of them have answered for 30 s without a leader.

**Cost.** At its first start after the upgrade, such a node waits for another one. If all others have lost their disks, the operator must delete `node.json`, as the error says.

**Tests.** `test_node_without_etcd_and_cluster_id_is_recognized_by_its_runs`, `test_node_without_cluster_id_is_recognized_by_a_run_that_only_etcd_knows`,
`test_node_without_cluster_id_is_refused_if_the_others_elect_no_leader`.
