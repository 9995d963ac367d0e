"""Replacing the credentials of a cluster that the test starts on loopback."""

import shutil
import ssl

import pytest
from loopback_cluster import LONG_RUN, LoopbackCluster, SavedRun
from test_cluster_security import PORT_OFFSETS, open_connection


def test_new_credentials_keep_all_runs_and_exclude_the_old_ones(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        finished_run = SavedRun(cluster, tmp_path)
        run_id = cluster.submit_run(*LONG_RUN, "--machines=2")
        cluster.wait_for_commit(run_id)
        shutil.copytree(cluster.directory / "credentials", tmp_path / "old/credentials")

        cluster.stop_nodes()
        cluster.run_command("cluster", "replace-credentials")
        cluster.start_nodes()

        finished_run.check_output()
        cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])
        for offset in PORT_OFFSETS:
            with pytest.raises((ssl.SSLError, ConnectionResetError)):
                open_connection(cluster.get_node_port(0) + offset, tmp_path / "old").recv(1)
