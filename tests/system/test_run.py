"""`orbitwarp run`: signals, crashes, resuming, and protection of existing output."""

import os
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from inspection import is_running, list_child_pids, read_files, read_json
from process_signals import send_signal
from program import FAILPOINT_PROGRAM, PROGRAM, SCENARIOS, run_orbitwarp, wait_until

RUN_ARGUMENTS = [
    "run",
    SCENARIOS / "small.toml",
    "--set=duration_s=30",
    "--set=epoch_s=0.25",
    "--checkpoint-interval-s=0",
]


@pytest.fixture(scope="module")
def expected_statistics(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("fault_free")
    run_orbitwarp(*RUN_ARGUMENTS, "--output", output_directory)
    return read_files(output_directory / "stats")


@contextmanager
def start_halted_run(output_directory):
    """Yields a run with a checkpoint and the ids of its two workers, the first one stopped."""
    arguments = [PROGRAM, *RUN_ARGUMENTS, "--output", output_directory, "--processes=2"]
    manifest_path = output_directory / "manifest.json"
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: manifest_path.exists() and read_json(manifest_path)["segments"])
            (machine_pid,) = list_child_pids(process.pid)
            worker_pids = list_child_pids(machine_pid)
            assert len(worker_pids) == 2
            assert send_signal(worker_pids[:1], signal.SIGSTOP, "machine")
            yield process, worker_pids
        finally:
            process.kill()


def resume_and_check(output_directory, expected_statistics):
    run_orbitwarp(*RUN_ARGUMENTS, "--output", output_directory, "--resume", "--processes=3")
    assert read_files(output_directory / "stats") == expected_statistics
    manifest = read_json(output_directory / "manifest.json")
    traces = [trace for segment in manifest["segments"] for trace in segment["traces"]]
    expected_names = {entry["name"] for entry in traces + manifest["statistics"]}
    assert set(os.listdir(output_directory / "objects")) == expected_names


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_stopped_run_resumes_on_another_process_count(tmp_path, expected_statistics, signal_number):
    with start_halted_run(tmp_path) as (process, worker_pids):
        process.send_signal(signal_number)
        _, errors = process.communicate(timeout=60)
    wait_until(lambda: not any(map(is_running, worker_pids)))
    if signal_number != signal.SIGKILL:
        assert process.returncode == 1 and "--resume" in errors
        assert not read_json(tmp_path / "stats/summary.json")["finished"]
    resume_and_check(tmp_path, expected_statistics)


@pytest.mark.parametrize(
    "failpoint",
    ["run_after_first_manifest", "run_before_commit", "run_after_commit", "run_before_summary"],
)
def test_run_resumes_after_a_crash_at_each_step(tmp_path, expected_statistics, failpoint):
    (tmp_path / failpoint).touch()
    crashed = subprocess.run(
        [FAILPOINT_PROGRAM, *RUN_ARGUMENTS, "--output", tmp_path / "output"],
        env={**os.environ, "ORBITWARP_FAILPOINTS": str(tmp_path)},
    )
    assert crashed.returncode == -signal.SIGKILL
    resume_and_check(tmp_path / "output", expected_statistics)


def test_stopped_worker_is_named_and_killed_worker_is_replaced(tmp_path, expected_statistics):
    with start_halted_run(tmp_path) as (process, worker_pids):
        halted_line = next(line for line in process.stderr if line.startswith("halted"))
        assert f"{worker_pids[0]} is silent" in halted_line
        assert "checkpointed on this machine" in halted_line
        assert send_signal(worker_pids[:1], signal.SIGKILL, "machine")
        process.communicate(timeout=300)
    assert process.returncode == 0
    assert read_json(tmp_path / "run.json")["restarts"] == 1
    assert read_files(tmp_path / "stats") == expected_statistics


@pytest.mark.parametrize("disk_size", ["300k", "1m"])
def test_run_resumes_after_a_full_disk(tmp_path, expected_statistics, disk_size):
    script = (
        f"mkdir disk && mount -t tmpfs -o size={disk_size} tmpfs disk && "
        '{ "$@" --output disk; status=$?; cp -r disk output; exit $status; }'
    )
    arguments = ["--map-root-user", "--mount", "sh", "-c", script, "sh", PROGRAM, *RUN_ARGUMENTS]
    result = run_orbitwarp(*arguments, program="unshare", cwd=tmp_path, expected_status=1)
    assert "No space left on device" in result.stderr
    resume_and_check(tmp_path / "output", expected_statistics)


def test_run_finishes_when_its_parent_ignores_sigchld(tmp_path, expected_statistics):
    arguments = [PROGRAM, *RUN_ARGUMENTS, "--output", tmp_path]
    subprocess.run(["env", "--ignore-signal=CHLD", *arguments], check=True, timeout=300)
    assert read_files(tmp_path / "stats") == expected_statistics


def test_second_run_in_one_directory_is_refused(tmp_path):
    with start_halted_run(tmp_path):
        result = run_orbitwarp(*RUN_ARGUMENTS, "--output", tmp_path, "--resume", expected_status=2)
    assert "another orbitwarp process" in result.stderr


def test_existing_run_is_never_overwritten(tmp_path):
    arguments = ["run", SCENARIOS / "small.toml", "--set=duration_s=1", "--output", tmp_path]
    run_orbitwarp(*arguments)
    expected_files = read_files(tmp_path)
    assert "already holds a run" in run_orbitwarp(*arguments, expected_status=2).stderr
    result = run_orbitwarp(*arguments, "--resume", "--set=seed=2", expected_status=2)
    assert "cannot resume" in result.stderr
    run_orbitwarp(*arguments, "--resume")
    assert read_files(tmp_path) == expected_files


def test_unrelated_input_directory_is_kept(tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input/sites.csv").write_text("name")
    run_orbitwarp(*RUN_ARGUMENTS, "--output", tmp_path, "--resume", expected_status=2)
    assert read_files(tmp_path) == {Path("input/sites.csv"): b"name"}


def test_corrupt_checkpoint_is_not_resumed(tmp_path):
    with start_halted_run(tmp_path):
        pass
    path = tmp_path / "objects" / read_json(tmp_path / "manifest.json")["checkpoints"][0]["name"]
    path.write_bytes(path.read_bytes()[::-1])
    result = run_orbitwarp(*RUN_ARGUMENTS, "--output", tmp_path, "--resume", expected_status=1)
    assert f"{path.name} is corrupt" in result.stderr


@pytest.mark.parametrize(
    "option",
    ["--processes=289", "--processes=0", "--processes=-1", "--sync=x"]
    + ["--halo-ms=nan", "--halo-ms=4x", "--halo-ms=1e-400"],
)
def test_invalid_option_is_refused_without_output(tmp_path, option):
    run_orbitwarp(*RUN_ARGUMENTS, "--output", tmp_path / "output", option, expected_status=2)
    assert not (tmp_path / "output").exists()
