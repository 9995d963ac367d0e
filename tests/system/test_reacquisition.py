"""A site moves to a backup within the epoch in which its satellite or its link fails."""

import json
import random

import pytest
from program import run_orbitwarp
from random_access_links import AccessLinkGenerator
from reference_comparison import compare_random_scenario
from small_runs import export_table

FAILURE_S = 18
DETECTION_S = 0.35
SETUP_S = 0.05
FIRST_TERMINAL = 420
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

    terminal_links = f"epoch == 1 and node_b >= {FIRST_TERMINAL}"
    links = export_table(reacquiring, "links").query(terminal_links)
    backup_count = len(links) - len(export_table(waiting, "links").query(terminal_links))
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


# With one antenna, a gateway that loses its satellite has no other link.
GATEWAY_SETTINGS = ["gateways.antennas=1", f"gateways.setup_ms={1000 * SETUP_S}"]


def fail_gateway_links(directory):
    """Returns the settings under which the ground links of all gateways fail."""
    settings = [*GATEWAY_SETTINGS, "gateways.handover=longest_visibility"]
    run = run_failure(directory, "links", *settings, "failures=[]", f"duration_s={FAILURE_S}")
    links = export_table(run, "links").query(f"epoch == 1 and 400 <= node_b < {FIRST_TERMINAL}")
    pairs = json.dumps(links[["node_a", "node_b"]].values.tolist())
    failure = f"{{links={pairs}, start_s={FAILURE_S}, detection_s={DETECTION_S}}}"
    return [*settings, f"failures=[{failure}]"]


def test_outage_of_a_gateway_is_as_short_as_with_short_epochs(tmp_path):
    settings = fail_gateway_links(tmp_path)
    waiting = run_failure(tmp_path, "waiting", *settings)
    reacquiring = run_failure(tmp_path, "reacquiring", *settings, "handover.reacquire=true")
    assert compute_outage_s(waiting) > 10
    assert compute_outage_s(reacquiring) == pytest.approx(DETECTION_S, abs=0.06)
    unserved_s = [read_summary(run)["time_without_service_s"] for run in (waiting, reacquiring)]
    assert unserved_s[0] - unserved_s[1] == pytest.approx(300 * (30 - FAILURE_S - DETECTION_S))

    # Short epochs give other satellites, so a share of all satellites fails here.
    outages_s = [
        compute_outage_s(run_failure(tmp_path, name, *settings[:-1], setting))
        for name, setting in [("backups", "handover.reacquire=true"), ("short", "epoch_s=0.1")]
    ]
    assert outages_s[0] == pytest.approx(outages_s[1], abs=0.06)


def test_exported_path_takes_no_backup_before_the_detection(tmp_path):
    settings = [*fail_gateway_links(tmp_path), "output.hop_sample=0", "duration_s=20"]
    runs = [
        run_failure(tmp_path, value, *settings, f"handover.reacquire={value}")
        for value in ("false", "true")
    ]
    for flow in range(8):
        options = ["delay_trace", f"--flow={flow}", "--from-s=17", "--to-s=17.1"]
        early, early_with_backups = (run_orbitwarp("export", run, *options).stdout for run in runs)
        assert early == early_with_backups != ""


def test_exported_path_over_a_backup_has_no_rate_until_its_setup_ends(tmp_path):
    # The failure follows the boundary so closely that each packet that arrives takes a backup.
    settings = [*fail_gateway_links(tmp_path), "failures.0.start_s=15.001", "duration_s=20"]
    run = run_failure(tmp_path, "run", *settings, "handover.reacquire=true", "output.hop_sample=1")
    trace = run_orbitwarp("export", run, "rate_trace", "--flow=0", "--from-s=15", "--to-s=16")
    usable_ms = round(1 + 1000 * (DETECTION_S + SETUP_S))
    assert usable_ms <= int(trace.stdout.split()[0]) <= usable_ms + 3


@pytest.mark.parametrize(
    "scheme", ["multipath", "load_aware", "min_max_utilization", "fast_reroute", "link_state"]
)
def test_routing_uses_the_backup_of_a_gateway_only_after_the_detection(tmp_path, scheme):
    settings = [*fail_gateway_links(tmp_path), f"routing.scheme={scheme}", "duration_s=22"]
    runs = [
        run_failure(tmp_path, value, *settings, f"handover.reacquire={value}")
        for value in ("false", "true")
    ]
    early, early_with_backups = (
        export_table(run, "packets", f"--to-s={FAILURE_S + DETECTION_S}") for run in runs
    )
    assert early.equals(early_with_backups)
    late_shares = [
        (export_table(run, "packets", f"--from-s={FAILURE_S + 2}").outcome == "delivered").mean()
        for run in runs
    ]
    assert late_shares[0] == 0 and late_shares[1] > 0.99


def compare_random_backups(directory, seed, is_dense=False, cluster=None, **features):
    generator = random.Random(f"backups {seed}")

    def add_failures(settings):
        settings["handover"]["reacquire"] = True
        # A gateway then sees more satellites than it has antennas.
        settings["gateways"] |= {"min_elevation_deg": 0, "antennas": generator.choice([1, 2])}
        access = AccessLinkGenerator(settings, {}, generator)
        settings["failures"] += [access.draw_failure() for _ in range(generator.choice([1, 4]))]

    compare_random_scenario(
        directory, seed, is_dense, cluster, edit_settings=add_failures, **features
    )


@pytest.mark.parametrize("seed", range(8))
def test_backups_agree_with_the_reference_simulator(tmp_path, seed):
    compare_random_backups(tmp_path, seed, is_dense=seed % 4 == 3, revises_routes=seed % 2 == 0)
