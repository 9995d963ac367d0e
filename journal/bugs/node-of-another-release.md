# A new node of another release stopped the cluster

**Found by** an independent model-run test of upgrades. The checksums of etcd's values had introduced it.

**Symptom.** A new node of 0.4.0 left a 0.3.0 cluster without a leader. One of 0.3.0 made all members of a 0.4.0 cluster stop as corrupt.

**Cause.** Only RPCs carry a version, and a node writes its record directly to etcd.

**Fix.** A node registers only in an etcd that has a lineage, which every restore of 0.4.0 writes. A value that is a plain JSON object is read as it is,
since no flipped bit turns a value with a checksum into one. `cluster status` then shows the old node as down.

**Cost.** None.

**Tests.** `test_cluster_mixed_releases.py`.
