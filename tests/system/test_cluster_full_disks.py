"""Runs cannot take the last free space of a node, and a full cluster still serves its users."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from plugin_projects import build_forwarding_plugin
from program import FAILPOINT_PROGRAM, SCENARIOS, wait_until
from small_disk_cluster import SmallDiskCluster

MEBIBYTE = 1 << 20
RESERVE_BYTES = 64 * MEBIBYTE
# etcd and the markers may use the reserve.
MIN_FREE_BYTES = RESERVE_BYTES - 2 * MEBIBYTE


def exhaust_ballast(cluster):
    """As with a quota, the ballast gives no space once this has returned True."""
    indices = range(cluster.node_count)
    paths = [cluster.get_disk(index) / "metadata/ballast" for index in indices]
    is_exhausted = not any(path.stat().st_size for path in paths)
    for index in indices:
        cluster.fill_disk(index)
    return is_exhausted


def test_run_does_not_start_without_room_for_its_second_copy(tmp_path):
    with SmallDiskCluster(tmp_path, [4000, 1000]) as cluster:
        cluster.resize_disk(1, 80 * MEBIBYTE)
        wait_until(lambda: cluster.get_cluster_status()["nodes"][1]["disk_total_bytes"] < 1e8)
        arguments = [SCENARIOS / "small.toml", "--set=duration_s=3000", "--processes=1"]
        result = cluster.run_command("submit", *arguments, expected_status=2)
        assert "for the second copy" in result.stderr


@pytest.mark.parametrize("is_executing_node", [True, False])
def test_output_and_its_copies_leave_the_reserve(tmp_path, is_executing_node):
    with SmallDiskCluster(tmp_path, [40000, 40000]) as cluster:
        arguments = ["--set=duration_s=100000", "--processes=1", "--checkpoint-interval-s=0.1"]
        run_id = cluster.submit_run(SCENARIOS / "small.toml", *arguments)
        workers = wait_until(lambda: cluster.get_run_status(run_id)["workers"])
        index = int((workers[0]["node"] == "local-1") == is_executing_node)
        size_bytes = 40000 * MEBIBYTE - cluster.get_free_bytes(index) + RESERVE_BYTES + 8 * MEBIBYTE
        cluster.resize_disk(index, size_bytes)

        wait_until(lambda: "No space left" in cluster.get_run_status(run_id)["reason"])
        assert cluster.get_free_bytes(index) >= MIN_FREE_BYTES
        cluster.run_command("cancel", run_id)
        cluster.run_command("delete", run_id)
        wait_until(lambda: not cluster.list_copies(run_id))


def test_submissions_leave_the_reserve(tmp_path):
    with SmallDiskCluster(tmp_path / "cluster", [400, 200]) as cluster:
        run_id = cluster.submit_run(*SHORT_RUN, "--wait")
        cluster.fill_disk(1, RESERVE_BYTES - MEBIBYTE)
        result = cluster.run_command("submit", *SHORT_RUN, expected_status=1)
        assert "disks are full" in result.stderr
        assert cluster.get_free_bytes(1) >= MIN_FREE_BYTES
        statuses = json.loads(cluster.run_command("status", "--json").stdout)
        assert [status["id"] for status in statuses] == [run_id]
        wait_until(lambda: cluster.list_copies("*") == cluster.list_copies(run_id))
        assert len(cluster.list_copies(run_id, "in*")) == 4


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("node_count", [2, 3])
def test_commands_work_after_another_program_has_filled_all_disks(tmp_path, node_count, restarts):
    with SmallDiskCluster(tmp_path, [400] * node_count) as cluster:
        finished_id = cluster.submit_run(*SHORT_RUN, "--wait")
        running_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(running_id)
        if restarts:
            cluster.stop_nodes()
        for index in range(node_count):
            cluster.fill_disk(index)
        cluster.start_nodes()

        cluster.wait_for_state(running_id, "halted")
        statuses = json.loads(cluster.run_command("status", "--json").stdout)
        assert [status["id"] for status in statuses] == [finished_id, running_id]
        cluster.run_command("cancel", running_id)
        cluster.run_command("delete", finished_id, running_id)
        wait_until(lambda: not cluster.list_copies("*"))


@pytest.mark.parametrize("node_count", [2, 3])
def test_commit_completes_if_its_markers_find_no_free_space(tmp_path, node_count):
    node_command = ["env", f"ORBITWARP_FAILPOINTS={tmp_path}", FAILPOINT_PROGRAM]
    with SmallDiskCluster(tmp_path / "cluster", [400] * node_count, node_command) as cluster:
        run_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(run_id)
        (tmp_path / "before_markers").touch()

        def is_commit_paused():
            try:
                cluster.run_command("status", timeout_s=2)
            except subprocess.TimeoutExpired:
                return True
            return False

        wait_until(is_commit_paused)
        wait_until(lambda: exhaust_ballast(cluster))
        (tmp_path / "before_markers").unlink()
        statuses = json.loads(cluster.run_command("status", "--json").stdout)
        assert [status["id"] for status in statuses] == [run_id]
        cluster.run_command("delete", run_id)
        wait_until(lambda: not cluster.list_copies(run_id))


def test_database_of_etcd_grows_on_disks_without_a_free_block(tmp_path):
    with SmallDiskCluster(tmp_path, [400] * 3) as cluster:
        run_ids = [cluster.submit_run(*LONG_RUN) for _ in range(8)]

        def list_etcd_pids():
            return [node["etcd_pid"] for node in cluster.get_cluster_status()["nodes"]]

        etcd_pids = list_etcd_pids()
        (database,) = cluster.get_disk(0).glob("metadata/*/*/member/snap/db")
        wait_until(lambda: exhaust_ballast(cluster))
        size_bytes = database.stat().st_size
        for run_id in run_ids:
            for command in ["cancel", "delete"]:
                exhaust_ballast(cluster)
                cluster.run_command(command, run_id)
        assert database.stat().st_size > size_bytes
        assert list_etcd_pids() == etcd_pids


@pytest.mark.release_only
def test_delete_works_while_another_program_takes_all_freed_space(tmp_path):
    with SmallDiskCluster(tmp_path, [400, 100]) as cluster, ThreadPoolExecutor() as pool:
        run_ids = [cluster.submit_run(*SHORT_RUN, "--wait") for _ in range(8)]
        ballast = cluster.get_disk(1) / "metadata/ballast"
        while ballast.stat().st_size:
            cluster.fill_disk(1)
        deletion = pool.submit(cluster.run_command, "delete", *run_ids)
        while not deletion.done():
            cluster.fill_disk(1)
        deletion.result()
        assert json.loads(cluster.run_command("status", "--json").stdout) == []


def test_run_log_is_bounded(tmp_path):
    body = """
        static int line_count = 0;
        for (; line_count < 64 << 10; ++line_count) __builtin_printf("%1023d\\n", line_count);
        return context.planned_port;
    """
    scenario = build_forwarding_plugin(tmp_path / "plugin", body)
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run_id = cluster.submit_run(scenario, "--set=duration_s=1", "--processes=1", "--wait")
        logs = cluster.run_command("logs", run_id).stdout
        numbers = [int(number) for number in re.findall(r" {9}(\d{5})\n", logs)]
        assert len(numbers) > 1000 and numbers[-1] > 65000
        assert numbers == list(range(numbers[0], numbers[-1] + 1))
        paths = cluster.directory.glob(f"*/runs/{run_id}/run.log*")
        assert sum(path.stat().st_size for path in paths) < 3 * MEBIBYTE


def test_new_nodes_work_with_fewer_inodes_than_spare_files(tmp_path):
    with SmallDiskCluster(tmp_path, [512, 512], inode_count=200) as cluster:
        run_id = cluster.submit_run(*SHORT_RUN, "--wait")
        assert cluster.get_run_status(run_id)["state"] == "finished"
