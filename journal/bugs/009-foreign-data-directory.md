# A node accepted the data directory of another cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One node ran for 15 s on another cluster's directory. Its history spread to all nodes, listed foreign runs, and deleted a run with
the same key.

**Cause.** `node.json` held only the node's name.

**Fix.** The name in the cluster's certificate is the cluster id, which `replace-credentials` keeps. `node.json` records it, and a node checks it
before it opens or migrates anything. A directory of an earlier release has no id. It is refused if the certificate of its etcd member has
another issuer, or if the id shows that the cluster was created after ids were introduced.

A node that is no etcd member stored nothing that names its cluster, and needed [a further fix](foreign-directory-without-etcd.md).

**Cost.** Node data version 3. Data is refused with credentials that `cluster init` created anew, and the error says how to accept them.

**Tests.** The first three of `test_node_identity.py`, and `test_new_credentials_keep_all_runs_and_exclude_the_old_ones`.
