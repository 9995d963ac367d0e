"""The values of stats/, against the saved packets."""

import numpy
import pandas
import pytest
from bottlenecks import read_first_arrivals
from inspection import read_files
from program import run_orbitwarp

import orbitwarp

SECOND = 10**9
DURATION_S = 12
NETWORK = f"""
duration_s = {DURATION_S}
epoch_s = 2

[[shells]]
altitude_km = 2000
inclination_deg = 55
planes = 10
satellites_per_plane = 12

[gateways]
count = 6

[terminals]
count = 40
uplink_mbps = 1
min_elevation_deg = 10
loss_probability = 0.01

[routing]
scheme = "multipath"
multipath = {{ per_packet = true, stretch = 1.5 }}
"""
TRAFFIC = """
[[traffic]]
name = "burst"
pattern = "terminal_pairs"
flows = 10
rate_pps = 60
start_s = 3
stop_s = 9

[[traffic]]
name = "probe"
protocol = "ping"
pattern = "terminal_pairs"
flows = 5
rate_pps = 10

[[traffic]]
name = "web"
protocol = "tcp"
pattern = "terminal_pairs"
flows = 8
transfer_bytes = 50000
think_s = 0.000001

[[traffic]]
name = "bulk"
protocol = "tcp"
pattern = "gateway_pairs"
flows = 1
receive_window_bytes = 20000
start_s = 5
stop_s = 8
"""
INTERVALS_S = {"burst": (3, 9), "bulk": (5, 8)}
TCP_TABLES = ("web", "bulk")


def run_scenario(directory, settings, text=NETWORK + TRAFFIC, processes=1):
    scenario_file = directory / "scenario.toml"
    scenario_file.write_text(text)
    output = directory / f"run-{processes}"
    return orbitwarp.run(scenario_file, output, settings=settings, processes=processes, quiet=True)


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """By warmup_s."""
    return {
        warmup_s: run_scenario(tmp_path_factory.mktemp("run"), {"output.warmup_s": warmup_s})
        for warmup_s in (0, 4)
    }


def read_data_packets(run):
    """The packets that ended, without ACKs, in the order of their ends."""
    packets = run.read_table("packets").sort_values("ended_ns", kind="stable")
    packets["traffic"] = packets.flow.map(run.read_statistics("flows").traffic.astype(str))
    packets["direction"] = packets.packet % 2
    packets["delay_ns"] = packets.ended_ns - packets.created_ns
    streams = packets[packets.outcome == "delivered"].groupby(["flow", "direction"])
    packets["variation_ns"] = streams.delay_ns.diff().abs()
    packets["highest_packet"] = streams.packet.cummax()
    return packets[~packets.traffic.isin(TCP_TABLES) | (packets.direction == 0)]


def get_tables(run):
    return {table["name"]: table for table in run.read_summary()["traffic"]}


def check_distribution(actual, values):
    assert (actual["min"], actual["max"]) == (values.min(), values.max())
    assert actual["mean"] == values.sum() // len(values)
    median = numpy.quantile(values, 0.5, method="inverted_cdf")
    assert actual["p50"] == pytest.approx(median, rel=0.004)


