"""Fixtures shared by the tests that drive the built program."""

import os

import pytest
from program import PROGRAM
from studies import run_sweep

# The Python package runs this program.
os.environ["ORBITWARP_PROGRAM"] = str(PROGRAM)


@pytest.fixture(scope="session")
def finished_sweep(tmp_path_factory):
    """The directory of a sweep of four variants and three seeds. Tests must not change it."""
    directory = tmp_path_factory.mktemp("study")
    run_sweep(
        directory,
        "--vary=handover.scheme=highest_elevation,random",
        "--vary=routing.scheme=shortest_delay,min_hop",
        "--seeds=3",
    )
    return directory / "sweep"
