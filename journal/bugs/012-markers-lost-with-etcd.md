# Commit markers were lost together with etcd

**Found by** an independent model-run test of storage.

**Symptom.** Two of six nodes lost their disks, and a finished run vanished although two others held all its files.

**Cause.** Markers went to the leader and its partner, which are usually etcd members.

**Fix.** The two required markers of a commit go where its manifest goes, and a third node receives one without being waited for.
An end or a deletion is sent to all nodes. Each check of a run sends its record to every node that holds one of its objects.

**Cost.** One more small synced write per commit, one per holder of the inputs when a run is queued or starts, and one per node when it ends. Not timed.

**Tests.** `RunsSurviveTheLossOfEtcdWithTheLeaderAndItsPartner`.

With the markers alone the run survived, but the cluster never reported health: the two disks had held the only copies of its initial
manifest, which counted as under-replicated although nothing needs or can rebuild it. It no longer counts
(`LostInitialManifestOfAFinishedRunDoesNotBlockADrain`).
