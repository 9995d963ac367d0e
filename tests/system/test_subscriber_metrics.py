"""The worst subscribers, regions, intervals, a user's metrics and samples by table."""

import json
import math

import pandas as pd
import pytest
from program import run_orbitwarp
from small_runs import SMALL_SCENARIO, explain_run, export_table, format_settings, run_scenario

SECOND = 10**9
LOSSY = ["duration_s=60", "terminals.loss_probability=0.02", "traffic.peer.delivery_gaps=true"]


@pytest.fixture(scope="module")
def lossy_run(tmp_path_factory):
    return run_scenario(tmp_path_factory.mktemp("lossy"), *LOSSY, "output.warmup_s=15")


@pytest.fixture(scope="module")
def measured_packets(lossy_run):
    """Those of the table `download`."""
    packets = export_table(lossy_run, "packets").query(f"flow < 500 and ended_ns >= {15 * SECOND}")
    is_lost = packets.outcome != "delivered"
    delays_ms = (packets.ended_ns - packets.created_ns) / 1e6
    return packets.assign(loss_percent=100 * is_lost, delay_ms=delays_ms.mask(is_lost))


def read_results(*arguments):
    comparison = json.loads(run_orbitwarp("compare", *arguments, "--json").stdout)
    return pd.DataFrame(comparison["results"])


def read_means(run, traffic, *options):
    return read_results(run, *options).set_index("traffic").loc[traffic].set_index("metric")["mean"]


def test_worst_subscribers_and_fairness_follow_from_the_packets(lossy_run, measured_packets):
    means = read_means(lossy_run, "download")
    subscribers = measured_packets.groupby("destination")
    for column, metric in (("loss_percent", "loss_percent"), ("delay_ms", "delay_mean_ms")):
        values = subscribers[column].mean().dropna()
        for percent in (1, 5):
            expected = values.nlargest(math.ceil(len(values) * percent / 100)).mean()
            assert means[f"worst{percent}_{metric}"] == pytest.approx(expected)
    goodputs = subscribers.delay_ms.count() / subscribers.flow.nunique()
    expected = goodputs.sum() ** 2 / (len(goodputs) * (goodputs**2).sum())
    assert means["goodput_fairness"] == pytest.approx(expected)


def test_region_has_the_packets_of_its_subscribers(lossy_run, measured_packets):
    means = read_means(lossy_run, "download in south", "--region=south=-90,0,10007.557")
    sites = export_table(lossy_run, "nodes").query("latitude_deg < 0").node
    packets = measured_packets[measured_packets.destination.isin(sites)]
    assert 0 < len(packets) < len(measured_packets)
    assert means["loss_percent"] == pytest.approx(packets.loss_percent.mean())
    assert means["delay_mean_ms"] == pytest.approx(packets.delay_ms.mean())


