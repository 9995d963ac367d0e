"""Distributions, skew, load over time, regional weights and the nearest gateway."""

import numpy as np
import pytest
from equatorial_ring import PAIR, SECOND, RingRun
from program import run_orbitwarp
from scipy import stats
from small_runs import SMALL_SCENARIO, export_table, format_settings, run_scenario

TCP_PAIRS = f'protocol = "tcp"\npattern = "pairs"\npairs = {[["source", "target"]] * 20}\n'
LOAD = "load = [{ start_s = 0, fraction = 1 }, { start_s = 10, fraction = 0 }, "
LOAD += "{ start_s = 20, fraction = 0.25 }]\n"


def run_transfers(directory, keys, duration_s=40):
    settings = [f"duration_s={duration_s}", "epoch_s=10", "terminals.uplink_mbps=1000"]
    settings += ["terminals.downlink_mbps=1000", "lasers.rate_mbps=1000", "output.hop_sample=0"]
    run = RingRun(directory, *settings, traffic=TCP_PAIRS + keys)
    return run, run.export_table("transfers").sort_values(["flow", "transfer"])


@pytest.mark.parametrize(
    "name, shape, expected",
    [
        ("exponential", 0, stats.expon()),
        ("lognormal", 1.2, stats.lognorm(1.2, scale=np.exp(-0.72))),
        ("pareto", 1.8, stats.pareto(1.8, scale=0.8 / 1.8)),
    ],
)
def test_sizes_and_pauses_follow_their_distribution(tmp_path, name, shape, expected):
    keys = "transfer_bytes = 5000\nthink_s = 0.2\nstop_s = 35\n"
    for prefix in ("transfer", "think"):
        keys += f'{prefix}_distribution = "{name}"\n{prefix}_shape = {shape}\n'
    run, transfers = run_transfers(tmp_path, keys)
    pauses_ns = (transfers.started_ns - transfers.groupby("flow").finished_ns.shift()).dropna()
    assert expected.mean() == pytest.approx(1) and len(pauses_ns) > 1500
    assert stats.kstest(transfers.bytes / 5000, expected.cdf).statistic < 0.04
    assert stats.kstest(pauses_ns / (0.2 * SECOND), expected.cdf).statistic < 0.04
    assert run.read_summary()["total"]["goodput_bytes"] == transfers.bytes.sum()


def test_skew_divides_the_pauses_of_tcp(tmp_path):
    keys = 'transfer_bytes = 1\nthink_s = 2\nthink_distribution = "constant"\nrate_skew = 0.8'
    _, transfers = run_transfers(tmp_path, keys)
    weights = np.arange(1, 21) ** -0.8
    first_starts_s = transfers.groupby("flow").started_ns.min() / SECOND
    assert list(first_starts_s) == pytest.approx(2 * weights.mean() / weights, rel=1e-5)


def test_transfers_start_in_proportion_to_the_load(tmp_path):
    _, transfers = run_transfers(tmp_path, f"transfer_bytes = 1\nthink_s = 1\n{LOAD}", 60)
    counts, _ = np.histogram(transfers.started_ns / SECOND, [0, 10, 20, 60])
    assert list(counts) == pytest.approx([180, 0, 195], rel=0.15)


@pytest.mark.parametrize("arrivals, tolerance", [("poisson", 0.06), ("periodic", 0.002)])
def test_packets_follow_the_load(tmp_path, arrivals, tolerance):
    traffic = f'{PAIR}arrivals = "{arrivals}"\nrate_pps = 400\n{LOAD}'
    run = RingRun(tmp_path, "duration_s=41", traffic=traffic)
    counts, _ = np.histogram(run.export_table("packets").created_ns / SECOND, [0, 10, 20, 40])
    assert list(counts) == pytest.approx([4000, 0, 2000], rel=tolerance)


def test_time_ranges_follow_the_load(tmp_path):
    load = f"traffic.peer.{LOAD}".replace(" = [", "=[")
    expected = run_scenario(tmp_path / "whole", load)
    options = ["--time-ranges=3", "--processes=3", f"--set={load}"]
    run_orbitwarp("run", SMALL_SCENARIO, *options, "--output", tmp_path / "ranges")
    for name in ("flows.csv", "epochs.csv"):
        path = f"stats/{name}"
        assert (tmp_path / "ranges" / path).read_text() == (expected / path).read_text()


def test_region_weights_multiply_the_population(tmp_path):
    def count_northern_terminals(weight):
        region = f"{{latitude_deg=90, longitude_deg=0, radius_km=10007, weight={weight}}}"
        settings = ["duration_s=0.1", "terminals.count=5000", "terminals.scatter_km=0"]
        settings.append(f"terminals.region_weights=[{region}]")
        nodes = export_table(run_scenario(tmp_path / str(weight), *settings), "nodes")
        return (nodes.query("kind == 'terminal'").latitude_deg > 0).sum()

    unweighted, weighted = count_northern_terminals(1), count_northern_terminals(0.1)
    expected_odds = 0.1 * unweighted / (5000 - unweighted)
    assert weighted / (5000 - weighted) == pytest.approx(expected_odds, rel=0.15)
    assert count_northern_terminals(0) == 0


def test_any_gateway_is_the_one_that_the_patterns_choose(tmp_path):
    pairs = [["any_gateway", f"terminal-{index}"] for index in range(500)]
    settings = ["duration_s=0.1", "traffic.peer.pattern=pairs", f"traffic.peer.pairs={pairs}"]
    flows = np.genfromtxt(
        run_scenario(tmp_path, *settings) / "stats/flows.csv", delimiter=",", names=True
    )
    gateways = dict(zip(flows["destination"][500:1000], flows["source"][500:1000]))
    assert [gateways[site] for site in flows["destination"][:500]] == list(flows["source"][:500])


@pytest.mark.parametrize(
    "settings, expected_message",
    [
        (["load=[{start_s=5, fraction=1}, {start_s=5, fraction=0}]"], "is not after"),
        (["load=[{start_s=0, fraction=2}]"], "fraction"),
        (["load=[{start_s=0, fraction=1}]", "arrivals=on_off"], "cannot be combined"),
        (["think_distribution=pareto", "think_shape=1"], "think_shape"),
        (["pattern=pairs", 'pairs=[["gateway-1", "any_gateway"]]'], "a terminal at the other end"),
    ],
)
def test_invalid_keys_are_refused(settings, expected_message):
    options = format_settings(f"traffic.peer.{setting}" for setting in settings)
    error = run_orbitwarp("check", SMALL_SCENARIO, *options, expected_status=2).stderr
    assert expected_message in error
