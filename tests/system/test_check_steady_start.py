"""`check` skips the steady start of many terminals only where the connectivity is the same."""

import json

import pytest
from program import run_orbitwarp

SCENARIO = """
duration_s = 60
epoch_s = 15
gateways = { count = 10, antennas = 1 }
terminals = { count = 100000 }
handover.scheme = "cell_capacity"
traffic = [{ name = "calls", pattern = "terminal_pairs", flows = 20000, rate_pps = 1 }]
[[shells]]
altitude_km = 550
inclination_deg = 53
planes = 24
satellites_per_plane = 24
"""
ESTIMATES = ["packets", "packet_events", "disk_bytes", "memory_bytes", "divisible_memory_bytes"]
# No satellite reaches this limit, but any limit makes `check` run the steady start.
UNREACHABLE_LIMIT = "handover.max_terminals_per_satellite=100000"


def run_check(scenario, *settings):
    options = [f"--set={setting}" for setting in settings]
    return json.loads(run_orbitwarp("check", scenario, "--json", "--processes=2", *options).stdout)


@pytest.mark.parametrize("topology", ["grid", "none"])
def test_results_match_those_with_the_steady_start(tmp_path, topology):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SCENARIO)
    actual = run_check(scenario, f"lasers.topology={topology}")
    expected = run_check(scenario, f"lasers.topology={topology}", UNREACHABLE_LIMIT)
    for name in ESTIMATES:
        assert actual.pop(name) == pytest.approx(expected.pop(name), rel=0.05), name
    assert actual == expected
