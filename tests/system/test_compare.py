"""`orbitwarp compare`."""

import csv
import io
import math
import shutil

import pytest
import scipy.stats
from program import run_orbitwarp
from studies import FORMULA_NAME, compare_as_json, read_summary


def compute_loss_percent(traffic, reasons):
    dropped = traffic["measured"]["packets_dropped"]
    ended_count = traffic["measured"]["packets_delivered"] + sum(dropped.values())
    return 100 * sum(dropped[reason] for reason in reasons) / ended_count


def test_values_come_from_the_summaries(finished_sweep):
    comparison = compare_as_json(finished_sweep)
    assert comparison["varied_settings"] == ["handover.scheme", "routing.scheme"]
    assert comparison["warnings"] == []
    summary = read_summary(finished_sweep / "03-random-shortest_delay-seed2")
    total, (peer, _, tcp) = summary["total"], summary["traffic"]
    expected = {
        ("(all)", "delay_p99_ms"): total["delay_ns"]["p99"] / 1e6,
        ("(all)", "loss_percent"): compute_loss_percent(total, total["packets_dropped"]),
        ("(all)", "handovers"): summary["handovers"],
        ("(all)", "time_without_service_s"): summary["time_without_service_s"],
        ("(all)", "peak_link_utilization_percent"): 100 * summary["peak_link_utilization"],
        ("peer", "delay_p50_ms"): peer["delay_ns"]["p50"] / 1e6,
        ("peer", "loss_link_loss_percent"): compute_loss_percent(peer, ["link_loss"]),
        ("peer", "goodput_mbps"): peer["packets_delivered"] * 1200 * 8 / 60 / 1e6,
        ("peer", "reordered_percent"): 100 * peer["packets_reordered"] / peer["packets_delivered"],
        (FORMULA_NAME, "rtt_p50_ms"): tcp["rtt_ns"]["p50"] / 1e6,
        (FORMULA_NAME, "transfer_p95_ms"): tcp["transfer_time_ns"]["p95"] / 1e6,
    }
    actual = {
        (row["traffic"], row["metric"]): row["seed_values"]["2"]
        for row in comparison["results"]
        if row["label"] == "random, shortest_delay" and (row["traffic"], row["metric"]) in expected
    }
    assert actual == pytest.approx(expected)


def test_intervals_agree_with_scipy(finished_sweep):
    results = compare_as_json(finished_sweep, "--baseline", "handover.scheme=random")["results"]
    baselines = {(row["traffic"], row["metric"]): row for row in results if row["variant"] == "C"}
    verdicts = set()
    for row in results:
        values = list(row["seed_values"].values())
        baseline = list(baselines[row["traffic"], row["metric"]]["seed_values"].values())
        if len({a - b for a, b in zip(values, baseline)}) == 1:
            continue  # SciPy has no interval for a variance of 0.
        paired = scipy.stats.ttest_rel(values, baseline)
        low, high = paired.confidence_interval(0.95)
        deviation = math.sqrt((scipy.stats.tvar(values) + scipy.stats.tvar(baseline)) / 2)
        differences = [value - other for value, other in zip(values, baseline)]
        if min(map(abs, differences)) <= min(deviation / 1000, scipy.stats.tstd(differences)):
            unseen_half_width = scipy.stats.t.ppf(0.975, paired.df) * deviation / len(values)
            widening = math.hypot((high - low) / 2, unseen_half_width) - (high - low) / 2
            low, high = low - widening, high + widening
        interval = (row["difference_low"], row["difference_high"])
        assert interval == pytest.approx((low, high), rel=1e-6)
        assert (row["verdict"] == "not_significant") == (low <= 0 <= high)
        half_width = scipy.stats.t.ppf(0.975, len(values) - 1) * scipy.stats.sem(values)
        assert row["mean_high"] == pytest.approx(math.fsum(values) / len(values) + half_width)
        verdicts.add(row["verdict"])
    assert {"better", "not_significant"} <= verdicts


def test_csv_has_the_json_rows_with_formulas_as_text(finished_sweep):
    output = run_orbitwarp("compare", finished_sweep, "--format", "csv").stdout
    rows = list(csv.DictReader(io.StringIO(output)))
    results = compare_as_json(finished_sweep)["results"]
    assert [float(row["mean"]) for row in rows] == [row["mean"] for row in results]
    assert rows[-1]["traffic"] == "'" + FORMULA_NAME
    assert rows[-1]["routing.scheme"] == "min_hop"


def test_table_has_loss_beside_delay_and_explains_its_marks(finished_sweep):
    table = run_orbitwarp("compare", finished_sweep, "--traffic", "peer").stdout
    (heading,) = [line for line in table.splitlines() if "delay_p50_ms" in line]
    assert "loss_percent" in heading
    assert "not significant" in table
    assert FORMULA_NAME not in table

    table = run_orbitwarp("compare", *finished_sweep.glob("*-seed1")).stdout
    assert "one seed gives no interval" in table
    assert "+-" not in table


def test_shell_pattern_gives_the_same_result_as_the_sweep_directory(finished_sweep):
    assert compare_as_json(*sorted(finished_sweep.iterdir())) == compare_as_json(finished_sweep)


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["missing"], "missing is not a directory"),
        (["."], "neither a run directory nor"),
        (["--baseline", "Z"], "handover.scheme=random"),
        (["--traffic", "pear"], "peer"),
        (["--flow", "40", "--output", "report.html"], "has 40 flows"),
    ],
)
def test_bad_arguments_are_refused(finished_sweep, tmp_path, arguments, message):
    result = run_orbitwarp("compare", finished_sweep, *arguments, expected_status=2, cwd=tmp_path)
    assert message in result.stderr


@pytest.mark.parametrize("name", ["stats/summary.json", "stats/epochs.csv", "run.json"])
def test_corrupt_file_is_named(finished_sweep, tmp_path, name):
    run = shutil.copytree(next(finished_sweep.glob("*-seed1")), tmp_path / "run")
    (run / name).write_text('{\n"format_version": 1}\n')
    result = run_orbitwarp("compare", run, "--output", tmp_path / "report.html", expected_status=2)
    assert name in result.stderr
