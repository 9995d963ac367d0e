"""Interruptions, frames, changing rates, loss bursts and traces of docs/access-link.md."""

import importlib

import numpy as np
import pytest
from equatorial_ring import MILLISECOND, PAIR, SECOND, SOURCE, TARGET, RingRun
from program import PROGRAM, REPOSITORY, run_orbitwarp
from reference_comparison import compare_random_scenario
from small_runs import SMALL_SCENARIO, explain_run
from unit_comparison import compare_scattered_units

FAST_LINKS = ["lasers.rate_mbps=10000", "terminals.downlink_mbps=10000"]
SHORT_EPOCHS = ["epoch_s=0.25", "duration_s=50"]


def make_traffic(rate_pps, arrivals="periodic", pairs=PAIR):
    noise = "timing_noise = false\n" * (arrivals == "periodic")
    return f'{pairs}arrivals = "{arrivals}"\n{noise}rate_pps = {rate_pps}\npacket_bytes = 1000\n'


def run_ring(directory, *settings, **options):
    run = RingRun(directory, *settings, **options)
    run_orbitwarp("verify", run.output_directory)
    return run


def run_cell(directory, terminal_count, *settings, traffic, tables=""):
    """Terminals `t0`, `t1` and so on share satellite 0, and `far` has satellite 2."""
    rows = [f"t{index},0,0\n" for index in range(terminal_count)]
    terminals = "".join(["name,latitude_deg,longitude_deg\n", *rows, "far,0,30\n"])
    return run_ring(directory, *settings, traffic=traffic, tables=tables, terminals=terminals)


def format_pairs(indices, is_upload=True):
    pairs = [[f"t{index}", "far"][:: 1 if is_upload else -1] for index in indices]
    return f'pattern = "pairs"\npairs = {pairs}\n'.replace("'", '"')


