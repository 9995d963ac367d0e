"""Fixtures shared by the tests that drive the built program."""

import os

import pytest
from program import PROGRAM
from studies import run_sweep

# The Python package runs this program.
os.environ["ORBITWARP_PROGRAM"] = str(PROGRAM)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Spreads the long_running tests evenly over the first third of the others.

    xdist sends each worker a batch of consecutive tests, so adjacent ones would run serially.
    """
    long_items = [item for item in items if item.get_closest_marker("long_running")]
    items[:] = [item for item in items if not item.get_closest_marker("long_running")]
    end_index = len(items) // 3 + len(long_items)
    for index, item in enumerate(long_items):
        items.insert(index * end_index // len(long_items), item)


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
