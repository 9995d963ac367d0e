"""Runs whose machines have two copies each, on a cluster."""

import json
import signal

import orbitwarp
import pytest
from inspection import is_running, read_files, read_json
from loopback_cluster import FailpointCluster
from process_signals import send_signal
from program import SCENARIOS, run_orbitwarp, wait_until

SCENARIO = [SCENARIOS / "small.toml", "--set=duration_s=20", "--set=epoch_s=1"]
LAYOUT = ["--machines=2", "--processes=2", "--mirrors", "--checkpoint-interval-s=0"]


def read_output(directory):
    return read_files(directory / "stats"), run_orbitwarp("export", directory, "packets").stdout


@pytest.fixture(scope="module")
def expected_output(tmp_path_factory):
    directory = tmp_path_factory.mktemp("local")
    run_orbitwarp("run", *SCENARIO, "--output", directory, "--processes=1")
    return read_output(directory)


@pytest.fixture
def cluster(tmp_path):
    with FailpointCluster(tmp_path, node_count=4) as started_cluster:
        yield started_cluster


def limit_progress(cluster, end_epoch, *failpoints):
    """On a busy machine, a run could otherwise end before a test's next command."""
    cluster.set_failpoints(["slow_steps", f"before_epoch_{end_epoch}", *failpoints])


def start_slow_run(cluster):
    """Returns the status of a run that has saved output, and whose four copies have workers."""
    limit_progress(cluster, 12)
    run_id = cluster.submit_run(*SCENARIO, *LAYOUT)
    cluster.wait_for_commit(run_id)
    wait_until(lambda: len(cluster.get_run_status(run_id)["workers"]) == 4)
    return cluster.get_run_status(run_id)


def finish_run(cluster, run_id, directory):
    cluster.set_failpoints([])
    cluster.wait_for_state(run_id, "finished")
    cluster.run_command("fetch", run_id, "--output", directory)
    return read_json(directory / "run.json")


def list_worker_pids(status, *node_names):
    return [worker["pid"] for worker in status["workers"] if worker["node"] in node_names]


def test_output_is_saved_once_and_equals_that_of_a_local_run(cluster, tmp_path, expected_output):
    run_id = cluster.submit_run(*SCENARIO, *LAYOUT)
    execution = finish_run(cluster, run_id, tmp_path / "run")
    assert read_output(tmp_path / "run") == expected_output
    assert [execution[key] for key in ("processes", "machines", "mirrors")] == [2, 2, 2]

    profile = json.loads(run_orbitwarp("profile", tmp_path / "run", "--json").stdout)
    assert len(profile["generations"][0]["mirrors"]) == 2
    summary = read_json(tmp_path / "run/stats/summary.json")
    assert profile["limit"]["packet_events"] == summary["packet_events"]

    names = {path.name for path in (tmp_path / "run/objects").glob("*.trace")}
    wait_until(lambda: {path.name for path in cluster.list_copies(run_id, "*.trace")} == names)
    assert all(len(cluster.list_copies(run_id, name)) >= 2 for name in names)


def test_run_continues_without_one_copy_of_each_machine(cluster, tmp_path, expected_output):
    status = start_slow_run(cluster)
    run_id, (first, second) = status["id"], status["mirrors"]
    (pid,) = list_worker_pids(status, first["node"])
    assert send_signal([pid], signal.SIGKILL, "machine") == [pid]
    cluster.kill_nodes(second["mirror_node"])
    wait_until(lambda: cluster.run_command("profile", run_id).stdout.count("dropped copy") == 2)
    simulated_ns = cluster.get_run_status(run_id)["simulated_ns"]
    limit_progress(cluster, 18)
    cluster.wait_for_commit(run_id, simulated_ns)
    assert finish_run(cluster, run_id, tmp_path / "run")["restarts"] == 0
    assert read_output(tmp_path / "run") == expected_output


def test_run_halts_only_while_both_copies_are_paused(cluster, tmp_path, expected_output):
    status = start_slow_run(cluster)
    run_id, machine = status["id"], status["mirrors"][0]
    pids = list_worker_pids(status, machine["node"], machine["mirror_node"])
    try:
        assert send_signal(pids[:1], signal.SIGSTOP, "machine") == pids[:1]
        simulated_ns = cluster.get_run_status(run_id)["simulated_ns"]
        limit_progress(cluster, 18)
        cluster.wait_for_commit(run_id, simulated_ns + 10**9)
        assert send_signal(pids[1:], signal.SIGSTOP, "machine") == pids[1:]
        cluster.wait_for_state(run_id, "halted")
    finally:
        send_signal(pids, signal.SIGCONT, "machine")
    finish_run(cluster, run_id, tmp_path / "run")
    assert read_output(tmp_path / "run") == expected_output
    wait_until(lambda: not any(map(is_running, pids)))


def test_new_copy_joins_at_a_checkpoint(cluster, tmp_path, expected_output):
    status = start_slow_run(cluster)
    run_id, pid = status["id"], status["workers"][0]["pid"]
    limit_progress(cluster, 12, "add_mirrors_at_once")
    assert send_signal([pid], signal.SIGKILL, "machine") == [pid]
    wait_until(lambda: "suspending: " in cluster.run_command("logs", run_id).stdout)
    limit_progress(cluster, 18, "add_mirrors_at_once")
    wait_until(lambda: " takes over " in cluster.run_command("logs", run_id).stdout)
    execution = finish_run(cluster, run_id, tmp_path / "run")
    assert (execution["mirrors"], execution["restarts"]) == (2, 0)
    assert read_output(tmp_path / "run") == expected_output


def test_python_package_and_sweep_pass_the_option(cluster, tmp_path):
    options = {"cluster": cluster.file, "settings": {"duration_s": 2}, "machines": 2}
    for mirrors in (True, False):
        submission = orbitwarp.submit(SCENARIO[0], mirrors=mirrors, processes=2, **options)
        orbitwarp.wait(submission)
        assert len(submission.profile()["generations"][0]["mirrors"]) == (2 if mirrors else 0)
    orbitwarp.sweep(SCENARIO[0], tmp_path / "sweep", mirrors=True, processes=2, **options)
    (path,) = (tmp_path / "sweep").glob("*/run.json")
    assert read_json(path)["mirrors"] == 2


def test_submit_explains_why_machines_get_no_mirror(cluster):
    result = cluster.run_command("submit", "--mirrors", *SCENARIO, "--machines=3")
    assert "room for a mirror of 1 of the run's 3 machines" in result.stderr
    for option, message in {
        "--machines=1": "but --machines is 1",
        "--processes=1": "but --processes is 1",
        "--time-ranges=2": "cannot be combined with --time-ranges",
    }.items():
        result = cluster.run_command("submit", *SCENARIO, "--mirrors", option, expected_status=2)
        assert message in result.stderr
