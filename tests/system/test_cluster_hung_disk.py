"""The leader's disk stops answering."""

import os
import signal

import pytest
from loopback_cluster import LONG_RUN, SHORT_RUN, FailpointCluster, LoopbackCluster
from process_signals import deliver_signal
from program import wait_until


def test_run_restarts_while_the_log_of_the_leader_blocks(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        leader = cluster.get_cluster_status()["leader"]
        cluster.run_command("cluster", "drain", leader)
        run_id = cluster.submit_run(*LONG_RUN, "--processes=1")
        cluster.wait_for_commit(run_id)
        log_path = tmp_path / leader / "runs" / run_id / "run.log"
        log_path.unlink()
        # Opening a FIFO without a reader blocks.
        os.mkfifo(log_path)
        pid = cluster.get_run_status(run_id)["workers"][0]["pid"]
        deliver_signal([pid], signal.SIGKILL, "machine")
        wait_until(lambda: cluster.get_run_status(run_id)["restarts"] == 1)
        cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])


@pytest.mark.release_only
@pytest.mark.long_running
def test_leader_whose_writes_hang_is_down_and_resigns(tmp_path):
    with FailpointCluster(tmp_path) as cluster:
        leader = cluster.get_cluster_status()["leader"]

        def get_error():
            nodes = cluster.get_cluster_status()["nodes"]
            return next(node["error"] for node in nodes if node["name"] == leader)

        cluster.set_failpoints([f"probe_of_{leader}"])
        wait_until(lambda: cluster.get_cluster_status()["leader"] != leader, 120)
        wait_until(lambda: "its disk has not answered" in get_error())
        cluster.submit_run(*SHORT_RUN, "--wait")
        cluster.set_failpoints([])
        wait_until(lambda: get_error() == "")
