"""The remaining files of a lost run keep two copies, although no manifest lists them."""

import json

import pytest
from loopback_cluster import LoopbackCluster, SavedRun
from program import wait_until
from test_cluster_mixed_releases import call_etcd
from test_cluster_quarantine import list_archived_ids, query_history


def lose_record(cluster, run_id):
    paths = list(cluster.directory.glob("*/history.db"))
    wait_until(lambda: all(map(list_archived_ids, paths)))
    wait_until(lambda: "kvs" not in call_etcd(cluster, "range", key=f"runs/{run_id}"))
    cluster.stop_nodes()
    for path in paths:
        ((record,),) = query_history(path, "SELECT record FROM runs")
        path.write_bytes(path.read_bytes().replace(record, bytes(len(record))))


def lose_manifests(cluster, run_id):
    cluster.stop_nodes()
    for path in cluster.list_copies(run_id, "*.manifest"):
        path.unlink()


@pytest.mark.parametrize("lose_data", [lose_record, lose_manifests])
def test_drain_copies_the_files_of_a_lost_run(tmp_path, lose_data):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        run = SavedRun(cluster, tmp_path)
        lose_data(cluster, run.id)
        drained_copy, *other_copies = run.list_trace_copies()
        # A slow write can have left a third copy.
        for copy in other_copies[1:]:
            copy.unlink()
        cluster.start_nodes()

        def is_run_lost():
            (status,) = json.loads(cluster.run_command("status", "--json").stdout)
            return status["is_output_lost"]

        wait_until(is_run_lost)
        cluster.run_command("cluster", "drain", drained_copy.parents[3].name)
        contents = [copy.read_bytes() for copy in run.list_trace_copies()]
        assert len(contents) == 3 and len(set(contents)) == 1
