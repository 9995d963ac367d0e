"""The planner's shortcuts choose the same links as the plain search of release 0.4.0."""

import hashlib

import pytest
from program import run_orbitwarp

SCENARIO = """
duration_s = 60
epoch_s = 15
gateways = { count = 10, setup_ms = 0 }
terminals = { count = 9000, setup_ms = 0 }
beams = { per_satellite = 3, per_cell = 2, cell_diameter_km = 500 }
handover.scheme = "cell_capacity"
[[shells]]
altitude_km = 550
inclination_deg = 53
planes = 30
satellites_per_plane = 30
"""
RATES = "[{elevation_deg=25,fraction=0.3},{elevation_deg=40,fraction=1}]"
# By setting: the start of the SHA-256 of the ends of all links, from release 0.4.0.
LINK_HASHES = {
    "beams.cell_diameter_km=24": "9c27c911ffce54ca",
    "beams.cell_diameter_km=1000": "ce0d1a683ea6f6d1",
    "beams=none": "882cc382c2438f4b",
    f"terminals.rate_by_elevation={RATES}": "64d1534c3028377f",
    "terminals.gso_avoidance_deg=18": "126c4a3f7b64a2ee",
    "terminals.antennas=2": "95b1045f711da038",
    "handover.max_terminals_per_satellite=20": "4b242f436a41edbd",
    "handover.scheme=longest_visibility": "a2f8e891271e6167",
}


@pytest.mark.parametrize("setting", LINK_HASHES)
def test_links_equal_those_of_the_release(tmp_path, setting):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SCENARIO)
    run_orbitwarp("run", scenario, "--set", setting, "--processes=2", "--output", tmp_path / "run")
    rows = run_orbitwarp("export", tmp_path / "run", "links").stdout.splitlines()[1:]
    ends = "\n".join(",".join(row.split(",")[:3]) for row in rows)
    assert hashlib.sha256(ends.encode()).hexdigest()[:16] == LINK_HASHES[setting]
