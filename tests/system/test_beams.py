"""Spot beams, and the schemes `cell_capacity` and `gateway_spread`."""

import io
import json

import numpy as np
import pandas as pd
import pytest
from equatorial_ring import SECOND, RingRun
from program import PROGRAM, SCENARIOS, run_orbitwarp
from reference_comparison import compare_random_scenario
from time_range_comparison import compare_time_ranges

from orbitwarp import Environment

RADIUS_KM = 6371.0088
# Satellite 2 of the ring serves three cells, with 6, 2 and 1 terminals.
LONGITUDES = [0] + 6 * [30] + 2 * [31] + [32]
TERMINALS = "name,latitude_deg,longitude_deg\n" + "".join(
    f"t{index},0,{longitude}\n" for index, longitude in enumerate(LONGITUDES)
)
CELL_CAPACITY = [
    "terminals.min_elevation_deg=0",
    "beams.per_satellite=1",
    "handover.scheme=cell_capacity",
]


def export_table(output, table):
    return pd.read_csv(io.StringIO(run_orbitwarp("export", output, table).stdout))


def run_scenario(name, output, *settings):
    options = ["--processes=2", *(f"--set={setting}" for setting in settings)]
    run_orbitwarp("run", SCENARIOS / f"{name}.toml", "--output", output, *options)
    return output


def run_three_cells(directory, *settings, terminals=TERMINALS):
    """Sends 24 Mbit/s into each cell."""
    traffic = (
        'pattern = "pairs"\npairs = [["t0", "t1"], ["t0", "t7"], ["t0", "t9"]]\n'
        'arrivals = "periodic"\nrate_pps = 2500\n'
    )
    settings = ["terminals.uplink_mbps=100", "duration_s=2", *settings]
    return RingRun(directory, *settings, traffic=traffic, terminals=terminals)


def compute_shares(terminal_counts, beam_count):
    """Finds the share per terminal by bisection."""
    low, high = 0, 1
    for _ in range(45):
        level = (low + high) / 2
        is_feasible = np.minimum(1, level * terminal_counts).sum() <= beam_count
        low, high = (level, high) if is_feasible else (low, level)
    return np.minimum(1, low * terminal_counts)


def find_cells(sites, diameter_km):
    """The formulas of docs/beams.md."""
    area_km2 = np.pi * diameter_km**2 / 4
    row_count = int(np.pi * RADIUS_KM / area_km2**0.5) // 2 * 2 + 1
    edges_deg = np.linspace(-90, 90, row_count + 1)
    row_areas_km2 = 2 * np.pi * RADIUS_KM**2 * np.diff(np.sin(np.radians(edges_deg)))
    column_counts = np.maximum(1, np.rint(row_areas_km2 / area_km2)).astype(int)
    rows = np.searchsorted(edges_deg, sites.latitude_deg) - 1
    assert row_areas_km2[rows] / column_counts[rows] == pytest.approx(area_km2, rel=0.01)
    columns = np.rint(sites.longitude_deg / 360 * column_counts[rows]) % column_counts[rows]
    return rows * column_counts.max() + columns.astype(int)


@pytest.mark.parametrize(
    "beam_count, expected_bps",
    [
        (1, [33_333_333, 11_111_111, 5_555_555]),
        (2, [50_000_000, 33_333_333, 16_666_666]),
        (3, 3 * [50_000_000]),
    ],
)
def test_beams_are_divided_in_proportion_to_terminals(tmp_path, beam_count, expected_bps):
    run = run_three_cells(tmp_path, f"beams.per_satellite={beam_count}")
    downlinks = run.export_table("transmitters").query("epoch == 1 and from_node == 2")
    assert downlinks.rate_bps.tolist() == expected_bps
    sent_bps = np.minimum(expected_bps, 24e6)
    assert 8 * downlinks.bytes.to_numpy() == pytest.approx(sent_bps, rel=0.003)
    assert downlinks.utilization.to_numpy() == pytest.approx(sent_bps / expected_bps, rel=0.003)
    assert (downlinks.drops > 0).tolist() == [rate_bps < 24e6 for rate_bps in expected_bps]
    full = downlinks.query("drops > 0")
    assert np.allclose(full.max_queue_ns, 8 * 150_000 * SECOND / full.rate_bps, rtol=0.01)
    run_orbitwarp("verify", run.output_directory)


