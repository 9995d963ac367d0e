"""The built-in applications, and those of plugins."""

import json
import math

import pandas as pd
import pytest
from application_comparison import compare_random_applications
from equatorial_ring import MILLISECOND, PAIR, SCENARIO, SECOND, TARGET, TERMINALS, RingRun
from plugin_projects import build_new_plugin
from program import run_orbitwarp
from small_runs import SMALL_SCENARIO, format_settings

AT_ONCE = 'think_s = 0\nthink_distribution = "constant"\n'


def read_metrics(run):
    metrics = run.read_summary()["traffic"][0]["application"]["metrics"]
    return {metric["name"]: metric["value"] for metric in metrics}


def run_application(directory, name, keys, *settings, failure_s=None):
    """The target is the client. It fails during `failure_s`."""
    tables = ""
    if failure_s:
        start_s, stop_s = failure_s
        tables = f"[[failures]]\nnodes = [{TARGET}]\nstart_s = {start_s}\nstop_s = {stop_s}\n"
        tables += "detection_s = 1000"
    traffic = f'{PAIR}application = "{name}"\n{keys}'
    return RingRun(directory, "output.hop_sample=0", *settings, traffic=traffic, tables=tables)


@pytest.mark.parametrize(
    "seed, expected_metric",
    [(21, "page_load_mean_ms"), (24, "switches"), (44, "call_mos"), (58, "stall_percent")],
)
def test_engine_agrees_with_reference_simulator(tmp_path, seed, expected_metric):
    rows = compare_random_applications(tmp_path, seed)
    assert any(float(row.get(expected_metric) or 0) > 0 for row in rows)


@pytest.mark.parametrize("rule", ["bola", "throughput"])
@pytest.mark.parametrize("uplink_mbps, expected_mbps", [(1, 0.75), (2.1, 1.5), (10, 5)])
def test_video_adapts_to_the_link_without_stalls(tmp_path, rule, uplink_mbps, expected_mbps):
    keys = f'video = {{ rule = "{rule}", segment_s = 1, size_sigma = 0 }}'
    settings = ["duration_s=300", "epoch_s=15", "output.warmup_s=120"]
    metrics = read_metrics(
        run_application(tmp_path, "video", keys, *settings, f"terminals.uplink_mbps={uplink_mbps}")
    )
    assert metrics["stall_percent"] == 0
    # BOLA also uses the next level, to fill the link.
    highest_mbps = max(expected_mbps, min(uplink_mbps, 5)) if rule == "bola" else expected_mbps
    assert 0.98 * expected_mbps <= metrics["bitrate_mbps"] <= highest_mbps


def test_video_stalls_once_its_buffer_is_empty_and_until_the_end(tmp_path):
    keys = AT_ONCE + "video = { segment_s = 1, buffer_s = 5 }"
    run = run_application(tmp_path, "video", keys, "duration_s=60", failure_s=(20, 100))
    metrics = read_metrics(run)
    assert metrics["stalls"] == 1
    assert 100 * 34 / 60 < metrics["stall_percent"] < 100 * 37 / 60


def test_video_that_never_starts_counts_as_stalled(tmp_path):
    run = run_application(tmp_path, "video", AT_ONCE, "duration_s=30", failure_s=(0, 100))
    metrics = read_metrics(run)
    assert (metrics["startup_mean_ms"], metrics["stall_percent"]) == (10_000, 100)


def test_small_page_takes_a_round_trip_per_object_without_parallel_requests(tmp_path):
    keys = "think_s = 0.01\nsend_jitter_ms = 0\n"
    keys += "web = { size_factor = 0.001, parse_s = 0, max_requests = 1 }"
    run = run_application(tmp_path, "web", keys, "duration_s=100", "output.warmup_s=2")
    packets = run.export_table("packets").query(f"ended_ns >= {2 * SECOND}")
    request_count = ((packets.source == TARGET) & (packets.size_bytes == 368)).sum()
    metrics = read_metrics(run)
    object_count = request_count / metrics["pages"]
    assert object_count == pytest.approx(4.9, rel=0.25)
    rtt_ms = run.read_summary()["total"]["rtt_ns"]["p50"] / MILLISECOND
    assert metrics["page_load_mean_ms"] == pytest.approx(object_count * rtt_ms, rel=0.05)


