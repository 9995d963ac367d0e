"""The presets with a million subscribers, reduced to a size that the reference simulator runs."""

import json
import tomllib

import pytest
from program import SCENARIOS, run_orbitwarp
from reference_comparison import compare_with_reference

# Keeps every table and key. The terminals are close together, so that cells are shared and split.
REPLACEMENTS = {
    "duration_s = 1200": "duration_s = 3",
    "epoch_s = 15": "epoch_s = 1",
    "planes = 72": "planes = 18",
    "planes = 60": "planes = 6",
    "planes = 48": "planes = 4",
    "planes = 36": "planes = 4",
    "per_satellite = 48": "per_satellite = 3",
    "cell_diameter_km = 24": "cell_diameter_km = 500",
    "count = 1000000": "count = 1500",
    "flows = 600000": "flows = 24",
    "flows = 400000": "flows = 100",
    "flows = 40000\n": "flows = 6\n",
    "flows = 100000\n": "flows = 30\n",
    "flows = 1000\n": "flows = 10\n",
    "start_s = 300": "start_s = 0.8",
    "stop_s = 600": "stop_s = 2.2",
    "packet_sample = 10000": "packet_sample = 1",
    "hop_sample = 0": "hop_sample = 1",
}


@pytest.mark.parametrize("preset", ["subscribers", "subscribers-applications", "backbone"])
def test_reduced_preset_agrees_with_reference_simulator(tmp_path, preset):
    text = run_orbitwarp("init", preset, "--output", "-").stdout
    assert text == (SCENARIOS / f"{preset}.toml").read_text()
    text = text.replace("think_s = 24", "think_s = 2")
    for original, replacement in REPLACEMENTS.items():
        assert original in text
        text = text.replace(original, replacement)
    scenario = tmp_path / "reduced.toml"
    scenario.write_text(text)
    run_orbitwarp("run", scenario, "--output", tmp_path / "run", "--processes=3")
    compare_with_reference(scenario, tmp_path / "run")
    summary = json.loads((tmp_path / "run/stats/summary.json").read_text())
    active_tables = [table["name"] for table in summary["traffic"] if table["packets_delivered"]]
    assert active_tables == [table["name"] for table in tomllib.loads(text)["traffic"]]