def test_explain_names_the_cell_that_drops(tmp_path):
    run = run_three_cells(tmp_path, "beams.per_satellite=2")
    cell = run.export_table("beams").query("terminal == 33").iloc[0]
    assert (cell.latitude_deg, cell.longitude_deg) == pytest.approx((0, 32), abs=0.1)
    arguments = ["explain", run.output_directory, "--flow=2"]
    assert f"(2) downlink to cell {cell.cell:.0f}" in run_orbitwarp(*arguments).stdout
    explanation = json.loads(run_orbitwarp(*arguments, "--json").stdout)
    for entry in (explanation["drop_locations"][0], explanation["waits"][0]):
        assert entry["transmitter"]["cell"] == cell.cell
        assert (entry["load"]["rate_bps"], entry["load"]["terminal_count"]) == (16_666_666, 1)
    assert explanation["waits"][0]["max_ns"] == pytest.approx(0.072 * SECOND, rel=0.003)


@pytest.mark.parametrize("key", ["per_satellite", "per_cell", "cell_diameter_km"])
def test_zero_is_refused(key):
    arguments = ["check", SCENARIOS / "small.toml", f"--set=beams.{key}=0"]
    assert f"beams.{key}" in run_orbitwarp(*arguments, expected_status=2).stderr


@pytest.mark.release_only
@pytest.mark.parametrize("scheme", ["highest_elevation", "random"])
def test_preset_has_independently_computed_cell_rates(tmp_path, scheme):
    run_scenario("starlink-beams", tmp_path, "duration_s=0.01", f"handover.scheme={scheme}")
    terminals = export_table(tmp_path, "nodes").query("kind == 'terminal'").set_index("node")
    cells = find_cells(terminals, 24).rename("cell")
    links = export_table(tmp_path, "links").join(cells, on="node_b", how="inner").sort_index()
    shares = (
        links.groupby(["node_a", "cell"])
        .size()
        .groupby("node_a")
        .transform(lambda counts: compute_shares(counts.to_numpy(), 48) if len(counts) > 48 else 1)
    )
    cell_sums = shares.groupby("cell").transform("sum")
    # The first scheme exhausts the beams of satellites, and the second those of cells.
    assert shares.min() < 0.5 if scheme == "highest_elevation" else cell_sums.max() > 16
    expected_bps = (417e6 * shares * np.minimum(1, 8 / cell_sums)).rename("rate_bps")
    expected = links.join(expected_bps, on=["node_a", "cell"])
    beams = export_table(tmp_path, "beams")
    assert np.array_equal(beams[["satellite", "terminal"]], links[["node_a", "node_b"]])
    assert np.array_equal(beams.cell, links.cell)
    assert np.allclose(beams.rate_bps, expected.rate_bps, rtol=0, atol=3)


@pytest.mark.parametrize("seed", [3036, 3038, 3044, 3048, 3050, 3110])
def test_engine_agrees_with_reference_simulator(tmp_path, seed):
    compare_random_scenario(tmp_path, seed, varies_ground_links=True, has_beams=True)
    downlinks = export_table(tmp_path / "run", "transmitters").dropna(subset="cell")
    assert downlinks.drops.sum() > 0
    assert downlinks.groupby(["from_node", "cell"]).rate_bps.nunique().max() > 1
    text = run_orbitwarp("explain", tmp_path / "run", "--json", "--top=1000").stdout
    unexplained_drops = downlinks.groupby(["from_node", "cell"]).drops.sum()
    for location in json.loads(text)["drop_locations"]:
        downlink = location["transmitter"] or {}
        is_counted = location["reason"] in ("queue_full", "setup_overflow", "link_loss")
        if is_counted and downlink.get("cell") is not None:
            unexplained_drops[downlink["from_node"], downlink["cell"]] -= location["packets"]
    assert not unexplained_drops.any()


def test_engine_agrees_with_reference_simulator_at_constant_cell_rates(tmp_path):
    compare_random_scenario(tmp_path, 3107, varies_ground_links=True, has_beams=True)


def test_time_ranges_agree_with_reference_simulator(tmp_path):
    features = {"varies_ground_links": True, "has_beams": True}
    assert compare_time_ranges(tmp_path, 3111, forces_join=True, **features)
    assert export_table(tmp_path / "run", "transmitters").dropna(subset="cell").drops.sum() > 0


