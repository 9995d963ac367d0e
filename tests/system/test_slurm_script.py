"""The cleanup of examples/slurm/sweep.sbatch, with mocks of Slurm and of `orbitwarp`."""

import os
import signal
import subprocess

import pytest
from inspection import is_running
from process_signals import send_signal
from program import REPOSITORY, wait_until

# A file `block_NAME` in the working directory delays that step of a mock.
MOCK_HEADER = """#!/bin/bash
wait_until_unblocked() { touch "reached_$1"; while [[ -e block_$1 ]]; do sleep 0.02; done; }
"""
MOCKS = {
    "scontrol": "echo first",
    "scancel": "[[ -e reached_node ]] && kill $(<task.pid); touch reached_scancel",
    "srun": """
        while [[ $1 == --* ]]; do shift; done
        wait_until_unblocked srun
        echo $$ >task.pid
        SLURMD_NODENAME=first exec "$@"
    """,
    "orbitwarp": """
        echo $$ >"$1.pid"
        case $1 in
          node) trap 'wait_until_unblocked node_exit; exit' TERM; wait_until_unblocked node ;;
          sweep) wait_until_unblocked sweep; exit "$2" ;;
        esac
    """,
}


@pytest.fixture
def start_job(tmp_path):
    for name in ("bin", "tmp"):
        (tmp_path / name).mkdir()
    for name, body in MOCKS.items():
        (tmp_path / "bin" / name).write_text(MOCK_HEADER + body)
        (tmp_path / "bin" / name).chmod(0o755)
    environment = os.environ | {
        "PATH": f"{tmp_path}/bin:{os.environ['PATH']}",
        "TMPDIR": str(tmp_path / "tmp"),
        "SLURM_JOB_ID": "7",
        "SLURM_CPUS_PER_TASK": "1",
    }
    jobs = []

    def start_script(blocked_steps, sweep_status=0):
        for step in ("node", *blocked_steps):
            (tmp_path / f"block_{step}").touch()
        command = ["bash", REPOSITORY / "examples/slurm/sweep.sbatch", str(sweep_status)]
        jobs.append(subprocess.Popen(command, cwd=tmp_path, env=environment))
        wait_until((tmp_path / "reached_sweep").exists)
        if "srun" not in blocked_steps:
            wait_until((tmp_path / "reached_node").exists)
        return jobs[-1]

    yield start_script
    for job in jobs:
        job.kill()
        job.wait()
    for path in tmp_path.glob("block_*"):
        path.unlink()


def read_pid(directory, name):
    return int((directory / f"{name}.pid").read_text())


def check_cleanup(directory):
    assert not [*directory.glob("tmp/*"), *directory.glob("orbitwarp-cluster.*")]
    assert not [path for path in directory.glob("*.pid") if is_running(path.read_text().strip())]


@pytest.mark.parametrize("status", [0, 2])
def test_job_has_the_exit_status_of_the_sweep(start_job, tmp_path, status):
    job = start_job(["sweep"], status)
    (tmp_path / "block_sweep").unlink()
    assert job.wait(60) == status
    check_cleanup(tmp_path)


def test_repeated_sigterm_does_not_interrupt_the_cleanup(start_job, tmp_path):
    job = start_job(["sweep", "node_exit"])
    pids = [job.pid, read_pid(tmp_path, "task")]
    send_signal([*pids, read_pid(tmp_path, "sweep")], signal.SIGTERM)
    wait_until((tmp_path / "reached_node_exit").exists)
    wait_until((tmp_path / "reached_scancel").exists)
    send_signal(pids, signal.SIGTERM)
    (tmp_path / "block_node_exit").unlink()
    assert job.wait(60) != 0
    check_cleanup(tmp_path)


def test_sigterm_to_the_batch_shell_stops_the_sweep(start_job, tmp_path):
    job = start_job(["sweep"])
    job.terminate()
    assert job.wait(60) != 0
    check_cleanup(tmp_path)


def test_job_ends_if_the_sweep_fails_before_the_nodes_start(start_job, tmp_path):
    job = start_job(["srun"], sweep_status=2)
    wait_until((tmp_path / "reached_scancel").exists)
    (tmp_path / "block_srun").unlink()
    assert job.wait(60) == 2
    check_cleanup(tmp_path)
