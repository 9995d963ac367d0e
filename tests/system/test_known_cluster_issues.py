"""Known issues of the cluster. Each test states the behavior that a fix must give."""

import json
import os
import signal
import subprocess

import pytest
from loopback_cluster import LONG_RUN, LoopbackCluster
from process_signals import deliver_signal
from program import wait_until


class KnownIssueError(Exception):
    """Unlike a failed assertion, it cannot come from a test's setup."""


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


@mark_known_issue("if a write to the leader's disk hangs, no run starts or restarts on any node")
def test_run_restarts_while_the_log_of_the_leader_blocks(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        leader = cluster.get_cluster_status()["leader"]
        cluster.run_command("cluster", "drain", leader)
        run_id = cluster.submit_run(*LONG_RUN, "--processes=1")
        cluster.wait_for_commit(run_id)
        # Opening a FIFO without a reader blocks, like any access to a disk that hangs.
        log_path = tmp_path / leader / "runs" / run_id / "run.log"
        log_path.unlink()
        os.mkfifo(log_path)
        old_pid = cluster.get_run_status(run_id)["workers"][0]["pid"]
        deliver_signal([old_pid], signal.SIGKILL, "machine")

        def has_new_worker():
            result = cluster.run_command("status", run_id, "--json", timeout_s=10)
            return any(worker["pid"] != old_pid for worker in json.loads(result.stdout)["workers"])

        try:
            wait_until(has_new_worker, 10)
        except (AssertionError, subprocess.TimeoutExpired) as error:
            raise KnownIssueError from error
