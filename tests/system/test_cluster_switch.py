"""A switch moves a run to other machines, and never changes its result."""

import re
import signal

import pytest
from cut_comparison import assert_equal_results
from inspection import is_running, read_results
from loopback_cluster import FailpointCluster
from process_signals import send_signal
from program import SCENARIOS, run_orbitwarp, wait_until
from test_checkpoints import CASES, list_arguments

LONG_EPOCH = [SCENARIOS / "small.toml", "duration_s=30", "epoch_s=30"]


class SwitchedRun:
    """A slowed run on a cluster of four nodes, which a failpoint moves."""

    def __init__(self, cluster, arguments, *options, failpoints=()):
        self.cluster = cluster
        self.arguments = arguments
        # Under load, the leader would add switches that replace the nodes it measures as slow.
        self.failpoints = ["slow_steps", "keep_machines", *failpoints]
        cluster.set_failpoints(self.failpoints)
        self.id = cluster.submit_run(*arguments, "--machines=2", "--processes=3", *options)
        cluster.wait_for_commit(self.id)

    def get_status(self):
        return self.cluster.get_run_status(self.id)

    def list_node_indices(self):
        return {int(worker["node"].rpartition("-")[2]) for worker in self.get_status()["workers"]}

    def read_log(self):
        return self.cluster.run_command("logs", self.id).stdout

    def request_switch(self, node_indices, *failpoints):
        bits = sum(1 << index for index in node_indices)
        self.cluster.set_failpoints([*self.failpoints, *failpoints, f"switch_to_nodes={bits}"])

    def switch_to(self, node_indices):
        self.request_switch(node_indices)
        wait_until(lambda: self.list_node_indices() == node_indices)
        self.cluster.wait_for_commit(self.id, self.get_status()["committed_ns"])

    def assert_unchanged_result(self, directory):
        self.cluster.set_failpoints([])
        self.cluster.wait_for_state(self.id, "finished")
        self.cluster.run_command("fetch", self.id, "--output", directory / "run")
        run_orbitwarp("verify", directory / "run")
        run_orbitwarp("profile", directory / "run")
        run_orbitwarp("run", *self.arguments, "--output", directory / "expected", "--processes=1")
        assert_equal_results(directory / "run", read_results(directory / "expected"))


@pytest.mark.parametrize("halo_ms", [0, 100])
def test_switches_within_an_epoch_change_no_result(tmp_path, halo_ms):
    with FailpointCluster(tmp_path, 4) as cluster:
        arguments = list_arguments(*LONG_EPOCH)
        run = SwitchedRun(cluster, arguments, f"--halo-ms={halo_ms}", failpoints=["frequent_cuts"])
        for node_indices in [{0, 1, 3}, {2}, {1, 2}]:
            old_pids = [worker["pid"] for worker in run.get_status()["workers"]]
            run.switch_to(node_indices)
            wait_until(lambda: not any(map(is_running, old_pids)))
        assert run.read_log().count(" takes over at epoch 0 ") == 3
        assert run.get_status()["restarts"] == 0
        run.assert_unchanged_result(tmp_path)


@pytest.mark.parametrize("case", ["feedback", "demand", "link_state"])
def test_standby_takes_over_in_a_later_epoch_than_it_has_planned(tmp_path, case):
    with FailpointCluster(tmp_path, 4) as cluster:
        arguments = list_arguments(*CASES[case], "duration_s=20")
        options = ["--halo-ms=0", "--checkpoint-interval-s=0"]
        run = SwitchedRun(cluster, arguments, *options, failpoints=["seeded_cuts=1"])
        run.request_switch({0, 1, 3}, "before_checkpoint_read")
        wait_until(lambda: "preparing a switch" in run.read_log())
        planned_ns = run.get_status()["simulated_ns"]
        cluster.wait_for_commit(run.id, planned_ns + 10**9)
        run.switch_to({0, 1, 3})
        assert re.search("generation 2 takes over at epoch [1-9]", run.read_log())
        run.assert_unchanged_result(tmp_path)


def test_run_survives_the_loss_of_its_spare_and_then_of_the_replaced_node(tmp_path):
    with FailpointCluster(tmp_path, 5) as cluster:
        arguments = list_arguments(*LONG_EPOCH)
        run = SwitchedRun(cluster, arguments, "--halo-ms=0", failpoints=["frequent_cuts"])
        run.switch_to({0, 1, 3})
        run.request_switch({0, 1, 4}, "before_checkpoint_read")
        wait_until(lambda: run.read_log().count("preparing a switch") == 2)
        cluster.kill_nodes("local-4")
        wait_until(lambda: "abandoning the switch" in run.read_log())
        cluster.wait_for_commit(run.id, run.get_status()["committed_ns"])
        assert run.get_status()["restarts"] == 0

        run.request_switch({0, 1, 2}, "before_checkpoint_read")
        wait_until(lambda: run.read_log().count("preparing a switch") == 3)
        workers = run.get_status()["workers"]
        pids = [worker["pid"] for worker in workers if worker["node"] == "local-3"]
        assert send_signal(pids, signal.SIGKILL, "machine") == pids
        wait_until(lambda: "generation 2 failed" in run.read_log())
        run.switch_to({0, 1, 2})
        run.assert_unchanged_result(tmp_path)