def test_interval_has_the_packets_that_end_in_it(lossy_run, measured_packets, tmp_path):
    options = ["--from-s=30", "--to-s=45", "--output", tmp_path / "report.html"]
    means = read_means(lossy_run, "download", *options)
    packets = measured_packets[measured_packets.ended_ns // (15 * SECOND) == 2]
    assert means["loss_percent"] == pytest.approx(packets.loss_percent.mean())
    assert means["delay_mean_ms"] == pytest.approx(packets.delay_ms.mean())
    assert means["delay_p95_ms"] == pytest.approx(packets.delay_ms.quantile(0.95), rel=0.016)
    assert means["goodput_mbps"] == pytest.approx(packets.delay_ms.count() * 9600e-6 / 15)
    assert "from 30 s to 45 s" in (tmp_path / "report.html").read_text()


def test_explanation_of_an_interval_has_its_drops(lossy_run):
    packets = export_table(lossy_run, "packets", "--from-s=15", "--to-s=45")
    drops = packets[packets.outcome != "delivered"]
    explanation = explain_run(lossy_run, "--from-s=20", "--to-s=40")
    assert (explanation["from_ns"], explanation["to_ns"]) == (15 * SECOND, 45 * SECOND)
    assert explanation["packets_dropped"] == explanation["saved_drops"] == len(drops)
    assert explanation["drops_by_reason"] == drops.outcome.value_counts().to_dict()
    flow_counts = {flow["flow"]: flow["packets_dropped"] for flow in explanation["flows"]}
    assert flow_counts == drops.flow.value_counts().to_dict()
    text = run_orbitwarp("explain", lossy_run, "--flow=0", "--from-s=15", "--to-s=45").stdout
    assert f"{flow_counts[0]} dropped" in text


@pytest.mark.parametrize(
    "options, expected_message",
    [
        (["--from-s=20"], "use 15 or 30"),
        (["--to-s=15"], "measured from 15 s to 60 s"),
        (["--from-s=30", "--to-s=15"], "is less than"),
        (["--region=Europe"], "as in Europe=48,10,1500"),
        (["--region=Europe=100,0,5"], "as in Europe=48,10,1500"),
    ],
)
def test_invalid_selection_is_refused(lossy_run, options, expected_message):
    result = run_orbitwarp("compare", lossy_run, *options, expected_status=2)
    assert expected_message in result.stderr


@pytest.mark.parametrize("layout", [["--processes=3"], ["--processes=3", "--time-ranges=3"]])
def test_delivery_gaps_do_not_depend_on_the_layout(lossy_run, tmp_path, layout):
    settings = format_settings([*LOSSY, "output.warmup_s=15"])
    run_orbitwarp("run", SMALL_SCENARIO, *settings, *layout, "--output", tmp_path)
    expected = pd.read_csv(lossy_run / "stats/flow_metrics.csv")
    assert len(expected) == 300 and expected.longest_gap_ns.min() > 0.5 * SECOND
    assert pd.read_csv(tmp_path / "stats/flow_metrics.csv").equals(expected)
    assert read_results(tmp_path, "--from-s=30").equals(read_results(lossy_run, "--from-s=30"))


@pytest.mark.parametrize("delimiter, decimal, prefix", [(",", ".", ""), (";", ",", "\ufeffA\n")])
def test_metrics_of_a_user_are_paired_by_seed(finished_sweep, tmp_path, delimiter, decimal, prefix):
    variants = json.loads(run_orbitwarp("compare", finished_sweep, "--json").stdout)["variants"]
    rows = [
        {"Run": run["directory"].split("/")[-1], "cost:lower": run["seed"] * (10 + index / 2)}
        for index, variant in enumerate(variants)
        for run in variant["runs"]
    ]
    path = tmp_path / "metrics.csv"
    path.write_text(prefix + pd.DataFrame(rows).to_csv(sep=delimiter, decimal=decimal, index=False))
    results = read_results(finished_sweep, "--metrics", path).query("metric == 'cost'")
    assert list(results["mean"]) == [20, 21, 22, 23]
    assert list(results.difference.dropna()) == [1, 2, 3]


def test_each_title_of_a_metrics_file_gives_one_metric(lossy_run, tmp_path):
    path = tmp_path / "metrics.csv"
    path.write_text(f"run,Cost : Lower,handovers,own_handovers\n{lossy_run},1,2,3")
    means = read_means(lossy_run, "(all)", "--metrics", path)
    assert list(means[["Cost", "own_handovers", "own_own_handovers"]]) == [1, 2, 3]


@pytest.mark.parametrize(
    "text, expected_message",
    [
        ("name,cost\n{run},1", "expected a header with the column `run`"),
        ("run,cost\nother,1", "no row names one of the compared runs"),
        ("run,cost\n{run},1\n{run},2", "metrics.csv:3"),
        ("run,cost\n{run},3 ms", "metrics.csv:2"),
        ("run,traffic,cost\n{run},video,1", 'has no traffic table "video"'),
        ("run,cost,cost:lower\n{run},1,2", "two columns are named cost"),
    ],
)
def test_invalid_metrics_file_is_refused(lossy_run, tmp_path, text, expected_message):
    path = tmp_path / "metrics.csv"
    path.write_text(text.format(run=lossy_run))
    result = run_orbitwarp("compare", lossy_run, "--metrics", path, expected_status=2)
    assert expected_message in result.stderr


def test_each_table_keeps_its_own_sample(tmp_path):
    def export_tables(name, *settings):
        run = run_scenario(tmp_path / name, "duration_s=20", *settings)
        run_orbitwarp("verify", run)
        return export_table(run, "packets"), export_table(run, "hops")

    own_samples = ["download.packet_sample=0", "download.hop_sample=0", "probe.hop_sample=1"]
    packets, hops = export_tables(
        "own", "output.packet_sample=7", *(f"traffic.{setting}" for setting in own_samples)
    )
    all_packets, all_hops = export_tables("all", "output.packet_sample=7", "output.hop_sample=1")
    assert packets.equals(all_packets.query("flow >= 500").reset_index(drop=True))
    assert hops.flow.min() >= 500
    assert (hops.flow >= 800).sum() == (all_hops.flow >= 800).sum()
    expected_count = all_hops.flow.between(500, 799).sum() / 100
    assert (hops.flow < 800).sum() == pytest.approx(expected_count, rel=0.2)
