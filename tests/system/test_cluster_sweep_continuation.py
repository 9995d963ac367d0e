"""A sweep continues after a full queue, deletions and a change of where it runs."""

import json
import shutil
import signal

import pytest
from inspection import read_json
from loopback_cluster import LONG_RUN, LoopbackCluster
from studies import interrupt_sweep, run_sweep, write_scenario

# What a sweep adds to the options of its first run.
FIRST_RUN_OPTIONS = ["--set=start_time_s=random", "--set=seed=1"]


@pytest.fixture
def cluster(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as started_cluster:
        yield started_cluster


def list_run_ids(cluster):
    return {run["id"] for run in json.loads(cluster.run_command("status", "--json").stdout)}


def test_sweep_waits_for_room_in_the_queue(cluster, tmp_path):
    cluster.stop_nodes()
    lines = [line for line in cluster.file.read_text().splitlines() if "max_unfinished" not in line]
    cluster.file.write_text("\n".join(["max_unfinished_runs = 1", *lines, ""]))
    cluster.start_nodes()
    run_sweep(tmp_path, "--seeds=3", "--set=duration_s=900", "--cluster", cluster.file)
    assert len(list_run_ids(cluster)) == 3 and (tmp_path / "sweep/report.html").exists()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_second_attempt_is_found_after_the_first_was_deleted(cluster, tmp_path, signal_number):
    blocker = cluster.submit_run(*LONG_RUN, "--processes=4", "--machines=2")
    cluster.wait_for_state(blocker, "running")
    arguments = ["--cluster", cluster.file, "--processes=4", "--machines=2"]
    interrupt_sweep(tmp_path, arguments, lambda: len(list_run_ids(cluster)) == 2, signal.SIGTERM)
    (first_id,) = list_run_ids(cluster) - {blocker}
    cluster.run_command("cancel", first_id)
    cluster.wait_for_state(first_id, "cancelled")
    interrupt_sweep(tmp_path, arguments, lambda: len(list_run_ids(cluster)) == 3, signal_number)
    cluster.run_command("delete", first_id, blocker)
    expected_ids = list_run_ids(cluster)
    run_sweep(tmp_path, *arguments)
    assert list_run_ids(cluster) == expected_ids


def test_copies_of_a_sweep_can_add_different_runs_with_one_name(cluster, tmp_path):
    run_sweep(tmp_path, "--vary=name=a", "--cluster", cluster.file)
    for name, value in [("first", "b+c"), ("second", "b-c")]:
        (tmp_path / name / "sweep").mkdir(parents=True)
        shutil.copy(tmp_path / "sweep/sweep.json", tmp_path / name / "sweep")
        run_sweep(tmp_path / name, f"--vary=name=a,{value}", "--cluster", cluster.file)
    assert len(list_run_ids(cluster)) == 3


def test_sweep_finds_an_unsaved_submission_of_an_earlier_release(cluster, tmp_path):
    run_sweep(tmp_path)
    shutil.rmtree(tmp_path / "sweep/01-seed1")
    key = read_json(tmp_path / "sweep/sweep.json")["id"] + "-01-seed1-0"
    run_id = cluster.submit_run(write_scenario(tmp_path), *FIRST_RUN_OPTIONS, f"--key={key}")
    run_sweep(tmp_path, "--cluster", cluster.file)
    assert list_run_ids(cluster) == {run_id}


def test_local_sweep_restarts_a_partly_fetched_run(cluster, tmp_path):
    manifest = tmp_path / "sweep/01-seed1/manifest.json"
    arguments = ["--set=duration_s=1000000", "--processes=1", "--checkpoint-interval-s=0.1"]
    interrupt_sweep(tmp_path, arguments, manifest.exists, signal.SIGTERM)
    shutil.rmtree(manifest.parent)
    run_id = cluster.submit_run(write_scenario(tmp_path), *arguments, *FIRST_RUN_OPTIONS)
    cluster.wait_for_commit(run_id)
    cluster.run_command("cancel", run_id)
    cluster.run_command("fetch", run_id, "--output", manifest.parent)
    assert read_json(manifest)["committed_ns"] > 0 and not read_json(manifest)["checkpoints"]
    interrupt_sweep(tmp_path, arguments, lambda: read_json(manifest)["checkpoints"], signal.SIGTERM)
