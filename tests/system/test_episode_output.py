"""A finished episode is saved, or kept in a directory that the error names."""

import os
import re
import sys

import pytest
from program import REPOSITORY, SCENARIOS, run_orbitwarp

from orbitwarp import Environment, OrbitWarpError

SCENARIO = SCENARIOS / "small.toml"


@pytest.mark.parametrize("mount_arguments", ["-t tmpfs tmpfs", "--bind volume"])
def test_mount_point_is_refused_before_the_first_step(tmp_path, mount_arguments):
    script = f'mkdir volume results && mount {mount_arguments} results && exec "$@"'
    code = f"import orbitwarp; orbitwarp.Environment({str(SCENARIO)!r}, output='results')"
    result = run_orbitwarp(
        *["--map-root-user", "--mount", "sh", "-c", script, "sh", sys.executable, "-c", code],
        program="unshare",
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")},
        expected_status=1,
    )
    assert "InputError" in result.stderr and "results is a mount point" in result.stderr


def test_episode_that_cannot_be_renamed_is_kept(tmp_path):
    # The suffix of a second episode makes the name too long.
    output = tmp_path / ("e" * os.pathconf(tmp_path, "PC_NAME_MAX"))
    settings = {"duration_s": 1, "epoch_s": 1}
    with Environment(SCENARIO, output=output, name="mine", settings=settings) as environment:
        observation, _ = environment.reset(seed=1)
        (output / "first_episode").mkdir(parents=True)
        with pytest.raises(OrbitWarpError, match="it is kept in") as error:
            environment.step(observation["mask"].argmax(axis=1))
    run_orbitwarp("verify", re.search(r"kept in (\S+)", str(error.value))[1])


def test_working_directory_is_refused_as_output(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(OrbitWarpError, match="is the working directory"):
        Environment(SCENARIO, output=".")
