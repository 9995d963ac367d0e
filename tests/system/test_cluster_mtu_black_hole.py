"""A leader whose links drop only large packets."""

import subprocess

import pytest
from isolated_cluster import IsolatedCluster
from loopback_cluster import LONG_RUN
from namespace_call import call_in_namespaces
from program import PROGRAM


def try_submission(directory):
    cluster = IsolatedCluster(PROGRAM, directory)
    leader = cluster.nodes[cluster.wait_until_healthy()["leader"]]
    followers = [node for node in cluster.nodes.values() if node is not leader]
    for node in cluster.nodes.values():
        node.drop_packets_from(followers if node is leader else [leader], min_size_bytes=1401)
    command = [PROGRAM, "submit", *LONG_RUN, "--cluster", cluster.cluster_file]
    try:
        return subprocess.run(command, stdout=subprocess.DEVNULL, timeout=15).returncode == 0
    except subprocess.TimeoutExpired:
        return False


@pytest.mark.release_only
@pytest.mark.wall_clock
def test_submission_succeeds_while_the_leader_loses_large_packets(tmp_path):
    assert call_in_namespaces(try_submission, tmp_path), "submit did not succeed within 15 s"
