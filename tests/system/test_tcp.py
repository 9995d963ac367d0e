"""TCP flows keep making progress through every kind of disruption."""

import json

import pytest
from equatorial_ring import PAIR, SECOND, TARGET, RingRun
from program import run_orbitwarp

ALGORITHMS = ["newreno", "cubic", "bbr"]
DOWNTIME = "start_s = 3\nstop_s = 6"
# The drop reason that each disruption causes, with its settings and tables.
DISRUPTIONS = {
    "handover": ("link_setup", ["terminals.setup_ms=500", "terminals.during_setup=drop"], ""),
    "location_update": ("stale_route", ["handover.location_update_ms=800"], ""),
    "outage": ("no_route", [], f"[[outages]]\nnodes = [0]\n{DOWNTIME}"),
    "relay_failure": ("node_failed", [], f"[[failures]]\nnodes = [1]\n{DOWNTIME}\ndetection_s = 1"),
    "receiver_failure": ("node_failed", [], f"[[failures]]\nnodes = [{TARGET}]\n{DOWNTIME}"),
}
UPLINK_PAYLOAD_BYTES_PER_S = 2e6 / 8 * 1160 / 1200
CITY_PAIR_SCENARIO = """
duration_s = 30
lasers.rate_mbps = 20
terminals = { file = "sites.csv", setup_ms = 50, uplink_mbps = 50, downlink_mbps = 50 }
routing = { scheme = "multipath", multipath.per_packet = true }
output = { packet_sample = 0, hop_sample = 0 }
traffic = [{ name = "bulk", protocol = "tcp", pattern = "pairs", pairs = [["Madrid", "Delhi"]] }]
[[shells]]
altitude_km = 550
inclination_deg = 53
planes = 72
satellites_per_plane = 22
phasing = 17
"""


def run_tcp(directory, algorithm, *settings, tables=""):
    traffic = f'{PAIR}protocol = "tcp"\ncongestion_control = "{algorithm}"\nstop_s = 30'
    common = ["duration_s=60", "terminals.uplink_mbps=2", "terminals.queue_bytes=30000"]
    return RingRun(directory, *common, *settings, traffic=traffic, tables=tables)


def test_each_row_of_a_traffic_matrix_transfers_its_own_size(tmp_path):
    sizes = [8000, 1, 300_000, 1160]
    rows = "".join(f"source,target,{size}\n" for size in sizes)
    (tmp_path / "flows.csv").write_text("source,destination,transfer_bytes\n" + rows)
    run = RingRun(tmp_path, traffic='protocol = "tcp"\npattern = "file"\nfile = "flows.csv"')
    assert list(run.export_table("transfers").sort_values("flow").bytes) == sizes
    assert run.read_summary()["total"]["goodput_bytes"] == sum(sizes)
    assert run.read_summary()["total"]["transfer_time_ns"]["max"] > 0
    run_orbitwarp("verify", run.output_directory)


@pytest.mark.parametrize("algorithm", ALGORITHMS)
@pytest.mark.parametrize("disruption", DISRUPTIONS)
def test_unlimited_transfer_fills_the_uplink_again(tmp_path, algorithm, disruption):
    drop_reason, settings, tables = DISRUPTIONS[disruption]
    run = run_tcp(tmp_path, algorithm, *settings, tables=tables)
    summary = run.read_summary()
    assert summary["packets_dropped"][drop_reason] > 0

    samples = run.export_table("tcp")
    late = samples[samples.time_ns.between(15 * SECOND, 30 * SECOND)]
    change = late.iloc[-1] - late.iloc[0]
    rate = change.acked_bytes / change.time_ns * SECOND
    assert rate == pytest.approx(UPLINK_PAYLOAD_BYTES_PER_S, rel=0.05)
    assert list(run.export_table("transfers").bytes) == [summary["total"]["goodput_bytes"]]
    assert samples.acked_bytes.iloc[-1] == summary["total"]["goodput_bytes"]


@pytest.mark.parametrize("algorithm", ALGORITHMS)
@pytest.mark.parametrize("option", ["sack=true", "sack=false", "delayed_ack=true"])
def test_every_transfer_finishes_under_loss_and_an_outage(tmp_path, algorithm, option):
    keys = [option, "transfer_bytes=50000", "think_s=0.2"]
    settings = ["lasers.loss_probability=0.01", *(f"traffic.flow.{key}" for key in keys)]
    run = run_tcp(tmp_path, algorithm, *settings, tables=DISRUPTIONS["outage"][2])
    transfers = run.export_table("transfers")
    assert list(transfers.transfer) == list(range(len(transfers)))
    assert set(transfers.bytes) == {50000}
    assert transfers.retransmissions.sum() > 0
    assert 25 * SECOND < transfers.started_ns.max() < 30 * SECOND
    assert run.read_summary()["total"]["goodput_bytes"] == transfers.bytes.sum()
    assert run.export_table("packets").ended_ns.max() < transfers.finished_ns.max() + SECOND


def test_reordering_by_per_packet_multipath_does_not_throttle_cubic(tmp_path):
    (tmp_path / "sites.csv").write_text(
        "name,latitude_deg,longitude_deg\nMadrid,40.4,-3.7\nDelhi,28.6,77.2\n"
    )
    (tmp_path / "pair.toml").write_text(CITY_PAIR_SCENARIO)
    run_orbitwarp("run", tmp_path / "pair.toml", "--processes=1", "--output", tmp_path / "run")
    summary = json.loads((tmp_path / "run/stats/summary.json").read_text())
    # Linux nearly fills one laser on this path.
    assert summary["total"]["goodput_bps"] > 15e6
