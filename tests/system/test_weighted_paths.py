"""Schemes that read the demand and add weighted paths, in whole runs."""

import json
from functools import partial

import pytest
from loopback_cluster import FailpointCluster
from path_comparison import PATH_SCHEMES, compare_scattered_paths, select_path_scheme
from plugin_comparison import build_arbitrary_library
from program import SCENARIOS, run_orbitwarp
from reference_comparison import compare_random_scenario
from time_range_comparison import compare_time_ranges

FEATURES = [
    {},
    {"has_servers": True},
    {"revises_routes": True},
    {"varies_ground_links": True, "has_beams": True},
]
# The lasers of the shortest paths overflow, while most others are idle.
CONGESTED_SCENARIO = """
duration_s = 12
epoch_s = 2
shells = [
  { altitude_km = 1200, inclination_deg = 53, planes = 16, satellites_per_plane = 16, phasing = 1 }
]
lasers = { rate_mbps = 2, queue_bytes = 30000 }
terminals = { count = 400, placement = "uniform", max_latitude_deg = 45, min_elevation_deg = 10 }
traffic = [{ name = "calls", pattern = "terminal_pairs", flows = 2000, rate_pps = 6 }]
output.warmup_s = 4
"""


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return build_arbitrary_library(tmp_path_factory.mktemp("plugin"), "paths")


@pytest.mark.parametrize("scheme", PATH_SCHEMES)
def test_engine_agrees_with_reference_simulator(tmp_path_factory, library, scheme):
    for index, features in enumerate(2 * FEATURES if scheme == "arbitrary_paths" else FEATURES):
        seed = 10 * PATH_SCHEMES.index(scheme) + index
        select_scheme = partial(select_path_scheme, library, scheme, seed)
        directory = tmp_path_factory.mktemp(f"seed{seed}-")
        compare_random_scenario(directory, seed, edit_settings=select_scheme, **features)


def test_scattered_units_agree_with_reference_simulator(tmp_path_factory, library):
    for seed in range(6):
        directory = tmp_path_factory.mktemp(f"seed{seed}-")
        compare_scattered_paths(library, "arbitrary_paths", directory, seed, has_servers=seed > 3)


def test_cluster_agrees_with_reference_simulator(tmp_path_factory, library):
    with FailpointCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        for seed in range(3):
            select_scheme = partial(select_path_scheme, library, "arbitrary_paths", seed)
            directory = tmp_path_factory.mktemp(f"seed{seed}-")
            compare_random_scenario(
                directory, seed, cluster=cluster, edit_settings=select_scheme, has_servers=True
            )


def test_paths_without_demand_run_in_time_ranges(tmp_path, library):
    select_scheme = partial(select_path_scheme, library, "arbitrary_paths_per_packet", 0)
    compare_time_ranges(tmp_path, 1, edit_settings=select_scheme)


def test_min_max_utilization_avoids_the_loss_of_shortest_paths(tmp_path):
    scenario = tmp_path / "congested.toml"
    scenario.write_text(CONGESTED_SCENARIO)

    def measure_loss(scheme):
        output = tmp_path / scheme
        run_orbitwarp("run", scenario, "--output", output, f"--set=routing.scheme={scheme}")
        return json.loads((output / "stats/summary.json").read_text())["total"]["loss"]

    assert measure_loss("shortest_delay") > 0.1
    assert measure_loss("min_max_utilization") < 0.01
    result = run_orbitwarp("plugin", "test", scenario, "--set=routing.scheme=min_max_utilization")
    assert "identical" in result.stdout


def test_demand_age_is_validated():
    check = partial(run_orbitwarp, "check", SCENARIOS / "small.toml")
    assert "demand_age" in check("--set=routing.demand_age=1", expected_status=2).stderr
    assert "demand_age" in check("--set=routing.demand_age=3").stderr
    scheme = "--set=routing.scheme=min_max_utilization"
    assert "demand_age" not in check("--set=routing.demand_age=3", scheme).stderr
