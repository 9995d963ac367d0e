"""Known issues of the cluster. Each test states the behavior that a fix must give."""

import json
import os
import select
import signal
import socket
import subprocess

import pytest
from loopback_cluster import LONG_RUN, LoopbackCluster
from plugin_projects import build_forwarding_plugin
from process_signals import deliver_signal
from program import PROGRAM, SCENARIOS, wait_until


class KnownIssueError(Exception):
    """Unlike a failed assertion, it cannot come from a test's setup."""


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


@mark_known_issue("a run starts although no other node has room for its second copy")
def test_run_does_not_start_without_room_for_its_second_copy(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        cluster.kill_nodes("local-1")
        script = 'mount -t tmpfs -o size=16m none "$0" && exec "$@" --data "$0"'
        node = [PROGRAM, "node", "--cluster", cluster.file, "--name=local-1"]
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
        with subprocess.Popen([*command, tmp_path / "local-1", *node]) as process:
            try:
                wait_until(lambda: cluster.get_cluster_status()["nodes"][1]["pid"] == process.pid)
                # Its output is several times the size of that disk.
                arguments = [SCENARIOS / "small.toml", "--set=duration_s=3000", "--processes=1"]
                run_id = cluster.submit_run(*arguments)

                def get_decision():
                    status = cluster.get_run_status(run_id)
                    return (status["state"] != "queued" or "disk" in status["reason"]) and status

                if wait_until(get_decision)["state"] != "queued":
                    raise KnownIssueError
            finally:
                process.kill()


@mark_known_issue("a client without credentials holds a connection by sending its handshake slowly")
def test_slow_handshake_is_closed(tmp_path):
    with LoopbackCluster(tmp_path, 1) as cluster:
        with socket.create_connection(("127.0.0.1", cluster.get_node_port(0))) as connection:
            # The header of a TLS record of 512 bytes. The timeout of a handshake is 5 s.
            connection.sendall(b"\x16\x03\x01\x02\x00")
            for _ in range(40):
                if select.select([connection], [], [], 0.25)[0]:
                    return
                connection.sendall(b"\0")
            raise KnownIssueError


@mark_known_issue("what a plugin prints fills the disks of the nodes")
def test_run_log_is_bounded(tmp_path):
    body = """
        static int line_count = 0;
        for (; line_count < 64 << 10; ++line_count) __builtin_printf("%1023d\\n", line_count);
        return context.planned_port;
    """
    scenario = build_forwarding_plugin(tmp_path / "plugin", body)
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run_id = cluster.submit_run(scenario, "--set=duration_s=1", "--processes=1", "--wait")
        logs = list(cluster.directory.glob(f"*/runs/{run_id}/run.log"))
        if max(log.stat().st_size for log in logs) > 32 << 20:
            raise KnownIssueError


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
