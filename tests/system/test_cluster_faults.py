"""The promises hold for the clients of a cluster under faults. tools/audit does the work."""

import os
import shlex
import subprocess
import sys
import tomllib

import pytest
from history import group_by_run, read_faults, read_operations
from isolated_cluster import wait_until
from program import BUILD_DIRECTORY, REPOSITORY, run_orbitwarp
from promises import find_violations, list_statuses_with_stopped_worker
from run_campaign import CAMPAIGNS

AUDIT_DIRECTORY = REPOSITORY / "tools/audit"
PROGRAM = BUILD_DIRECTORY / "bin/orbitwarp_failpoints"
SEED = 1


def run_campaign(name, directory, *options):
    """Returns the completed process of the checker."""
    arguments = [name, f"--program={PROGRAM}", f"--output={directory}", f"--seed={SEED}", *options]
    subprocess.run([sys.executable, AUDIT_DIRECTORY / "run_campaign.py", *arguments], check=True)
    arguments = [directory / "history.jsonl", "--faults", directory / "faults.jsonl"]
    return subprocess.run(
        [sys.executable, AUDIT_DIRECTORY / "check_history.py", *arguments],
        stdout=subprocess.PIPE,
        text=True,
    )


def has_outlived_a_copy(run, fault):
    """Whether the run finished without a replay, although `fault` stopped one of its workers."""
    statuses = run.list_successes("status")
    earlier_results = [status.result for status in statuses if status.end_s < fault.start_s]
    return (
        fault.stops_workers
        and earlier_results
        and fault.affects_run(earlier_results[-1] | {"mirrors": []})
        and earlier_results[-1]["simulated_ns"] < 0.8 * earlier_results[-1]["duration_ns"]
        and statuses[-1].result["restarts"] == earlier_results[-1]["restarts"]
    )


@pytest.mark.release_only  # The checker bounds wall-clock reaction times, such as HALT_TIMEOUT_S.
@pytest.mark.parametrize(
    "name, options",
    [
        *(pytest.param(name, [], id=name) for name in CAMPAIGNS if name != "mixed"),
        pytest.param("mixed", ["--workloads=modes"], id="mixed-modes"),
        pytest.param("mixed", ["--workloads=time-ranges"], id="mixed-time-ranges"),
        pytest.param("mixed", ["--cuts"], id="mixed-cuts"),
    ],
)
@pytest.mark.long_running
@pytest.mark.wall_clock
def test_promises_hold(name, options, tmp_path):
    directory = tmp_path / name
    check = run_campaign(name, directory, *options)
    assert check.returncode == 0, check.stdout

    # The record must contain the situations that the checks are about.
    runs = group_by_run(read_operations(directory / "history.jsonl"))
    faults = read_faults(directory / "faults.jsonl")
    # Killing two copies in turn is recorded as two faults.
    assert len(faults) == len(CAMPAIGNS[name]) + (name == "mirrors")
    assert any(run.list_successes("status")[-1].result["restarts"] > 0 for run in runs)
    if name == "branches":
        operations = read_operations(directory / "history.jsonl")
        assert any(item.command == "replay" and item.exit_status == 0 for item in operations)
        return
    assert any(
        len({fetch.result["committed_ns"] for fetch in run.list_successes("fetch")} - {0}) > 1
        for run in runs
    )
    if "--cuts" in options:
        epoch_s = tomllib.loads((AUDIT_DIRECTORY / "workload.toml").read_text())["epoch_s"]
        fetches = [fetch for run in runs for fetch in run.list_successes("fetch")]
        assert any(fetch.result["committed_ns"] % round(epoch_s * 1e9) for fetch in fetches)
    if name in ("preemption", "mixed"):
        assert any(run.list_successes("status")[-1].result["suspensions"] > 0 for run in runs)
    if name == "switches":
        assert any("has switched" in path.read_text() for path in directory.glob("*.log"))
    if name == "mirrors":
        assert any(has_outlived_a_copy(run, fault) for run in runs for fault in faults)
    if name == "workers":
        checked_scopes = {
            "worker" if fault.pid else "machine"
            for fault in faults
            if any(list_statuses_with_stopped_worker(run, fault) for run in runs)
        }
        assert checked_scopes == {"worker", "machine"}


def test_promises_hold_across_down_and_up(tmp_path):
    data_directory, history = tmp_path / "cluster", tmp_path / "history.jsonl"
    history.touch()
    (tmp_path / "slow_commit").touch()
    scenario = shlex.quote(str(AUDIT_DIRECTORY / "workload.toml"))

    def start_cluster():
        command = [PROGRAM, "cluster", "up", "--local=3", "--slots=2", "--data", data_directory]
        subprocess.run(command, check=True, env=os.environ | {"ORBITWARP_FAILPOINTS": tmp_path})

    def has_saved_output():
        return any(operation.result.get("committed_ns") for operation in read_operations(history))

    start_cluster()
    recorder = subprocess.Popen(
        [
            sys.executable,
            AUDIT_DIRECTORY / "record_history.py",
            f"--program={PROGRAM}",
            f"--cluster={data_directory / 'cluster.toml'}",
            f"--history={history}",
            f"--workload={scenario} --processes 2 --machines 2 --checkpoint-interval-s 0",
            "--export=packets",
            "--drain-timeout-s=600",
        ]
    )
    try:
        wait_until("output is saved", has_saved_output)
        run_orbitwarp("cluster", "down", "--data", data_directory)
        start_cluster()
        recorder.terminate()
        assert recorder.wait() == 0
    finally:
        recorder.kill()
        run_orbitwarp("cluster", "down", "--data", data_directory)
    operations = read_operations(history)
    assert find_violations(operations, []) == []
    assert any(operation.result.get("restarts") for operation in operations)


@pytest.mark.release_only
@pytest.mark.long_running
@pytest.mark.wall_clock
def test_checker_catches_a_build_that_reports_before_the_second_copy(tmp_path):
    check = run_campaign("lost-disk", tmp_path / "campaign", "--failpoint=skip_second_copy")
    assert check.returncode == 1
    assert "saved output lost" in check.stdout
