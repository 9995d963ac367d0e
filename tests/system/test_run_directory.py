"""Which files a run directory keeps, and how it excludes a second writer."""

import os
import shutil
import signal
import subprocess
from contextlib import contextmanager

import pytest
from inspection import read_files, read_json
from program import PROGRAM, SCENARIOS, run_orbitwarp, wait_until

SHORT_RUN = ["run", SCENARIOS / "small.toml", "--set=duration_s=1"]
# Outlasts every test, and writes little.
LONG_RUN = [
    "run",
    SCENARIOS / "small.toml",
    "--set=duration_s=100000",
    "--set=epoch_s=1",
    "--set=output.packet_sample=0",
    "--set=output.hop_sample=0",
    "--set=output.series_flows=0",
    "--processes=1",
    "--checkpoint-interval-s=0",
    "--resume",
]


def test_resume_keeps_the_files_of_a_user(tmp_path):
    run_orbitwarp(*SHORT_RUN, "--output", tmp_path)
    trace_name = next((tmp_path / "objects").glob("*.trace")).name
    for name in [
        "input/next.toml",
        "input/notes.1.tmp",
        "input/.ipynb_checkpoints/scenario-checkpoint.toml",
        "objects/mine.trace",
        f"objects/{trace_name}.backup",
        "objects/plots/delay.png",
        "stats/flows.csv.old.tmp",
        "manifest.json.edited.tmp",
    ]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(name)
    expected_files = read_files(tmp_path)
    run_orbitwarp(*SHORT_RUN, "--output", tmp_path, "--resume")
    assert read_files(tmp_path) == expected_files


def test_resume_removes_the_temporary_file_of_every_file(tmp_path):
    run_orbitwarp(*SHORT_RUN, "--output", tmp_path)
    expected_files = read_files(tmp_path)
    for path in expected_files:
        (tmp_path / f"{path}.4321.tmp").write_text("partial")
    run_orbitwarp(*SHORT_RUN, "--output", tmp_path, "--resume")
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize(
    "arguments, name",
    [(SHORT_RUN, "manifest.json"), (["plugin", "new", "routing", "mine"], "mine.cpp")],
)
def test_dangling_symbolic_link_is_not_replaced(tmp_path, arguments, name):
    (tmp_path / name).symlink_to("unmounted/file")
    result = run_orbitwarp(*arguments, "--output", tmp_path, expected_status=2)
    assert f"{name} " in result.stderr and (tmp_path / name).is_symlink()


def test_path_need_not_be_utf8(tmp_path):
    directory = tmp_path / os.fsdecode("résultats".encode("latin-1"))
    directory.mkdir()
    options = {"cwd": directory, "errors": "replace"}
    run_orbitwarp(*SHORT_RUN, "--output=run", **options)
    run_orbitwarp("verify", directory / "run", **options)
    run_orbitwarp("sweep", *SHORT_RUN[1:], "--seeds=2", "--output", directory / "sweep", **options)
    run_orbitwarp("compare", directory / "sweep", directory / "run", "--format=json", **options)


def get_committed_ns(directory):
    path = directory / "manifest.json"
    return read_json(path)["committed_ns"] if path.exists() else 0


@contextmanager
def start_writer(directory):
    """Yields a run after its first commit."""
    start_ns = get_committed_ns(directory)
    arguments = [PROGRAM, *LONG_RUN, "--output", directory]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: get_committed_ns(directory) > start_ns)
            yield process
        finally:
            process.kill()


def create_alias(directory):
    """Returns a path with the content of `directory`, but another inode and so another flock."""
    alias = directory.with_name("alias")
    alias.mkdir()
    for path in directory.iterdir():
        (alias / path.name).symlink_to(path)
    return alias


def test_live_writer_is_detected_without_a_shared_flock(tmp_path):
    with start_writer(tmp_path / "run") as writer:
        alias = create_alias(tmp_path / "run")
        result = run_orbitwarp(*LONG_RUN, "--output", alias, expected_status=2, timeout_s=60)
        assert "another orbitwarp process is writing" in result.stderr
        start_ns = get_committed_ns(tmp_path / "run")
        wait_until(lambda: get_committed_ns(tmp_path / "run") > start_ns)
        assert writer.poll() is None


def test_suspended_writer_is_fenced_without_a_shared_flock(tmp_path):
    directory = tmp_path / "run"
    with start_writer(directory) as first:
        first.send_signal(signal.SIGSTOP)
        os.waitpid(first.pid, os.WUNTRACED)
        # The same entries in a new inode, which the first writer has not locked.
        directory.rename(tmp_path / "old")
        directory.mkdir()
        for path in list((tmp_path / "old").iterdir()):
            shutil.move(path, directory)
        with start_writer(directory) as second:
            second.send_signal(signal.SIGTERM)
            second.communicate(timeout=60)
        expected_files = read_files(directory)
        first.send_signal(signal.SIGCONT)
        _, errors = first.communicate(timeout=60)
    assert first.returncode == 1 and "has taken over" in errors
    assert expected_files.items() <= read_files(directory).items()
    with start_writer(directory):
        pass
