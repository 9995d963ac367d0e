"""Saved output through lost copies, lost disks and restarts."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from inspection import is_running, read_files
from loopback_cluster import LONG_RUN, SHORT_RUN, FailpointCluster, LoopbackCluster, SavedRun
from plugin_projects import build_forwarding_plugin
from process_signals import send_signal
from program import PROGRAM, run_orbitwarp, wait_until


def test_corrupt_and_missing_copies_are_rebuilt(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        first_copy, second_copy = SavedRun(cluster, tmp_path).list_trace_copies()
        expected_content = first_copy.read_bytes()
        first_copy.write_bytes(expected_content[::-1])
        wait_until(lambda: subprocess.run(["cmp", "-s", first_copy, second_copy]).returncode == 0)
        second_copy.unlink()
        wait_until(second_copy.exists)
        assert second_copy.read_bytes() == expected_content


def test_node_starts_with_an_unreadable_marker(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path)
        cluster.stop_nodes()
        marker = cluster.directory / f"local-1/markers/{run.id}.json"
        marker.unlink(missing_ok=True)
        # Unlike a file without permissions, a cyclic link is also unreadable for root.
        marker.symlink_to(marker)
        cluster.start_nodes()
        run.check_output()


@pytest.mark.xfail(
    reason="the copies that replaced those of a node stay after its return",
    raises=AssertionError,
    strict=True,
)
def test_output_has_two_copies_after_a_node_returns(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        run = SavedRun(cluster, tmp_path)
        cluster.kill_nodes(run.list_trace_copies()[0].parents[3].name)
        wait_until(lambda: len(run.list_trace_copies()) == 3)
        cluster.start_nodes()
        wait_until(lambda: cluster.get_cluster_status()["under_replicated_objects"] == 0)
        assert len(run.list_trace_copies()) == 2


def test_garbage_collection_keeps_partial_copies_until_the_run_has_ended(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        run_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(run_id)
        trace = cluster.list_copies(run_id, "00000000-*.trace")[0]
        partial_copy = trace.with_name(f"{trace.name}.1.tmp")
        uncommitted_trace = trace.with_name(f"9{trace.name}")
        partial_copy.touch()
        uncommitted_trace.touch()
        worker_pid = cluster.get_run_status(run_id)["workers"][0]["pid"]
        assert send_signal([worker_pid], signal.SIGKILL, "machine")
        wait_until(lambda: not uncommitted_trace.exists())
        assert partial_copy.exists()
        cluster.run_command("cancel", run_id)
        wait_until(lambda: not partial_copy.exists())
        assert trace.exists()


def test_restarted_node_removes_its_partial_copies(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        run_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(run_id)
        trace = cluster.list_copies(run_id, "00000000-*.trace")[-1]
        partial_copy = trace.with_name(f"{trace.name}.1.tmp")
        partial_copy.touch()
        cluster.kill_nodes("local-1")
        cluster.start_nodes()
        wait_until(lambda: not partial_copy.exists())
        assert trace.exists() and cluster.get_run_status(run_id)["state"] != "finished"


def test_output_is_recomputed_when_both_copies_are_lost(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 4) as cluster:
        run = SavedRun(cluster, tmp_path)
        # The copies of the inputs beyond the first two are made in the background.
        for name in ["*input.bundle", "*initial.manifest"]:
            wait_until(lambda: len(cluster.list_copies(run.id, name)) == 4)
        cluster.stop_nodes()
        for copy in run.list_trace_copies():
            shutil.rmtree(copy.parents[3])
        cluster.start_nodes()
        wait_until(lambda: cluster.get_run_status(run.id)["restarts"] == 1)
        assert cluster.get_run_status(run.id)["committed_ns"] == 4_000_000_000
        cluster.wait_for_state(run.id, "finished")
        run.check_output()


def test_run_without_any_copy_is_reported_as_lost(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run_id = cluster.submit_run(*SHORT_RUN, "--wait")
        cluster.stop_nodes()
        for copy in cluster.list_copies(run_id):
            copy.unlink()
        cluster.start_nodes()
        result = cluster.run_command("fetch", run_id, f"--output={tmp_path}/run", expected_status=1)
        assert "saved data is lost" in result.stderr and "unavailable" not in result.stderr
        assert "failed: 4 of 4 s lost" in cluster.run_command("status", run_id).stdout
        assert cluster.get_run_status(run_id)["is_output_lost"]


def test_lost_output_of_failed_and_cancelled_runs_is_recomputed(tmp_path):
    crashing_scenario = build_forwarding_plugin(
        tmp_path / "plugin",
        "if (context.time_ns > 20 * kSecond) abort(); return context.planned_port;",
    )
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        options = ["--set=epoch_s=1", "--checkpoint-interval-s=0"]
        failed_id = cluster.submit_run(crashing_scenario, *options)
        cancelled_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(cancelled_id)
        cluster.run_command("cancel", cancelled_id)
        cluster.wait_for_state(failed_id, "failed")
        assert re.search("crashed 5 times.*Aborted", cluster.get_run_status(failed_id)["reason"])
        runs = {
            "failed": SavedRun(cluster, tmp_path / "failed", failed_id),
            "cancelled": SavedRun(cluster, tmp_path / "cancelled", cancelled_id),
        }
        cluster.stop_nodes()
        for run in runs.values():
            for copy in run.list_trace_copies():
                copy.unlink()
        cluster.start_nodes()
        for state, run in runs.items():
            wait_until(lambda: cluster.list_copies(run.id, "00000000-*.trace"))
            cluster.wait_for_state(run.id, state)
            run.check_output()


def test_only_etcd_member_reads_markers_before_it_answers_with_an_empty_disk(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path)
        cluster.stop_nodes()
        data_directory = cluster.directory / "local-0"
        shutil.rmtree(data_directory)
        options = ["--cluster", cluster.file, "--name=local-0", "--data", data_directory]
        subprocess.Popen([PROGRAM, "node", *options])
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.run_command("status", run.id, timeout_s=6)
        cluster.start_nodes()
        run.check_output()


def test_run_continues_after_cluster_down_and_up(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        run_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(run_id)
        status = cluster.get_run_status(run_id)
        # Anonymous shared memory, unlike these two kinds, ends with its last process.
        mappings = Path(f"/proc/{status['workers'][0]['pid']}/maps").read_text()
        assert not re.search("/dev/shm/|/SYSV", mappings)
        nodes = cluster.get_cluster_status()["nodes"]
        pids = [node[key] for node in nodes for key in ("pid", "etcd_pid")]
        cluster.stop_nodes()
        wait_until(lambda: not any(map(is_running, [*pids, status["workers"][0]["pid"]])))
        cluster.start_nodes()
        committed_ns = cluster.get_run_status(run_id)["committed_ns"]
        assert committed_ns >= status["committed_ns"]
        cluster.wait_for_commit(run_id, committed_ns)


def test_new_leader_adopts_a_run_with_the_same_result(tmp_path):
    with FailpointCluster(tmp_path, 5) as cluster:
        cluster.set_failpoints(["before_epoch_2"])
        options = ["--processes=2", "--machines=2", "--checkpoint-interval-s=0"]
        run_id = cluster.submit_run(*SHORT_RUN, *options)
        cluster.wait_for_commit(run_id)
        cluster.kill_nodes(cluster.get_cluster_status()["leader"])
        cluster.set_failpoints([])
        cluster.wait_for_state(run_id, "finished")
        assert cluster.get_run_status(run_id)["restarts"] == 0
        cluster.run_command("fetch", run_id, "--output", tmp_path / "fetched")
    run_orbitwarp("run", *SHORT_RUN, "--processes=1", "--output", tmp_path / "local")
    assert read_files(tmp_path / "fetched/stats") == read_files(tmp_path / "local/stats")
