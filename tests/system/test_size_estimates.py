"""The estimates of `check` for scenarios with much state."""

import json

import pytest
from program import SCENARIOS, run_orbitwarp
from reference_comparison import run_with_failpoints


def format_arguments(*settings):
    return [SCENARIOS / "small.toml", *(f"--set={setting}" for setting in settings)]


def read_estimate(arguments):
    return json.loads(run_orbitwarp("check", *arguments, "--json").stdout)


def check_checkpoint_estimate(arguments, directory):
    # The run ends at its first commit, and so keeps its only checkpoint.
    options = ["--processes=1", "--output", directory / "run"]
    run_with_failpoints(["run_after_commit"], "run", *arguments, *options)
    (checkpoint,) = directory.glob("run/objects/*.checkpoint")
    checkpoint_bytes = checkpoint.stat().st_size
    assert checkpoint_bytes < read_estimate(arguments)["disk_bytes"] < 4 * checkpoint_bytes


@pytest.mark.parametrize(
    "traffic",
    ["rate_pps=300", "protocol='tcp'", "protocol='tcp', congestion_control='newreno'"],
    ids=["udp", "cubic", "newreno"],
)
def test_disk_estimate_covers_a_checkpoint_with_deep_queues(tmp_path, traffic):
    arguments = format_arguments(
        "duration_s=41",
        "epoch_s=40",
        f"traffic=[{{name='bulk', pattern='terminal_pairs', flows=10, {traffic}}}]",
        "terminals.uplink_mbps=1",
        "terminals.queue_bytes=30000000",
        "output.packet_sample=0",
        "output.hop_sample=0",
        "output.series_flows=0",
    )
    check_checkpoint_estimate(arguments, tmp_path)


def format_delayed_arguments(delay_ms, protocol="udp"):
    return format_arguments(
        "duration_s=6",
        "epoch_s=5",
        f"traffic=[{{name='far', pattern='terminal_pairs', flows=20, protocol='{protocol}'}}]",
        "traffic.far.rate_pps=500",
        f"terminals.access_delay_ms={delay_ms}",
        "output={packet_sample=0, hop_sample=0, series_flows=0}",
    )


@pytest.mark.parametrize("protocol", ["udp", "ping"])
def test_disk_estimate_covers_packets_in_propagation(tmp_path, protocol):
    check_checkpoint_estimate(format_delayed_arguments(1000, protocol), tmp_path)


def test_memory_estimate_covers_packets_in_propagation():
    near, far = (read_estimate(format_delayed_arguments(delay_ms)) for delay_ms in (0, 1000))
    # Each of 20,000 further packets is an event of 64 bytes.
    assert far["memory_bytes"] > near["memory_bytes"] + 20_000 * 64


def test_memory_estimate_grows_with_terrestrial_links():
    sites = ["gateways.count=200", "servers={count=500, placement='uniform'}"]
    sparse = read_estimate(format_arguments(*sites, "terrestrial_links=[{max_distance_km=500}]"))
    dense = read_estimate(format_arguments(*sites))
    # By default, all 100,000 pairs are linked. A link takes at least 700 bytes.
    assert dense["memory_bytes"] - sparse["memory_bytes"] > 100_000 * 700


def format_tables(keys, table_count=1):
    tables = (f"{{name='t{i}', pattern='terminal_pairs', {keys}}}" for i in range(table_count))
    return f"traffic=[{','.join(tables)}]"


# Each bound is a count of objects times a lower bound of their size.
@pytest.mark.parametrize(
    "setting, key, min_growth_bytes",
    [
        ("epoch_s=0.01", "memory_bytes", 100_000 * 300),
        (format_tables("flows=1, rate_pps=1", 1000), "memory_bytes", 1000 * 30_000),
        ("traffic.t0.rate_pps=2", "memory_bytes", 100_000 * 32),
        ("output.series_flows=1000", "memory_bytes", 100_000 * 32),
        ("traffic.t0.protocol='ping'", "memory_bytes", 100_000 * 64),
        ("traffic.t0.protocol='ping'", "disk_bytes", 1_000_000 * 3),
    ],
    ids=["epochs", "tables", "packet_ends", "series_rows", "rtt_rows", "rtt_rows_on_disk"],
)
def test_estimate_covers_what_a_run_without_packet_rows_keeps(setting, key, min_growth_bytes):
    settings = [
        "duration_s=1000",
        "epoch_s=100",
        "terminals.setup_ms=0",
        "gateways.setup_ms=0",
        "output={packet_sample=0, hop_sample=0, series_flows=0}",
        format_tables("flows=1000, rate_pps=1, packet_bytes=64"),
    ]
    before, after = (read_estimate(format_arguments(*settings, *last)) for last in ([], [setting]))
    assert after[key] - before[key] >= min_growth_bytes


