"""A variant that is only slower, or only drops more, is never judged better."""

import random

import pytest
from bottlenecks import make_terrestrial_network, write_scenario
from program import run_orbitwarp
from studies import compare_as_json, read_report_data, read_summary

PAIRS = [["gateway-0", "gateway-2"], ["gateway-1", "gateway-2"]]


def sweep_last_link(directory, settings, key, values, links=()):
    """Each flow crosses a short or a long link, and then the last one, which has the `values`."""
    fast = {"rate_mbps": 1000, "loss_probability": 0.01}
    links = links or [(0, 3, fast | {"delay_ms": 1}), (1, 3, fast | {"delay_ms": 40})]
    network = make_terrestrial_network([(3, 2, {"rate_mbps": 1000, "delay_ms": 1}), *links], 4)
    scenario = write_scenario(directory / "input", network | settings)
    variation = f"--vary=terrestrial_links.0.{key}={values[0]},{values[1]}"
    run_orbitwarp("sweep", scenario, variation, "--seeds=3", "--output", directory / "sweep")
    return directory / "sweep"


def list_favoring_rows(sweep):
    """The plain verdicts that favor variant B, with either baseline."""
    rows = compare_as_json(sweep)["results"]
    favoring = [row for row in rows if row["verdict"] == "better"]
    rows = compare_as_json(sweep, "--baseline=B")["results"]
    favoring += [row for row in rows if row["verdict"] == "worse"]
    return [(row["traffic"], row["metric"]) for row in favoring]


def draw_traffic(generator):
    loads = [
        {"rate_pps": 300},
        {"protocol": "ping", "rate_pps": 100},
        {"protocol": "tcp", "transfer_bytes": 30_000, "think_s": 0.2},
        {"protocol": "tcp", "transfer_bytes": 200_000, "start_s": generator.uniform(1, 2)},
        {"protocol": "tcp", "receive_window_bytes": 50_000},
    ]
    return [
        {"name": f"t{index}", "pattern": "pairs", "pairs": PAIRS * 2, **load}
        | {"stop_s": generator.choice([None, 2.05, 4])}
        for index, load in enumerate(generator.sample(loads, generator.randint(1, 3)))
    ]


@pytest.mark.parametrize("seed", [*range(24), 128])
def test_slower_or_lossier_variant_is_not_better(tmp_path, seed):
    generator = random.Random(seed)
    settings = {"seed": 10 * seed, "duration_s": 6, "epoch_s": 2}
    settings["traffic"] = draw_traffic(generator)
    settings["output"] = {"warmup_s": generator.choice([0, 2, 2]), "packet_sample": 0}
    key, values = generator.choice(
        [("delay_ms", (1, 21)), ("delay_ms", (1, 300)), ("loss_probability", (0, 0.05))]
    )
    assert list_favoring_rows(sweep_last_link(tmp_path, settings, key, values)) == []


def test_postponed_transfers_count_by_their_start(tmp_path):
    tables = [
        {"name": name, "protocol": "tcp", "pattern": "pairs", "pairs": PAIRS[:1]}
        | {"transfer_bytes": 100_000, "start_s": start_s}
        for name, start_s in [("early", 1.8), ("late", 3)]
    ]
    settings = {"duration_s": 6, "epoch_s": 2, "output": {"warmup_s": 2}, "traffic": tables}
    links = [(0, 3, {"rate_mbps": 1000, "delay_ms": 1})]
    sweep = sweep_last_link(tmp_path, settings, "delay_ms", (1, 50), links)
    assert read_summary(sweep / "02-50-seed1")["total"]["measured"]["transfers"] == 1
    rows = compare_as_json(sweep, "--traffic=(all)")["results"]
    verdicts = {row["metric"]: row["verdict"] for row in rows if row["variant"] == "B"}
    assert verdicts["transfers"] == "not_significant"
    assert verdicts["transfer_p50_ms"] == "worse"
    assert verdicts["goodput_mbps"] == "higher"
    report_rows = read_report_data(sweep / "report.html")["results"]
    assert not [row for row in report_rows if row.get("is_best") and row["variant"] == "B"]


def test_faster_variant_is_better(tmp_path):
    table = {"name": "bulk", "protocol": "tcp", "pattern": "pairs", "pairs": PAIRS[:1]}
    table |= {"receive_window_bytes": 50_000, "transfer_bytes": 200_000, "think_s": 0.01}
    settings = {"duration_s": 6, "epoch_s": 2, "output": {"warmup_s": 2}, "traffic": [table]}
    links = [(0, 3, {"rate_mbps": 1000, "delay_ms": 1})]
    rows = list_favoring_rows(sweep_last_link(tmp_path, settings, "delay_ms", (50, 10), links))
    for metric in ("delay_p99_ms", "rtt_mean_ms", "goodput_mbps", "transfers", "transfer_p50_ms"):
        assert ("bulk", metric) in rows
