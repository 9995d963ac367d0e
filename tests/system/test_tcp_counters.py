"""A flow exceeds the fields of 16 bits in an endpoint and in a TCP header, within one epoch."""

import csv

from inspection import read_json
from program import run_orbitwarp

SCENARIO = """
shells = [{ planes = 1, satellites_per_plane = 1, altitude_km = 500, inclination_deg = 0 }]
outages = [{ satellite_fraction = 1 }]
gateways.count = 2
output = { packet_sample = 0, hop_sample = 0, series_flows = 0 }
terrestrial_links = [{ pairs = [["gateway-0", "gateway-1"]], delay_ms = 0.1, rate_mbps = 1000 }]
[[traffic]]
name = "bulk"
protocol = "tcp"
packet_bytes = 140
pattern = "pairs"
pairs = [["gateway-0", "gateway-1"]]
"""
VALUE_COUNT = 2**16


def run_one_epoch(directory, duration_s, *settings):
    """Returns the summary of the flow's table, and the rows of its transfers."""
    (directory / "scenario.toml").write_text(SCENARIO)
    settings += (f"duration_s={duration_s}", f"epoch_s={duration_s}")
    output = directory / "run"
    options = [f"--set={setting}" for setting in settings]
    run_orbitwarp("run", directory / "scenario.toml", "--output", output, "--processes=1", *options)
    rows = run_orbitwarp("export", output, "transfers").stdout.splitlines()
    return read_json(output / "stats/summary.json")["traffic"][0], list(csv.DictReader(rows))


def test_summary_counts_every_retransmission(tmp_path):
    summary, (transfer,) = run_one_epoch(
        tmp_path,
        600,
        "terrestrial_links.0.loss_probability=0.2",
        "traffic.bulk.congestion_control=bbr",
        "traffic.bulk.min_rto_ms=1",
        "traffic.bulk.transfer_bytes=30000000",
    )
    assert summary["retransmissions"] == int(transfer["retransmissions"]) > VALUE_COUNT
    assert summary["goodput_bytes"] == 30_000_000


def test_transfers_continue_after_their_id_wraps(tmp_path):
    summary, transfers = run_one_epoch(
        tmp_path,
        30,
        "traffic.bulk.send_jitter_ms=0",
        "traffic.bulk.stop_s=29",
        "traffic.bulk.think_s=0.000001",
        "traffic.bulk.transfer_bytes=3",
    )
    assert summary["transfers"] == len(transfers) > VALUE_COUNT
    assert summary["goodput_bytes"] == 3 * len(transfers)
    assert summary["retransmissions"] == summary["transfers_unfinished"] == 0
