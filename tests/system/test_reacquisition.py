"""A terminal moves to a backup within the epoch in which its satellite or its link fails."""

import json

import pytest
from program import run_orbitwarp
from small_runs import export_table

FAILURE_S = 18
DETECTION_S = 0.35
SETUP_S = 0.05
SCENARIO = f"""
duration_s = 30
shells = [{{ altitude_km = 1200, inclination_deg = 60, planes = 20, satellites_per_plane = 20 }}]
gateways.count = 20
terminals = {{ count = 300, setup_ms = {1000 * SETUP_S} }}
handover.scheme = "longest_visibility"
output.hop_sample = 10

[[failures]]
satellite_fraction = 0.1
start_s = {FAILURE_S}
detection_s = {DETECTION_S}

[[traffic]]
name = "probe"
protocol = "ping"
pattern = "to_gateway"
flows = 300
arrivals = "periodic"
rate_pps = 20
"""


def run_failure(directory, name, *settings):
    (directory / "failure.toml").write_text(SCENARIO)
    options = ["--processes=2", "--output", directory / name, *(f"--set={x}" for x in settings)]
    run_orbitwarp("run", directory / "failure.toml", *options)
    run_orbitwarp("verify", directory / name)
    return directory / name


def read_summary(run):
    return json.loads((run / "stats/summary.json").read_text())


def compute_outage_s(run):
    """The mean time for which the flows that the failure hits lose their probes."""
    packets = export_table(run, "packets", f"--from-s={FAILURE_S}")
    drop_counts = packets.query("outcome != 'delivered'").groupby("flow").size()
    return drop_counts[drop_counts > 2].mean() / 20


def test_outage_is_as_short_as_with_short_epochs(tmp_path):
    waiting = run_failure(tmp_path, "waiting")
    reacquiring = run_failure(tmp_path, "reacquiring", "handover.reacquire=true")
    short_epochs = run_failure(tmp_path, "short", "epoch_s=0.1")
    assert compute_outage_s(waiting) > 2
    # With short epochs, a terminal waits for the next boundary after the detection.
    assert compute_outage_s(reacquiring) == pytest.approx(compute_outage_s(short_epochs), abs=0.06)

    links = export_table(reacquiring, "links").query("epoch == 1")
    backup_count = len(links) - len(export_table(waiting, "links").query("epoch == 1"))
    summaries = [read_summary(run) for run in (waiting, reacquiring)]
    saved_s = summaries[0]["time_without_service_s"] - summaries[1]["time_without_service_s"]
    assert backup_count > 10
    assert saved_s == pytest.approx(backup_count * (30 - FAILURE_S - DETECTION_S))
    added_s = summaries[1]["time_in_setup_s"] - summaries[0]["time_in_setup_s"]
    assert added_s == pytest.approx(backup_count * SETUP_S)


@pytest.mark.parametrize("antennas", [1, 2])
def test_backup_changes_nothing_before_the_detection(tmp_path, antennas):
    settings = ["beams.per_satellite=2", f"terminals.antennas={antennas}", "handover.scheme=random"]
    runs = [
        run_failure(tmp_path, value, *settings, f"handover.reacquire={value}")
        for value in ("false", "true")
    ]
    early, early_with_backups = (
        export_table(run, "packets", f"--to-s={FAILURE_S + DETECTION_S}") for run in runs
    )
    assert early.equals(early_with_backups)
    assert compute_outage_s(runs[1]) < compute_outage_s(runs[0]) / 3
