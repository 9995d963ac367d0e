"""A restart of the cluster after all nodes were killed, without one of them."""

import shutil
import subprocess

import pytest
from loopback_cluster import SHORT_RUN, LoopbackCluster, SavedRun
from program import PROGRAM, wait_until


@pytest.fixture
def restarted_run(tmp_path):
    """A finished run of three nodes, two of which have started again and made their decision."""
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        run = SavedRun(cluster, tmp_path)
    log_path = tmp_path / "nodes.log"
    processes = []
    try:
        for name in ("local-0", "local-1"):
            arguments = ["--cluster", cluster.file, "--name", name]
            command = [PROGRAM, "node", *arguments, "--data", cluster.directory / name]
            with log_path.open("a") as log:
                processes.append(subprocess.Popen(command, stdout=log))
        decisions = ("waiting for members local-2.", "metadata: voter")
        wait_until(lambda: sum(map(log_path.read_text().count, decisions)) >= 2)
        yield run
    finally:
        for process in processes:
            process.kill()
            process.wait()


@pytest.mark.xfail(
    reason="after a power loss, two of three nodes need `cluster recover`",
    raises=subprocess.TimeoutExpired,
    strict=True,
)
def test_two_of_three_nodes_restart_by_themselves(restarted_run):
    restarted_run.cluster.run_command("status", restarted_run.id, timeout_s=10)


def test_two_of_three_nodes_restart_on_command_with_all_output(restarted_run):
    restarted_run.cluster.run_command("cluster", "recover", "local-0")
    restarted_run.check_output()


def test_key_finds_its_run_after_two_recoveries_and_an_empty_disk(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:

        def recover_without_second_node():
            cluster.stop_nodes()
            with cluster.run_node("local-0"):
                cluster.run_command("cluster", "recover", "local-0")
            cluster.start_nodes()

        recover_without_second_node()
        run_id = cluster.submit_run(*SHORT_RUN, "--key=key")
        recover_without_second_node()
        cluster.kill_nodes("local-0")
        shutil.rmtree(tmp_path / "local-0")
        cluster.start_nodes()
        assert cluster.submit_run(*SHORT_RUN, "--key=key") == run_id