@pytest.mark.parametrize("warmup_s", [0, 4])
def test_metrics_cover_the_data_packets_after_the_warmup(runs, warmup_s):
    run = runs[warmup_s]
    run_orbitwarp("verify", run.directory)
    packets = read_data_packets(run)
    packets = packets[packets.ended_ns >= warmup_s * SECOND]
    total = run.read_summary()["total"]
    assert total["loss"] > 0 and total["measured"]["packets_reordered"] > 0
    for name, table in (get_tables(run) | {None: total}).items():
        ended = packets[packets.traffic == name] if name else packets
        delivered = ended[ended.outcome == "delivered"]
        check_distribution(table["delay_ns"], delivered.delay_ns)
        assert table["loss"] == pytest.approx(1 - len(delivered) / len(ended))
        assert table["jitter_ns"] == int(delivered.variation_ns.mean())
        measured = table["measured"]
        assert measured["packets_dropped"]["link_loss"] == (ended.outcome == "link_loss").sum()
        assert measured["packets_reordered"] == (delivered.packet < delivered.highest_packet).sum()

    flows = run.read_statistics("flows")
    delays = packets[packets.outcome == "delivered"].groupby("flow").delay_ns
    assert list(flows.mean_delay_ns) == list(delays.sum() // delays.size())
    ended_counts = flows.measured_packets_delivered + flows.measured_packets_dropped
    assert list(ended_counts) == list(packets.groupby("flow").size())


@pytest.mark.parametrize("warmup_s", [0, 4])
def test_goodput_is_per_second_of_the_measured_interval(runs, warmup_s):
    arrivals = read_first_arrivals(runs[warmup_s])
    for name, table in get_tables(runs[warmup_s]).items():
        start_s, stop_s = INTERVALS_S.get(name, (0, DURATION_S))
        start_s = max(start_s, warmup_s)
        is_within = (arrivals.ended_ns / SECOND).between(start_s, stop_s, inclusive="left")
        payload_bytes = arrivals[is_within & (arrivals.traffic == name)].payload_bytes.sum()
        assert table["goodput_bps"] == pytest.approx(8 * payload_bytes / (stop_s - start_s))


def test_measured_counts_leave_out_a_run_as_long_as_the_warmup(runs, tmp_path):
    prefix = run_scenario(tmp_path, {"duration_s": 4})
    for name in ("burst", "probe", "web"):
        table, prefix_table = get_tables(runs[4])[name], get_tables(prefix)[name]
        started_count = prefix_table["transfers"] + prefix_table["transfers_unfinished"]
        assert table["measured"]["transfers"] == table["transfers"] - started_count
        unmeasured_bytes = table["warmup_goodput_bytes"]
        if name not in TCP_TABLES:
            assert unmeasured_bytes == prefix_table["goodput_bytes"]
            continue
        # The segments that wait behind a gap are unmeasured too, and duplicates count once.
        arrived_bytes = read_first_arrivals(prefix).query("traffic == @name").payload_bytes.sum()
        assert unmeasured_bytes == arrived_bytes > prefix_table["goodput_bytes"]


@pytest.mark.parametrize("warmup_s", [0, 4])
def test_round_trips_and_transfers(runs, warmup_s):
    run = runs[warmup_s]
    tables = get_tables(run)
    pings = run.read_table("rtt", from_s=warmup_s)
    check_distribution(tables["probe"]["rtt_ns"], pings.rtt_ns)
    transfers = run.read_table("transfers").query("bytes == 50000 & started_ns >= @warmup_s * 1e9")
    durations_ns = transfers.finished_ns - transfers.started_ns
    check_distribution(run.read_summary()["total"]["transfer_time_ns"], durations_ns)
    assert (tables["web"]["transfers_unfinished"], tables["bulk"]["transfers"]) == (8, 1)
    # The bulk flow has no queue and no loss, so both directions take equally long.
    bulk = tables["bulk"]
    assert bulk["rtt_ns"]["mean"] == pytest.approx(2 * bulk["delay_ns"]["mean"], rel=0.1)


def test_unfinished_transfer_counts_its_retransmissions(tmp_path):
    web = get_tables(run_scenario(tmp_path, {"terminals.loss_probability": 1}))["web"]
    assert (web["transfers"], web["transfers_unfinished"]) == (0, 8)
    assert web["retransmissions"] == web["packets_created"] - 8 > 0


def test_mean_delays_of_epochs_and_series_leave_out_acks(runs):
    delivered = read_data_packets(runs[0]).query("outcome == 'delivered'")
    delays = delivered.groupby(delivered.ended_ns // (2 * SECOND)).delay_ns
    epochs = runs[0].read_statistics("epochs")
    assert list(epochs.mean_delay_ns) == list(delays.sum() // delays.size())
    assert list(epochs.packets_delivered - epochs.acks_delivered) == list(delays.size())
    bulk = delivered[delivered.traffic == "bulk"]
    delays = bulk.groupby(bulk.ended_ns // (SECOND // 10)).delay_ns
    series = runs[0].read_table("series", flow=int(bulk.flow.iloc[0]))
    assert list(series.mean_delay_ns.dropna()) == list(delays.sum() // delays.size())


def test_warmup_changes_no_trace_count_or_digest(runs):
    pandas.testing.assert_frame_equal(*(run.read_table("packets") for run in runs.values()))
    pandas.testing.assert_frame_equal(*(run.read_statistics("epochs") for run in runs.values()))
    without, with_warmup = (run.read_summary()["total"] for run in runs.values())
    measured_keys = ("jitter_ns", "goodput_start_ns", "warmup_goodput_bytes")
    for key, value in without.items():
        if key == "packets_dropped" or (isinstance(value, int) and key not in measured_keys):
            assert with_warmup[key] == value, key


def test_statistics_with_warmup_are_independent_of_the_layout(runs, tmp_path):
    run = run_scenario(tmp_path, {"output.warmup_s": 4}, processes=3)
    assert read_files(run.directory / "stats") == read_files(runs[4].directory / "stats")


def test_network_metrics_leave_out_the_warmup(tmp_path):
    outage = "[[outages]]\nsatellite_fraction = 0.9\nstart_s = 0\nstop_s = 2\n"
    settings = {"output.warmup_s": 10, "handover.scheme": "random", "terminals.setup_ms": 50}
    run = run_scenario(tmp_path, settings, NETWORK + TRAFFIC + outage)
    summary, epochs = run.read_summary(), run.read_statistics("epochs")
    assert epochs.terminals_without_service[0] > 0 == summary["time_without_service_s"]
    assert summary["handovers"] > summary["measured_handovers"] == epochs.handovers[5]
    assert summary["time_in_setup_s"] == pytest.approx(0.05 * epochs.handovers[5])
    assert summary["peak_link_utilization"] == pytest.approx(epochs.peak_link_utilization[5])


def test_packets_in_flight_leave_out_acks(runs, tmp_path):
    packets = read_data_packets(runs[0])
    total = run_scenario(tmp_path, {"duration_s": 6}).read_summary()["total"]
    is_in_flight = packets[packets.created_ns < 6 * SECOND].ended_ns >= 6 * SECOND
    assert total["packets_in_flight"] > total["measured"]["packets_in_flight"] == is_in_flight.sum()
    assert total["in_flight_share"] == pytest.approx(is_in_flight.mean())


@pytest.mark.parametrize(
    "duration_s, rate_pps, expected", [(2.01, 50, 0.48), (0.5, 500, 1), (5, 500, 1), (12, 500, 1)]
)
def test_peak_utilization_of_one_uplink(tmp_path, duration_s, rate_pps, expected):
    traffic = f"""[[traffic]]
        name = "upload"
        pattern = "pairs"
        pairs = [["terminal-0", "gateway-0"]]
        arrivals = "periodic"
        rate_pps = {rate_pps}"""
    settings = {"duration_s": duration_s, "terminals.loss_probability": 0}
    summary = run_scenario(tmp_path, settings, NETWORK + traffic).read_summary()
    assert expected - 0.01 < summary["peak_link_utilization"] <= expected


@pytest.mark.parametrize("warmup_s, message", [(3, "whole number of epochs"), (12, "no time")])
def test_invalid_warmup_is_refused(tmp_path, warmup_s, message):
    (tmp_path / "scenario.toml").write_text(NETWORK)
    setting = f"--set=output.warmup_s={warmup_s}"
    result = run_orbitwarp("check", tmp_path / "scenario.toml", setting, expected_status=2)
    assert "output.warmup_s" in result.stderr and message in result.stderr