@pytest.mark.parametrize(
    "keys, warmup_s, expected_count", [("", 0, 4), ("", 15, 3), ("stop_s = 20", 0, 2)]
)
def test_page_that_never_loads_times_out_after_each_pause(tmp_path, keys, warmup_s, expected_count):
    """Pauses of 2 s give timeouts at 12, 24, 36 and 48 s at the latest."""
    keys += '\nthink_s = 2\nthink_distribution = "constant"'
    settings = ["duration_s=50", "epoch_s=5", f"output.warmup_s={warmup_s}"]
    metrics = read_metrics(run_application(tmp_path, "web", keys, *settings, failure_s=(0, 100)))
    assert metrics["page_load_mean_ms"] == 10_000
    assert (metrics["pages"], metrics["page_timeouts"]) == (0, expected_count)


def test_higher_bitrate_of_a_starved_video_is_not_better(tmp_path):
    """A fade slows the client, or starves it so that only the earlier segments have a bitrate."""
    keys = AT_ONCE + "video = { segment_s = 1, buffer_s = 3, size_sigma = 0 }"
    scenario = tmp_path / "video.toml"
    scenario.write_text(
        f'{SCENARIO}{PAIR}application = "video"\n{keys}\n'
        '[[fades]]\nname = "rain"\nstart_s = 10\nfraction = 1\n'
    )
    (tmp_path / "terminals.csv").write_text(TERMINALS)
    settings = ["duration_s=40", "terminals.uplink_mbps=10", "output.hop_sample=0"]
    options = ["--vary=fades.rain.fraction=0.1,0.001", "--seeds=3", *format_settings(settings)]
    run_orbitwarp("sweep", scenario, *options, "--output", tmp_path / "study")
    results = json.loads(run_orbitwarp("compare", tmp_path / "study", "--json").stdout)["results"]
    verdicts = {row["metric"]: row["verdict"] for row in results if row["variant"] == "B"}
    assert verdicts["stall_percent"] == "worse"
    assert verdicts["bitrate_mbps"] == verdicts["worst5_bitrate_mbps"] == "higher"


def test_datagrams_larger_than_packet_bytes_are_verified(tmp_path):
    run = run_application(tmp_path, "call", AT_ONCE + "call.frame_bytes = 1400")
    assert set(run.export_table("packets").size_bytes) == {1428}
    run_orbitwarp("verify", run.output_directory)


def approximate_mos(delay_ms, loss_percent, burst_ratio):
    """With the fit of Cole and Rosenbluth to the delay impairment of ITU-T G.107."""
    rating = 93.2 - 0.024 * delay_ms - 0.11 * max(delay_ms - 177.3, 0)
    rating -= 95 * loss_percent / (loss_percent / burst_ratio + 25.1)
    return 1 + 0.035 * rating + 7e-6 * rating * (rating - 60) * (100 - rating)