def test_environment_observes_cells_and_beams(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITWARP_PROGRAM", str(PROGRAM))
    run = run_three_cells(tmp_path, "beams.per_satellite=2", "duration_s=3")
    settings = {"beams.per_satellite": 2, "terminals.uplink_mbps": 100}
    with Environment(tmp_path / "ring.toml", settings=settings) as environment:
        observation, _ = environment.reset(seed=1)
        assert not observation["beam_count"].any()
        for _ in range(2):
            observation, *_ = environment.step(np.zeros(len(LONGITUDES), int))
    beams = run.export_table("beams").query("epoch == 2")
    assert observation["cell"].tolist() == beams.cell.tolist()
    assert observation["cell_count"][:4].tolist() == [1, 0, 3, 0]
    assert observation["beam_count"][:4] == pytest.approx([1, 0, 2, 0])
    assert observation["load"][1, 0] == pytest.approx((24 + 24 + 16.67) / 100, rel=0.03)


@pytest.mark.parametrize(
    "terminals_per_beam, per_cell, expected_sizes",
    [(6, 8, [1, 1, 2, 6]), (3, 8, [1, 1, 2, 3, 3]), (2, 2, [1, 1, 2, 3, 3])],
)
@pytest.mark.parametrize(
    "source_longitude, start_settings", [(180, []), (0, ["handover.steady_start=false"])]
)
def test_cell_capacity_gives_each_group_a_whole_beam(
    tmp_path, terminals_per_beam, per_cell, expected_sizes, source_longitude, start_settings
):
    run = run_three_cells(
        tmp_path,
        *CELL_CAPACITY,
        *start_settings,
        f"beams.per_cell={per_cell}",
        f"handover.cell_capacity.terminals_per_beam={terminals_per_beam}",
        terminals=TERMINALS.replace("t0,0,0", f"t0,0,{source_longitude}"),
    )
    beams = run.export_table("beams").query("epoch == 1")
    assert sorted(beams.groupby(["satellite", "cell"]).size()) == expected_sizes
    assert set(beams.rate_bps) == {50_000_000}
    assert run.read_summary()["handovers"] == 0


@pytest.mark.parametrize("terminals_per_beam, expected_mbps", [(6, [50]), (3, [25, 25])])
def test_cell_capacity_shares_a_beam_only_if_all_candidates_are_taken(
    tmp_path, terminals_per_beam, expected_mbps
):
    """The source keeps satellite 1 from its history, and the easternmost cell sees only 1 to 4."""
    setting = f"handover.cell_capacity.terminals_per_beam={terminals_per_beam}"
    run = run_three_cells(tmp_path, *CELL_CAPACITY, "beams.per_cell=8", setting)
    beams = run.export_table("beams").query("epoch == 1").drop_duplicates(["satellite", "cell"])
    rates_mbps = (beams.rate_bps / 1e6).groupby(beams.satellite).agg(list).to_dict()
    assert rates_mbps == {1: expected_mbps, 2: [50], 3: [50], 4: [50]}
    assert run.read_summary()["handovers"] == 0


def test_gateway_spread_relieves_a_full_uplink_without_loops(tmp_path):
    """The gateway links to satellites 1 to 3, and offers 144% of an uplink to a terminal of 2."""
    (tmp_path / "gateways.csv").write_text("name,latitude_deg,longitude_deg\ngateway,0,30\n")
    run = RingRun(
        tmp_path,
        "routing.scheme=gateway_spread",
        traffic='pattern = "from_gateway"\nflows = 300\nrate_pps = 5\n',
        tables='[gateways]\nfile = "gateways.csv"\nuplink_mbps = 10\nmin_elevation_deg = 10',
        terminals="name,latitude_deg,longitude_deg\ntarget,0,30\n",
    )
    uplinks = run.export_table("transmitters").query("from_node == 24")
    assert uplinks.query("epoch == 1").utilization.tolist() == pytest.approx([1], abs=0.01)
    assert uplinks.query("epoch == 3").utilization.tolist() == pytest.approx(3 * [0.48], abs=0.1)
    packets = run.export_packets().query(f"created_ns >= {3 * SECOND}")
    assert set(packets.path) == {(2, 25), (1, 2, 25), (3, 2, 25)}
    assert packets.groupby("flow").path.nunique().max() == 1
