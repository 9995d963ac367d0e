"""A run that was killed between its first manifest and its inputs."""

import pytest
from program import run_orbitwarp
from reference_comparison import run_with_failpoints
from small_runs import SMALL_SCENARIO

RUN_ARGUMENTS = ["run", SMALL_SCENARIO, "--set=duration_s=1", "--processes=1"]


@pytest.fixture
def killed_run(tmp_path):
    directory = tmp_path / "killed"
    run_with_failpoints(["run_after_first_manifest"], *RUN_ARGUMENTS, "--output", directory)
    assert (directory / "manifest.json").exists() and not (directory / "input").exists()
    return directory


def test_compare_treats_the_run_as_unfinished(tmp_path, killed_run):
    run_orbitwarp(*RUN_ARGUMENTS, "--output", tmp_path / "finished")
    result = run_orbitwarp("compare", tmp_path, "--allow-unfinished", "--format=csv")
    assert f"{killed_run} is unfinished: it has no statistics" in result.stderr
    assert result.stdout == run_orbitwarp("compare", tmp_path / "finished", "--format=csv").stdout


def test_readers_explain_how_to_continue_the_run(killed_run):
    for command, *arguments in [["export", "packets"], ["run", "--resume", "--output", killed_run]]:
        result = run_orbitwarp(command, killed_run, *arguments, expected_status=1)
        assert "repeat that command, with --resume" in result.stderr
