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
DELAY_S = 0.24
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
    "settings", [{}, {"output.packet_sample": 0}, {"output.warmup_s": 5}, {"duration_s": 12}]
)
def test_backlog_at_the_stop_time_is_not_counted(tmp_path, settings):
    traffic = PERIODIC + "rate_pps = 2000\nstop_s = 10"
    arrival_share = 1 if "output.warmup_s" in settings else 1 - DELAY_S / 10
    settings = settings | {"terminals.queue_bytes": 20_000_000}
    goodput_mbps = measure_goodput_mbps(tmp_path, traffic, settings)
    assert goodput_mbps == pytest.approx(10 * arrival_share, rel=0.001)


def test_interval_is_that_from_the_start_to_the_stop(tmp_path):
    traffic = PERIODIC + "rate_pps = 500\nstart_s = 1\nstop_s = 2"
    assert measure_goodput_mbps(tmp_path, traffic) == pytest.approx(4 * (1 - DELAY_S), rel=0.01)