def test_memory_estimate_counts_a_table_only_on_the_workers_of_its_flows():
    few, many = (
        read_estimate([*format_arguments(format_tables("flows=8, rate_pps=1", 1000)), option])
        for option in ("--processes=1", "--processes=200")
    )
    # Each of the 16 ends of a table's flows needs under 150 kB, and each process 4 MB.
    assert many["memory_bytes"] - few["memory_bytes"] < 1000 * 16 * 150_000 + 200 * 4_000_000


def test_memory_estimate_limits_a_window_by_slow_start():
    settings = [
        "duration_s=20",
        format_tables("flows=1, protocol='tcp'"),
        "output={packet_sample=0, hop_sample=0, series_flows=0}",
        "lasers.rate_mbps=1e5",
        "terminals.uplink_mbps=1e5",
        "terminals.downlink_mbps=1e5",
    ]
    near, far = (
        read_estimate(format_arguments(*settings, f"terminals.access_delay_ms={delay_ms}"))
        for delay_ms in (0, 1000)
    )
    assert far["memory_bytes"] <= near["memory_bytes"]


def test_memory_estimate_covers_many_tables_on_a_few_processes():
    arguments = format_arguments(format_tables("flows=16, rate_pps=1, protocol='ping'", 1000))
    # Such a run takes about 1.5 GiB.
    assert 1200 << 20 < read_estimate([*arguments, "--processes=16"])["memory_bytes"] < 1800 << 20


GATEWAY_PAIR_SCENARIO = """
output = { packet_sample = 0, hop_sample = 0 }
lasers.rate_mbps = 400000
gateways = { file = "gateways.csv", antennas = 1, uplink_mbps = 400000, downlink_mbps = 400000 }
traffic = [{ name = "bulk", protocol = "tcp", pattern = "gateway_pairs", flows = 200 }]
shells = [{ planes = 1, satellites_per_plane = 24, altitude_km = 550, inclination_deg = 0 }]
"""
LARGEST_WINDOW = [
    "duration_s=20",
    "shells=[{planes=1, satellites_per_plane=1, altitude_km=35786.036, inclination_deg=0}]",
    "gateways.min_elevation_deg=10",
    "gateways.queue_bytes=4000000000",
    "traffic.bulk.flows=1",
    "traffic.bulk.transfer_bytes=20000000000",
]


# The measurements are from bench/check_estimates.py.
@pytest.mark.parametrize(
    "settings, process_count, memory_bytes, disk_bytes, packet_events",
    [
        (["duration_s=0.5"], 1, 58e6, 45e3, 4.3e6),
        (["duration_s=0.5"], 4, 154e6, 48e3, 4.3e6),
        (LARGEST_WINDOW, 1, 563e6, 6.1e6, 52e6),
    ],
    ids=["slow_start", "slow_start_on_four_processes", "largest_window"],
)
def test_estimate_follows_the_tcp_window(
    tmp_path, settings, process_count, memory_bytes, disk_bytes, packet_events
):
    (tmp_path / "gateways.csv").write_text("name,latitude_deg,longitude_deg\nW,0,0\nE,0,60\n")
    (tmp_path / "pair.toml").write_text(GATEWAY_PAIR_SCENARIO)
    options = [f"--set={setting}" for setting in settings]
    estimate = read_estimate([tmp_path / "pair.toml", *options, f"--processes={process_count}"])
    assert 0.5 < estimate["memory_bytes"] / memory_bytes < 2
    assert 0.5 < estimate["disk_bytes"] / disk_bytes < 2
    assert 0.5 < estimate["packet_events"] / packet_events < 2
    # Every packet passes one of two gateways, so further machines would hold none.
    assert estimate["divisible_memory_bytes"] < 0.01 * memory_bytes
