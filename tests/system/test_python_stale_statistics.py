"""The Python package reads the last commit of a run whose stats/ is missing or older."""

import shutil

import pytest
from small_runs import run_scenario

import orbitwarp


@pytest.mark.parametrize("has_earlier_statistics", [False, True])
def test_statistics_cover_the_committed_time(tmp_path, has_earlier_statistics):
    run = orbitwarp.Run(run_scenario(tmp_path / "run", "duration_s=2", "epoch_s=1"))

    def read_results():
        return run.read_summary(), run.read_execution(), run.read_statistics("epochs").to_dict()

    expected = read_results()
    shutil.rmtree(run.directory / "stats")
    (run.directory / "run.json").unlink()
    if has_earlier_statistics:
        prefix = run_scenario(tmp_path / "prefix", "duration_s=1", "epoch_s=1")
        for name in ("stats", "run.json"):
            shutil.move(prefix / name, run.directory)
    assert read_results() == expected