def list_holds_ms(hops, epoch_ns=SECOND):
    """By epoch after the first: the offset of its first `enqueue_ns`."""
    offsets_ns = (hops.enqueue_ns % epoch_ns).groupby(hops.enqueue_ns // epoch_ns).min()
    return offsets_ns[1:] / MILLISECOND


def get_refusal(setting):
    return run_orbitwarp("check", SMALL_SCENARIO, "--set", setting, expected_status=2).stderr


def count_sent_mbit(hops, start_s, stop_s):
    return hops[hops.send_ns.between(start_s * SECOND, stop_s * SECOND)].size_bytes.sum() * 8e-6


@pytest.mark.parametrize("interruption, hold_count", [("handover", 1), ("every_epoch", 3)])
def test_interruption_selects_the_boundaries(tmp_path, interruption, hold_count):
    run = run_ring(tmp_path, "terminals.setup_ms=50", f"terminals.interruption={interruption}")
    holds_ms = list_holds_ms(run.export_table("hops").query(f"to_node == {TARGET}"))
    assert (holds_ms >= 50).sum() == hold_count and holds_ms.max() == 50
    terminal_count = 1 if interruption == "handover" else 2
    expected_s = 0.05 * hold_count * terminal_count
    assert run.read_summary()["time_in_setup_s"] == pytest.approx(expected_s)
    waits = explain_run(run.output_directory, "--flow=0")["hop_time_ns"]
    assert waits["held"] > 0


def test_interruption_lengths_follow_the_quantiles_of_each_direction(tmp_path):
    rows = "[{quantile=0.2,length_ms=20},{quantile=0.6,length_ms=40},{quantile=1,length_ms=140}]"
    settings = ["terminals.interruption=every_epoch", *SHORT_EPOCHS]
    run = run_ring(tmp_path, *settings, f"terminals.uplink.interruption_quantiles={rows}")
    hops = run.export_table("hops")
    holds_ms = list_holds_ms(hops.query("hop == 0"), SECOND // 4)
    assert holds_ms.min() == 20 and 130 < holds_ms.max() <= 140
    assert [(holds_ms <= limit_ms).mean() for limit_ms in (20, 40, 90)] == pytest.approx(
        [0.2, 0.6, 0.8], abs=0.08
    )
    arrivals_ns = hops.groupby("packet").arrive_ns.shift()
    assert (hops.enqueue_ns == arrivals_ns)[hops.hop > 0].all()


@pytest.mark.parametrize(
    "setting, expected_count",
    [("interruption_buffer_bytes=10500", 40), ("interruption_loss_probability=0.3", 15)],
)
def test_interruption_loses_packets(tmp_path, setting, expected_count):
    settings = ["terminals.interruption=every_epoch", "terminals.setup_ms=100", *SHORT_EPOCHS]
    run = run_ring(tmp_path, *settings, f"terminals.uplink.{setting}", traffic=make_traffic(500))
    drop_count = run.read_summary()["packets_dropped"]["link_setup"]
    assert drop_count / 199 == pytest.approx(expected_count, rel=0.05)


def test_failed_handover_lasts_longer(tmp_path):
    settings = ["terminals.setup_ms=50", "terminals.handover_recovery_ms=300"]
    run = run_ring(tmp_path, *settings, "terminals.handover_failure_probability=1")
    holds_ms = list_holds_ms(run.export_table("hops").query(f"to_node == {TARGET}"))
    assert holds_ms[1] == 350 and holds_ms[2] < 5


def test_interruption_stops_a_full_queue_and_keeps_its_order(tmp_path):
    settings = ["terminals.interruption=every_epoch", "terminals.setup_ms=200", *FAST_LINKS]
    run = run_ring(tmp_path, *settings, "terminals.uplink_mbps=2", traffic=make_traffic(500))
    hops = run.export_table("hops").query("hop == 0").sort_values("packet")
    assert count_sent_mbit(hops, 2, 2.2) == 0
    assert count_sent_mbit(hops, 2, 3) == pytest.approx(1.6, rel=0.01)
    assert hops.send_ns.is_monotonic_increasing


@pytest.mark.parametrize("load", [0.3, 0.8])
def test_shared_uplink_has_the_wait_of_a_slotted_md1_queue(tmp_path, load):
    """A frame holds one packet. The mean wait is F / 2 + D + load * F / (2 * (1 - load))."""
    schedule = "terminals.uplink={shared_mbps=8,frame_ms=1,grant_delay_ms=3}"
    traffic = make_traffic(load * 1000 / 40, "poisson", format_pairs(range(40)))
    settings = [schedule, "terminals.uplink_mbps=100", "duration_s=60", *FAST_LINKS]
    hops = run_cell(tmp_path, 40, *settings, traffic=traffic).export_table("hops").query("hop == 0")
    waits_ms = (hops.send_ns - hops.enqueue_ns) / MILLISECOND - 1
    assert waits_ms.mean() - 3 == pytest.approx(0.5 + load / (2 * (1 - load)), rel=0.06)


@pytest.mark.parametrize("is_upload", [True, False])
@pytest.mark.parametrize("shared_mbps, frame_ms", [(12, 1), (15, 1.7), (9, 0.3), (7, 2)])
def test_busy_terminals_share_equally_and_starve_no_neighbor(
    tmp_path, is_upload, shared_mbps, frame_ms
):
    if is_upload:
        settings = [*FAST_LINKS, "terminals.uplink_mbps=8"]
        settings += [f"terminals.uplink={{shared_mbps={shared_mbps},frame_ms={frame_ms}}}"]
    else:
        settings = ["terminals.uplink_mbps=100", f"terminals.downlink_mbps={shared_mbps}"]
        settings += [f"terminals.downlink={{peak_mbps=8,frame_ms={frame_ms}}}"]
    flows = [(0, 1200), (1, 4000), (2, 50)]
    tables = [make_traffic(rate, "poisson", format_pairs([i], is_upload)) for i, rate in flows]
    others = "".join(f'[[traffic]]\nname = "other{i}"\n{tables[i]}' for i in (1, 2))
    run = run_cell(tmp_path, 3, *settings, traffic=tables[0], tables=others)
    hops = run.export_table("hops")
    hops = hops[(hops.from_node if is_upload else hops.to_node).between(24, 26)]
    rates_mbps = [count_sent_mbit(flow, 1, 3) / 2 for _, flow in hops.groupby("flow")]
    assert sum(rates_mbps) == pytest.approx(shared_mbps, rel=0.01)
    assert rates_mbps[0] == pytest.approx(rates_mbps[1], rel=0.02)
    light_hops = hops.query("flow == 2")
    # One full FIFO queue would delay them by 80 ms or more.
    assert (light_hops.send_ns - light_hops.enqueue_ns).max() < 20 * MILLISECOND
    assert (run.export_table("packets").query("flow == 2").outcome == "delivered").all()
    assert hops.sort_values("packet").groupby("flow").send_ns.is_monotonic_increasing.all()


def test_peak_rate_limits_a_single_terminal(tmp_path):
    settings = ["terminals.uplink_mbps=100", "terminals.downlink.peak_mbps=7"]
    hops = run_ring(tmp_path, *settings, traffic=make_traffic(2000)).export_table("hops")
    assert count_sent_mbit(hops.query(f"to_node == {TARGET}"), 2, 3) == pytest.approx(7, rel=0.005)


def test_rate_factor_is_drawn_in_each_epoch(tmp_path):
    rows = "[{quantile=0,fraction=0.2},{quantile=1,fraction=0.8}]"
    settings = [f"terminals.uplink.rate_quantiles={rows}", *SHORT_EPOCHS]
    run = run_ring(tmp_path, *settings, traffic=make_traffic(20))
    rates_bps = run.export_table("transmitters").query(f"from_node == {SOURCE}").rate_bps
    assert list(rates_bps.quantile([0, 0.5, 1])) == pytest.approx([2e6, 5e6, 8e6], rel=0.1)
    hops = run.export_table("hops").query("hop == 0")
    expected_ns = 8e12 / rates_bps.to_numpy()[hops.enqueue_ns // (SECOND // 4)]
    assert np.abs(hops.send_ns - hops.enqueue_ns - expected_ns).max() <= 1


def test_losses_come_in_bursts(tmp_path):
    settings = ["terminals.uplink.burst_loss={gap_ms=90,length_ms=10}", "duration_s=60"]
    packets = run_ring(tmp_path, *settings, traffic=make_traffic(1000)).export_table("packets")
    is_lost = (packets.sort_values("packet").outcome == "link_loss").to_numpy()
    assert is_lost.mean() == pytest.approx(0.1, rel=0.12)
    # The chance that a burst lasts for another millisecond.
    assert is_lost[1:][is_lost[:-1]].mean() == pytest.approx(np.exp(-0.1), abs=0.015)


def test_fade_slows_its_region_for_its_exact_time(tmp_path):
    fade = "[[fades]]\nstart_s = 1.5\nstop_s = 2.25\nfraction = 0.25\n"
    fade += "region = { latitude_deg = 0, longitude_deg = 1, radius_km = 200 }\n"
    run = run_ring(tmp_path, tables=fade, traffic=make_traffic(100))
    hops = run.export_table("hops")
    hops["sending_ns"] = hops.send_ns - hops.enqueue_ns
    uplink = hops.query("hop == 0")
    is_faded = uplink.enqueue_ns.between(1.5 * SECOND, 2.25 * SECOND, inclusive="left")
    assert (uplink.sending_ns == np.where(is_faded, 3_200_000, 800_000)).all()
    assert set(hops.query(f"to_node == {TARGET}").sending_ns) == {160_000}
    rates_bps = run.export_table("transmitters").query(f"from_node == {SOURCE}").rate_bps
    assert list(rates_bps) == [10e6, 6.25e6, 8.125e6, 10e6]


def test_csv_trace_gives_the_rate_and_the_delay_across_a_handover(tmp_path):
    rows = "Time (s);Rate (Mbps);delay_ms\n5;80;30\n5,5;0;30\n6;2,5;45\n"
    (tmp_path / "trace.csv").write_text(rows)
    trace = '[[traces]]\nterminal = "target"\nfile = "trace.csv"\npath_delay_ms = 5\n'
    settings = ["terminals.uplink_mbps=200", "terminals.setup_ms=300", "lasers.rate_mbps=1000"]
    run = run_ring(tmp_path, *settings, tables=trace, traffic=make_traffic(12000))
    hops = run.export_table("hops").query(f"to_node == {TARGET}")
    sent_mbit = [count_sent_mbit(hops, start_s + 0.001, start_s + 0.5) for start_s in (0.5, 1, 1.5)]
    assert sent_mbit == pytest.approx([0, 1.25, 40], rel=0.03)
    delays_ms = (hops.arrive_ns - hops.send_ns) / MILLISECOND
    assert set(delays_ms[hops.send_ns.between(1.52 * SECOND, 2 * SECOND)]) == {25}
    assert set(delays_ms[hops.send_ns.between(1.01 * SECOND, 1.49 * SECOND)]) == {40}
    assert hops.sort_values("send_ns").arrive_ns.is_monotonic_increasing
    drops = run.read_summary()["packets_dropped"]
    assert drops["link_down"] == drops["link_setup"] == 0


def test_mahimahi_trace_sends_at_its_opportunities(tmp_path):
    (tmp_path / "rates.txt").write_text("\ufeff3\r\n3\r\n\r\n10\r\n")
    (tmp_path / "delays.txt").write_text("20\n")
    trace = '[[traces]]\nterminal = "source"\nrate_file = "rates.txt"\ndelay_file = "delays.txt"\n'
    run = run_ring(tmp_path, tables=trace, traffic=make_traffic(1000))
    hops = run.export_table("hops").query("hop == 0")
    assert set(np.ceil(hops.send_ns / MILLISECOND) % 10) == {0, 3}
    assert count_sent_mbit(hops, 1, 3) == pytest.approx(2 * 3.6, rel=0.005)
    assert set(hops.arrive_ns - hops.send_ns) == {20 * MILLISECOND}


def test_exported_traces_describe_the_path_and_replay(tmp_path):
    fade = "[[fades]]\nstart_s = 2.5\nstop_s = 3\nfraction = 0.5\n"
    settings = ["terminals.setup_ms=200", "terminals.uplink_mbps=24", "terminals.access_delay_ms=9"]
    run = run_ring(tmp_path, *settings, "terminals.downlink.peak_mbps=12", tables=fade)

    def export_trace(table, *options):
        text = run_orbitwarp("export", run.output_directory, table, "--flow=0", *options).stdout
        (tmp_path / table).write_text(text)
        return np.array(text.split(), dtype=int)

    edges_ms = np.array([0, 1000, 1200, 2500, 3000, 4000]) + 0.5
    counts = np.histogram(export_trace("rate_trace", "--reverse"), edges_ms)[0]
    assert list(counts) == [1000, 0, 1300, 250, 1000]
    assert list(export_trace("rate_trace", "--from-s=1.1", "--to-s=1.202")) == [101, 102]
    packets = run.export_table("packets").query("created_ns > 3.2e9")
    delays_ms = export_trace("delay_trace")
    assert len(delays_ms) == 400
    serialization_ms = 0.4 + 2 * 0.096 + 0.8
    expected_ms = (packets.ended_ns - packets.created_ns).mean() / MILLISECOND - serialization_ms
    assert delays_ms[-1] == pytest.approx(expected_ms, abs=1)

    export_trace("rate_trace")
    (tmp_path / "replay").mkdir()
    trace = '[[traces]]\nterminal = "source"\nrate_file = "../rate_trace"\n'
    replay = run_ring(tmp_path / "replay", tables=trace, traffic=make_traffic(2000))
    hops = replay.export_table("hops").query("hop == 0")
    assert count_sent_mbit(hops, 1, 3) == pytest.approx(12 * 1.55, rel=0.01)


def test_explain_names_the_shared_uplink_and_the_interrupted_link(tmp_path):
    settings = ["terminals.uplink={shared_mbps=8,interruption_loss_probability=1}"]
    settings += ["terminals.interruption=every_epoch", "terminals.setup_ms=10"]
    traffic = make_traffic(800, pairs=format_pairs(range(3)))
    run = run_cell(tmp_path, 3, *settings, "fades=[{fraction=0.5}]", traffic=traffic)
    locations = explain_run(run.output_directory, "--flow=1")["drop_locations"]
    by_reason = {location["reason"]: location for location in locations}
    assert by_reason["link_setup"]["transmitter"]["to_node"] == 0
    load = by_reason["queue_full"]["load"]
    assert load["rate_factor"] == 0.5 and load["shared_uplink"]["terminal_count"] == 3
    assert load["shared_uplink"]["utilization"] > 0.98
    text = run_orbitwarp("explain", run.output_directory).stdout
    assert "of the shared uplink of 8 Mbit/s used, by 3 terminals" in text


def test_preset_gives_the_measured_delays_and_loss(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "bench/validation")
    validation = importlib.import_module("validate_access_link")
    for module in (validation, importlib.import_module("validation_runs")):
        monkeypatch.setattr(module, "ORBITWARP", PROGRAM)
    values = validation.describe_preset(duration_s=1800)
    expected = {
        "median RTT, ms": 22,
        "change between RTTs, ms": 1.75,
        "spike, p50, ms": 85,
        "loss at boundaries, %": 16.3,
    }
    assert {name: values[name] for name in expected} == pytest.approx(expected, rel=0.2)


@pytest.mark.parametrize(
    "setting, message",
    [
        ("terminals.interruption=always", "expected one of handover, every_epoch"),
        ("terminals.uplink.peak_mbps=5", "terminals.uplink.peak_mbps: unknown key"),
        ("gateways.uplink.frame_ms=1", "gateways.uplink.frame_ms: unknown key"),
        ("terminals.uplink.burst_loss={gap_ms=5}", "length_ms: this required key is missing"),
        (
            "terminals.uplink.interruption_quantiles=[{quantile=1,length_ms=60000}]",
            "60000 is not shorter than an epoch",
        ),
        (
            "gateways.downlink.rate_quantiles=[{quantile=0,fraction=1},{quantile=1,fraction=0.5}]",
            "fraction: is below that of the previous row",
        ),
        ("fades=[{start_s=1}]", "fraction: this required key is missing"),
        ('traces=[{terminal="terminal-0"}]', "one of file, rate_file and delay_file is required"),
        ('traces=[{terminal="nobody"}]', "nobody"),
    ],
)
def test_invalid_setting_is_refused(setting, message):
    assert message in get_refusal(setting)


@pytest.mark.parametrize(
    "key, content, message",
    [
        ("rate_file", "5\n3\n", "trace:2: expected a whole number of milliseconds of at least 5"),
        ("rate_file", "0\n", "the last time is the period"),
        ("delay_file", "5\n6 ms\n", "trace:2: expected a delay in milliseconds from 0 to 10000"),
        ("delay_file", "\n", "the trace has no values"),
        ("file", "time_s,rate_mbps\n0,0\n", "every rate_mbps of"),
        ("file", "time_s,delay_ms\n1,5\n1,6\n", "must follow the previous row"),
        ("file", "time_s,rate_kbps\n0,5\n", "rate_mbps"),
    ],
)
def test_invalid_trace_is_refused(tmp_path, key, content, message):
    (tmp_path / "trace").write_text(content)
    setting = f'traces=[{{terminal="terminal-0",{key}="{tmp_path}/trace"}}]'
    assert message in get_refusal(setting)


@pytest.mark.parametrize("seed", [*range(7), 9, 10])
def test_engine_agrees_with_reference_simulator(tmp_path, seed):
    compare = compare_scattered_units if seed % 2 else compare_random_scenario
    features = {"has_beams": seed % 3 == 0, "varies_ground_links": seed % 4 < 2}
    assert compare(tmp_path, seed, has_access_link=True, **features)["hops"]
