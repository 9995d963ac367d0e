"""A writer that has lost its directory to another process writes nothing more."""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager

from program import PROGRAM, wait_until
from small_runs import SMALL_SCENARIO


@contextmanager
def start_program(*arguments):
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([PROGRAM, *arguments], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def remove_writer_directory(directory):
    """Fences the writer, as its successor does."""
    (path,) = directory.glob(".orbitwarp-writer-*")
    shutil.rmtree(path)


def assert_fenced(process):
    _, errors = process.communicate(timeout=120)
    assert process.returncode == 1 and "has taken over" in errors


def test_run_that_is_fenced_during_its_summary_writes_no_statistics(tmp_path):
    run = tmp_path / "run"
    options = ["--set=duration_s=1", "--set=terminals.count=20000", "--processes=1"]

    def try_fence_run():
        shutil.rmtree(run, ignore_errors=True)
        with start_program("run", SMALL_SCENARIO, *options, "--output", run) as process:
            while not (run / "run.json").exists():
                assert process.poll() in (None, 0)
            process.send_signal(signal.SIGSTOP)
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if (run / "stats/summary.json").exists():
                return False
            expected_paths = set(run.glob("stats/*"))
            remove_writer_directory(run)
            process.send_signal(signal.SIGCONT)
            assert_fenced(process)
            assert set(run.glob("stats/*")) == expected_paths
            return True

    wait_until(try_fence_run, timeout_s=600)


def test_fenced_sweep_starts_no_further_run(tmp_path):
    sweep = tmp_path / "sweep"
    options = ["--set=duration_s=3000", "--seeds=2", "--jobs=1", "--processes=1"]
    with start_program("sweep", SMALL_SCENARIO, *options, "--output", sweep) as process:
        wait_until((sweep / "01-seed1").exists)
        remove_writer_directory(sweep)
        assert_fenced(process)
    assert sorted(os.listdir(sweep)) == ["01-seed1", "sweep.json"]
