"""Goodput over a downlink of 10 Mbit/s from a geostationary satellite, whose delay is long."""

import pytest

import orbitwarp

SCENARIO = """
duration_s = 30
epoch_s = 5
shells = [{ planes = 1, satellites_per_plane = 1, altitude_km = 35786.036, inclination_deg = 0 }]
terminals = { file = "sites.csv", uplink_mbps = 20, downlink_mbps = 10 }
[[traffic]]
name = "load"
pattern = "pairs"
pairs = [["sender", "receiver"]]
"""
PERIODIC = 'arrivals = "periodic"\npacket_bytes = 1000\n'


def measure_goodput_mbps(directory, traffic, settings=None):
    (directory / "sites.csv").write_text("name,lat,lon\nsender,0,0\nreceiver,0,10\n")
    scenario = directory / "scenario.toml"
    scenario.write_text(SCENARIO + traffic)
    run = orbitwarp.run(scenario, directory / "run", settings=settings, processes=1, quiet=True)
    summary = run.read_summary()
    assert summary["total"]["goodput_bps"] == summary["traffic"][0]["goodput_bps"]
    return summary["total"]["goodput_bps"] / 1e6


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"output.packet_sample": 0},
        {"output.warmup_s": 5},
        {"output.warmup_s": 15},
        {"duration_s": 12},
    ],
)
def test_backlog_at_the_stop_time_gives_the_link_rate(tmp_path, settings):
    traffic = PERIODIC + "rate_pps = 2000\nstop_s = 10"
    settings = settings | {"terminals.queue_bytes": 20_000_000}
    assert 9.99 < measure_goodput_mbps(tmp_path, traffic, settings) <= 10


@pytest.mark.parametrize("protocol, expected_mbps", [("udp", 4), ("ping", 8)])
def test_delay_alone_does_not_lower_the_goodput(tmp_path, protocol, expected_mbps):
    traffic = PERIODIC + f'protocol = "{protocol}"\nrate_pps = 500\nstart_s = 1\nstop_s = 2'
    assert measure_goodput_mbps(tmp_path, traffic) == expected_mbps


def test_transfer_that_outlasts_the_stop_time_counts_its_whole_duration(tmp_path):
    traffic = 'protocol = "tcp"\ntransfer_bytes = 10000000\nstop_s = 1'
    goodput_mbps = measure_goodput_mbps(tmp_path, traffic)
    (finished_ns,) = orbitwarp.Run(tmp_path / "run").read_table("transfers").finished_ns
    assert goodput_mbps == pytest.approx(80e9 / finished_ns, rel=0.002)