@pytest.mark.parametrize("access_delay_ms, loss", [(0, 0), (0, 0.02), (40, 0.005), (110, 0)])
def test_call_quality_follows_from_its_packets(tmp_path, access_delay_ms, loss):
    keys = AT_ONCE + "stop_s = 20\nsend_jitter_ms = 0\ncall.deadline_ms = 400"
    settings = [f"terminals.access_delay_ms={access_delay_ms}", "duration_s=22"]
    run = run_application(tmp_path, "call", keys, *settings, f"terminals.loss_probability={loss}")
    packets = run.export_table("packets").sort_values("packet")
    assert len(packets) == 2000 and set(packets.size_bytes) == {200}
    scores, shares = [], []
    for _, second in packets.groupby([packets.source, packets.packet // 100]):
        is_lost = second.outcome != "delivered"
        burst_count = (is_lost & ~is_lost.shift(fill_value=False)).sum()
        burst_ratio = max((1 - is_lost.mean()) * is_lost.sum() / max(burst_count, 1), 1)
        delay_ms = (second.ended_ns - second.created_ns)[~is_lost].max() / MILLISECOND
        scores.append(approximate_mos(20 + delay_ms, 100 * is_lost.mean(), burst_ratio))
        shares.append(is_lost.mean())
    metrics = read_metrics(run)
    assert metrics["call_mos"] == pytest.approx(sum(scores) / 40, abs=0.04)
    assert metrics["late_or_lost_percent"] == pytest.approx(100 * sum(shares) / 40)
    assert metrics["disturbed_s"] == sum(share > 0.05 for share in shares)
    traffic = run.read_summary()["traffic"][0]
    assert traffic["protocol"] == "udp"
    assert math.isclose(traffic["loss"], sum(shares) / 40)


def test_call_whose_packets_miss_the_deadline_is_unusable(tmp_path):
    run = run_application(tmp_path, "call", AT_ONCE + "call.deadline_ms = 10")
    metrics = read_metrics(run)
    assert run.read_summary()["total"]["loss"] < 0.01
    assert (metrics["call_mos"], metrics["late_or_lost_percent"]) == (1, 100)


@pytest.mark.parametrize(
    "settings, expected_message",
    [
        ("application=vidoe", "unknown application scheme 'vidoe'"),
        ("application=video video.bufer_s=3", "has no option 'bufer_s'"),
        ("application=video video.buffer_s=5", "expected at least twice segment_s"),
        ("application=video video.rule=fast", 'expected "bola" or "throughput"'),
        ("application=video video.ladder_mbps=2,1", "expected ascending numbers"),
        ("application=video video.ladder_mbps=1;2", "expected ascending numbers"),
        ("application=web call.frame_ms=1", "float from 10 to 100"),
        ("application=web regoin.radius_km=1", "regoin"),
        ("video.rule=bola", "video"),
    ],
)
def test_invalid_keys_are_refused(settings, expected_message):
    options = [f"--set=traffic.download.{setting}" for setting in settings.split()]
    error = run_orbitwarp("check", SMALL_SCENARIO, *options, expected_status=2).stderr
    assert "traffic.download" in error and expected_message in error


def test_plugin_is_deterministic_and_is_read_without_running_its_code(tmp_path):
    scenario = build_new_plugin(tmp_path, "application")
    run_orbitwarp("plugin", "test", scenario, "--epochs=2")
    sizes = "--vary=traffic.users.custom.response_bytes=20000,200000"
    study = tmp_path / "study"
    run_orbitwarp("sweep", scenario, sizes, "--seeds=3", "--set=duration_s=15", "--output", study)
    rows = pd.DataFrame(json.loads(run_orbitwarp("compare", study, "--json").stdout)["results"])
    assert list(rows.query("metric == 'response_p50_ms'").verdict) == ["baseline", "worse"]
    run_orbitwarp("verify", next(path for path in study.iterdir() if path.is_dir()))


@pytest.mark.parametrize("timeout_s", [10, 1000])
def test_plugin_metric_does_not_improve_by_starving_clients(tmp_path, timeout_s):
    """From 5 s on, a fade slows the client, or starves it so that only its fast responses count."""
    build_new_plugin(tmp_path, "application", [("10 * kSecond", f"{timeout_s} * kSecond")])
    scenario = tmp_path / "ring.toml"
    scenario.write_text(
        f'plugins = ["build/libcustom.so"]{SCENARIO}{PAIR}application = "custom"\n{AT_ONCE}'
        '[[fades]]\nname = "rain"\nstart_s = 5\nfraction = 1\n'
    )
    (tmp_path / "terminals.csv").write_text(TERMINALS)
    settings = ["duration_s=18", "output.hop_sample=0"]
    options = ["--vary=fades.rain.fraction=0.1,0.001", "--seeds=3", *format_settings(settings)]
    run_orbitwarp("sweep", scenario, *options, "--output", tmp_path / "study")
    results = json.loads(run_orbitwarp("compare", tmp_path / "study", "--json").stdout)["results"]
    verdicts = {row["metric"]: row["verdict"] for row in results if row["variant"] == "B"}
    assert verdicts["response_p50_ms"] == "lower"
    expected = "worse" if timeout_s == 10 else "lower"
    assert verdicts["response_mean_ms"] == verdicts["worst5_response_mean_ms"] == expected


@pytest.mark.parametrize(
    "old_text, new_text, expected_status, expected_message",
    [
        ("send_message(300,", "send_message(0,", 1, "size_bytes is 0, expected 1 to"),
        ("    timer_ns_ = context.get_time_ns() + kTimeoutNs;\n", "", 1, "expected a later time"),
        ("1.0 * (now_ns", "-1.0 * (now_ns", 1, "record_metric of response: the amount is -"),
        ('{{"response",', '{{"Response time",', 2, "must consist of lowercase letters"),
    ],
)
def test_faulty_plugin_is_named(tmp_path, old_text, new_text, expected_status, expected_message):
    scenario = build_new_plugin(tmp_path, "application", [(old_text, new_text)])
    options = ["--processes=1", "--output", tmp_path / "run"]
    error = run_orbitwarp("run", scenario, *options, expected_status=expected_status).stderr
    assert "'custom'" in error and expected_message in error
