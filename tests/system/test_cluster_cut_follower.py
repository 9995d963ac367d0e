"""A follower without a route to the leader."""

import time

import pytest
from isolated_cluster import IsolatedCluster, run_tool, wait_until
from loopback_cluster import LONG_RUN
from namespace_call import call_in_namespaces
from program import PROGRAM


def query_statuses(directory):
    cluster = IsolatedCluster(PROGRAM, directory)
    leader = cluster.nodes[cluster.wait_until_healthy()["leader"]]
    run_id = cluster.run_command("submit", *LONG_RUN, "--processes=1", "--machines=1")
    # The last node is no member of etcd.
    follower = list(cluster.nodes.values())[-1]
    cluster.cluster_file = cluster.write_rotated_files()[-1]
    run_tool(f"{follower.enter_network} ip route add unreachable {leader.address}")

    def has_left_follower():
        workers = cluster.list_runs()[0]["workers"]
        return workers and workers[0]["node"] != follower.name

    def query_status():
        start_s = time.monotonic()
        return cluster.query_json("status", run_id), time.monotonic() - start_s

    wait_until("the run is on another node", has_left_follower)
    return [query_status() for _ in range(10)]


@pytest.mark.release_only
@pytest.mark.wall_clock
def test_status_comes_from_the_leader_if_the_client_reaches_it(tmp_path):
    answers = call_in_namespaces(query_statuses, tmp_path)
    assert any(status["coordinator"] for status, _ in answers)
    # A leader that has not answered through any node for a second is rightly reported as silent.
    assert all(status["coordinator"] or duration_s >= 1 for status, duration_s in answers)
