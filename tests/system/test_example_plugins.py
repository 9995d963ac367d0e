"""The schemes of examples/plugins."""

import io
import json

import numpy as np
import pandas as pd
import pytest
from plugin_projects import build_example_plugins
from program import run_orbitwarp
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import maximum_bipartite_matching
from small_runs import format_settings

SATELLITE_COUNT = 400
TERMINAL_COUNT = 150


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    return build_example_plugins(tmp_path_factory.mktemp("plugins") / "examples")


def export_table(run_directory, table):
    return pd.read_csv(io.StringIO(run_orbitwarp("export", run_directory, table).stdout))


def list_ground_links(scenario, output_directory, *settings):
    options = [f"--set={setting}" for setting in settings]
    run_orbitwarp("run", scenario, "--output", output_directory, "--processes=1", *options)
    return export_table(output_directory, "links").query(f"node_b >= {SATELLITE_COUNT}")


@pytest.mark.parametrize("scheme", ["minimum_dwell", "maximum_matching"])
def test_example_plugins_pass_plugin_test(scenario, scheme):
    settings = [f"--set=handover.scheme={scheme}", "--set=handover.max_terminals_per_satellite=2"]
    assert "identical" in run_orbitwarp("plugin", "test", scenario, *settings).stdout


@pytest.mark.parametrize("limit", [1, 2])
def test_maximum_matching_serves_as_many_terminals_as_scipy(scenario, tmp_path, limit):
    setting = f"handover.max_terminals_per_satellite={limit}"
    greedy = list_ground_links(scenario, tmp_path / "greedy", setting)
    matched = list_ground_links(
        scenario, tmp_path / "matched", setting, "handover.scheme=maximum_matching"
    )
    # A gateway with enough antennas, at the position of a terminal, links to all its candidates.
    sites = export_table(tmp_path / "matched", "nodes").query("kind == 'terminal'")
    sites["name"] = "gateway-of-" + sites["name"]
    sites[["name", "latitude_deg", "longitude_deg"]].to_csv(tmp_path / "sites.csv", index=False)
    candidates = list_ground_links(
        scenario, tmp_path / "all", f"gateways.file={tmp_path}/sites.csv", "gateways.antennas=100"
    ).query(f"node_b < {SATELLITE_COUNT + TERMINAL_COUNT}")

    expected_counts = []
    for _, links in candidates.groupby("epoch"):
        graph = csr_matrix(np.tile(pd.crosstab(links.node_b, links.node_a), limit))
        expected_counts.append((maximum_bipartite_matching(graph) >= 0).sum())
    assert matched.groupby("epoch").size().tolist() == expected_counts
    assert len(matched) > len(greedy)


def run_downloads(scenario, output_directory, algorithm, *settings):
    """Returns the summary of bulk transfers and videos, whose handovers lose packets."""
    keys = f'pattern = "terminal_pairs", flows = 6, congestion_control = "{algorithm}"'
    tables = f'{{name = "bulk", protocol = "tcp", {keys}}}, '
    tables += f'{{name = "tv", application = "video", {keys}}}'
    settings += (f"traffic=[{tables}]", "duration_s=20", "epoch_s=4", "handover.scheme=random")
    settings += ("routing.scheme=shortest_delay", "terminals.during_setup=drop")
    options = format_settings([*settings, "output.packet_sample=0", "terminals.queue_bytes=30000"])
    run_orbitwarp("run", scenario, "--output", output_directory, "--processes=1", *options)
    return json.loads((output_directory / "stats/summary.json").read_text())


def test_cubic_as_a_plugin_gives_the_built_in_results(scenario, tmp_path):
    expected = run_downloads(scenario, tmp_path / "built-in", "cubic")
    assert expected["total"]["loss"] > 0
    assert run_downloads(scenario, tmp_path / "plugin", "plugin_cubic") == expected


def test_handover_freeze_keeps_more_goodput_than_cubic(scenario, tmp_path):
    cubic, freeze = (
        run_downloads(scenario, tmp_path / name, name)["traffic"][0]["goodput_bps"]
        for name in ("cubic", "handover_freeze")
    )
    assert freeze > 1.05 * cubic


def test_two_paths_changes_routes_once_it_has_a_demand(scenario, tmp_path):
    setting = "--set=routing.scheme=two_paths"
    assert "identical" in run_orbitwarp("plugin", "test", scenario, setting).stdout
    tables = []
    for scheme in ("two_paths", "shortest_delay"):
        output = tmp_path / scheme
        run_orbitwarp("run", scenario, "--output", output, f"--set=routing.scheme={scheme}")
        tables.append(export_table(output, "links"))
    differing_epochs = tables[0].epoch[(tables[0] != tables[1]).any(axis=1)]
    assert set(differing_epochs) == {2, 3, 4, 5}
