"""Tests of open bugs. Each asserts the correct behavior, and is expected to fail.

A failed precondition raises an exception other than AssertionError, so that it is not reported as
the expected failure.
"""

import io
import json
import re
import signal
import struct
import subprocess
from collections import Counter

import pandas as pd
import pytest
from inspection import read_json
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from program import PROGRAM, SCENARIOS, wait_until

import orbitwarp

SMALL_SCENARIO = SCENARIOS / "small.toml"
ONE_FLOW = 'traffic=[{name="upload", pattern="to_gateway", flows=1, rate_pps=200}]'
# The only terminal follows the 288 satellites and 20 gateways. Its uplink has a standing queue.
TERMINAL = 308
CONGESTED_TERMINAL = [ONE_FLOW, "terminals={count=1, uplink_mbps=1}", "handover.scheme=random"]


def expect_failure(reason, is_deterministic=True):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_deterministic)


def check_precondition(condition, description):
    if not condition:
        raise RuntimeError(f"precondition failed: {description}")


def run_command(*arguments, check=False):
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, check=check, timeout=600)


def read_output(*arguments):
    return run_command(*arguments, check=True).stdout


def format_settings(settings):
    return [f"--set={setting}" for setting in settings]


def run_scenario(directory, *settings):
    options = ["--processes=1", "--output", directory, *format_settings(settings)]
    read_output("run", SMALL_SCENARIO, *options)
    return directory


def explain_run(directory, *options):
    return json.loads(read_output("explain", directory, "--json", "--top=1000", *options))


def export_table(directory, table, *options):
    return pd.read_csv(io.BytesIO(read_output("export", directory, table, *options)))


def list_linked_satellites(directory, site, *options):
    return export_table(directory, "links", *options).query(f"node_b == {site}").node_a.tolist()


def count_downtime_drops(directory):
    return sum(downtime["packets"] for downtime in explain_run(directory)["downtimes"])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("known-issues") / "cluster", 3) as cluster:
        yield cluster


@expect_failure("`explain` omits the drops of a site whose satellites are all in an outage")
def test_explain_attributes_drops_of_unlinked_site_to_satellite_outage(tmp_path):
    settings = ["duration_s=30", "terminals.count=1", "gateways.antennas=100"]
    settings.append('traffic=[{name="download", pattern="from_gateway", flows=1, rate_pps=20}]')
    baseline = run_scenario(tmp_path / "baseline", *settings)
    check_precondition("no_route" not in explain_run(baseline)["drops_by_reason"], "no drops")
    gateway = pd.read_csv(baseline / "stats/flows.csv").source[0]
    satellites = list_linked_satellites(baseline, gateway, "--from-s=15")
    run = run_scenario(tmp_path / "run", *settings, f"outages=[{{nodes={satellites}, start_s=15}}]")
    downtimes = {
        location["downtime"]
        for location in explain_run(run)["drop_locations"]
        if (location["unlinked_site"] or {}).get("node") == gateway
    }
    check_precondition(downtimes, "the outage leaves the gateway without a link")
    assert downtimes == {"outages.0"}


@expect_failure("`explain --flow` omits the held time without a note if packet_sample is 0")
def test_explain_reports_held_time_or_missing_packet_records(tmp_path):
    settings = [ONE_FLOW, "duration_s=20", "terminals={count=1, setup_ms=2000}"]
    settings += ["handover.scheme=random", "output.hop_sample=1"]
    complete_run = run_scenario(tmp_path / "complete", *settings, "output.packet_sample=1")
    expected_ns = explain_run(complete_run, "--flow=0")["hop_time_ns"]["held"]
    check_precondition(expected_ns > 0, "packets of flow 0 are held")
    sampled_run = run_scenario(tmp_path / "sampled", *settings, "output.packet_sample=0")
    explanation = explain_run(sampled_run, "--flow=0")
    delay_notes = [note for note in explanation["notes"] if "dropped packets" not in note]
    assert explanation["hop_time_ns"]["held"] == expected_ns or delay_notes


@expect_failure("`explain` names the wrong transmitter if the routes change within an epoch")
def test_explain_assigns_no_transmitter_more_drops_than_its_counter(tmp_path):
    run = run_scenario(
        tmp_path / "run",
        "duration_s=15",
        "routing.scheme=min_hop",
        "lasers={loss_probability=0.002}",
        "gateways.count=0",
        "terminals={count=100}",
        'traffic=[{name="load", pattern="terminal_pairs", flows=100, rate_pps=20}]',
        "failures=[{laser_fraction=0.2, start_s=10}]",
    )
    explanation = explain_run(run)
    counted_drops, assigned_drops = Counter(), Counter()
    for row in explanation["dropping_transmitters"]:
        counted_drops[row["transmitter"]["label"]] += row["drops"]
    for row in explanation["drop_locations"]:
        if row["reason"] in ("queue_full", "link_loss") and row["transmitter"]:
            assigned_drops[row["transmitter"]["label"]] += row["packets"]
    check_precondition(0 < len(counted_drops) < 1000, "dropping_transmitters is complete")
    assert not assigned_drops - counted_drops


@expect_failure("`explain` attributes a handover's drops to an earlier failure of the same link")
def test_explain_attributes_no_drops_to_ended_failure(tmp_path):
    settings = [*CONGESTED_TERMINAL, "duration_s=20"]
    satellite = list_linked_satellites(run_scenario(tmp_path / "baseline", *settings), TERMINAL)[0]
    failure = f"failures=[{{links=[[{satellite}, {TERMINAL}]], start_s=0.1, stop_s=0.11}}]"
    run = run_scenario(tmp_path / "run", *settings, failure)
    failure_drops = export_table(run, "packets", "--to-s=1").query("outcome == 'link_down'")
    assert count_downtime_drops(run) == len(failure_drops)


@expect_failure("`explain` omits a failure's drops of packets that are older than one epoch")
def test_explain_attributes_drops_of_old_packets_to_failure(tmp_path):
    settings = [*CONGESTED_TERMINAL[:2], "handover.scheme=longest_visibility"]
    settings += ["epoch_s=0.1", "duration_s=7"]
    baseline = run_scenario(tmp_path / "baseline", *settings)
    check_precondition("link_down" not in explain_run(baseline)["drops_by_reason"], "no drops")
    link = [list_linked_satellites(baseline, TERMINAL)[0], TERMINAL]
    failure = f"failures=[{{links=[{link}], start_s=5, stop_s=6, detection_s=2}}]"
    run = run_scenario(tmp_path / "run", *settings, failure)
    assert count_downtime_drops(run) == explain_run(run)["drops_by_reason"]["link_down"]


@expect_failure("`explain` omits an outage that starts after duration_s but in the last epoch")
def test_explain_attributes_drops_to_outage_in_truncated_last_epoch(tmp_path):
    outage = f"outages=[{{nodes=[{TERMINAL}], start_s=25}}]"
    run = run_scenario(tmp_path / "run", *CONGESTED_TERMINAL, "duration_s=20", outage)
    drops = explain_run(run)["drops_by_reason"]
    assert count_downtime_drops(run) == drops["link_down"] + drops["no_route"]


@expect_failure("`verify` reports a missing object in a running run", is_deterministic=False)
def test_verify_reports_no_violation_in_running_run(tmp_path):
    manifest_path = tmp_path / "run/manifest.json"
    options = ["--set=duration_s=100000", "--processes=1", "--checkpoint-interval-s=0"]
    command = [PROGRAM, "run", SMALL_SCENARIO, *options, "--output", tmp_path / "run"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as writer:
        try:
            wait_until(lambda: manifest_path.exists() and read_json(manifest_path)["committed_ns"])
            for _ in range(5):
                result = run_command("verify", tmp_path / "run")
                assert result.returncode in (0, 2), result.stderr
        finally:
            writer.terminate()


@expect_failure("`verify` accepts a summary.json whose format_version is corrupt")
def test_verify_refuses_changed_format_version(tmp_path):
    run = run_scenario(tmp_path / "run", "duration_s=1")
    summary_path = run / "stats/summary.json"
    text, match_count = re.subn(r'("format_version":\s*)\d+', r"\g<1>2", summary_path.read_text())
    check_precondition(match_count == 1, "summary.json has one format_version")
    summary_path.write_text(text)
    assert run_command("verify", run).returncode == 1


@expect_failure("`verify` reports a false violation if a cell's queue holds over 2^63 ns of data")
def test_verify_accepts_deep_cell_queue(tmp_path):
    settings = ["duration_s=30", "beams.per_satellite=1", "output.hop_sample=1"]
    settings += ["terminals.downlink_mbps=0.008", f"terminals.queue_bytes={10**12}"]
    result = run_command("verify", run_scenario(tmp_path / "run", *settings))
    assert result.returncode == 0, result.stderr


@expect_failure("a cell's queue drops packets below queue_bytes if it holds 2^61 ns of data")
def test_deep_cell_queue_drops_nothing_below_queue_bytes(tmp_path):
    run = run_scenario(
        tmp_path / "run",
        "duration_s=1",
        "epoch_s=1",
        "shells=[{planes=1, satellites_per_plane=3, altitude_km=35786, inclination_deg=0}]",
        "lasers={max_range_km=1e5, rate_mbps=1e5}",
        "gateways={count=3, uplink_mbps=1e5, min_elevation_deg=0}",
        "terminals={count=600, downlink_mbps=1e-4, queue_bytes=12000000000, min_elevation_deg=0}",
        "beams.per_satellite=1",
        # 0.9 GB in total.
        'traffic=[{name="a", pattern="from_gateway", flows=1, rate_pps=1e5, packet_bytes=9000}]',
    )
    assert "queue_full" not in explain_run(run)["drops_by_reason"]


@expect_failure("the timestamps of a ping flow's pcap decrease if a route change reorders requests")
def test_ping_capture_is_in_time_order(tmp_path):
    traffic = 'name="probe", protocol="ping", pattern="terminal_pairs", flows=6, rate_pps=500'
    settings = ["duration_s=50", "gateways.count=0", "terminals={count=20}"]
    run = run_scenario(tmp_path / "run", *settings, f"traffic=[{{{traffic}, packet_bytes=100}}]")
    for flow in range(6):
        capture = read_output("export", run, "pcap", f"--flow={flow}")
        offset, timestamps = 24, []
        while offset < len(capture):
            seconds, nanoseconds, size_bytes = struct.unpack_from("<3I", capture, offset)
            timestamps.append((seconds, nanoseconds))
            offset += 16 + size_bytes
        decrease_count = sum(first > second for first, second in zip(timestamps, timestamps[1:]))
        assert decrease_count == 0


@expect_failure("the memory estimate of `check` omits terrestrial links")
def test_memory_estimate_grows_with_terrestrial_links():
    def estimate_memory_bytes(*settings):
        sites = ["gateways.count=200", "servers={count=500, placement='uniform'}"]
        options = format_settings([*sites, "duration_s=15", *settings])
        return json.loads(read_output("check", SMALL_SCENARIO, "--json", *options))["memory_bytes"]

    sparse_bytes = estimate_memory_bytes("terrestrial_links=[{max_distance_km=500}]")
    # By default, all 100,000 pairs are linked. A link takes about 700 bytes.
    assert estimate_memory_bytes() - sparse_bytes > 100_000 * 100


@expect_failure("`sweep` exits with 1, not 2, if --machines exceeds the cluster's node count")
def test_sweep_with_too_many_machines_is_usage_error(cluster, tmp_path):
    options = ["--machines=9", "--cluster", cluster.file, "--output", tmp_path / "sweep"]
    assert run_command("sweep", *SHORT_RUN, *options).returncode == 2


@expect_failure("`submit --wait` exits with 2, not 1, if the run is deleted meanwhile")
def test_deletion_of_awaited_run_is_no_usage_error(cluster):
    command = [PROGRAM, "submit", *LONG_RUN, "--wait", "--cluster", cluster.file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        try:
            run_id = client.stdout.readline().strip()
            check_precondition(run_id, "the cluster accepts the run")
            # A client that polls between the cancellation and the removal would see `cancelled`.
            client.send_signal(signal.SIGSTOP)
            read_output("delete", run_id, "--cluster", cluster.file)
            client.send_signal(signal.SIGCONT)
            assert client.wait(120) == 1
        finally:
            client.kill()


@expect_failure("a list option whose value is only commas takes the next argument as its value")
def test_list_option_without_items_is_refused(tmp_path):
    result = run_command("cluster", "init", "--hosts=,", "--port=7500", "--output", tmp_path)
    assert result.returncode == 2 and b"--port" not in result.stderr


@expect_failure("CSV tables do not distinguish the names '=x and =x, so Python returns =x for both")
def test_name_with_leading_apostrophe_is_preserved(tmp_path):
    run = run_scenario(tmp_path / "run", "duration_s=1", 'traffic.peer.name="\'=x"')
    assert "'=x" in set(orbitwarp.Run(run).read_statistics("flows").traffic)


@expect_failure("sweep.json and `Sweep.list_runs` keep the TOML escapes of a varied string")
def test_varied_string_is_listed_without_escapes(tmp_path):
    options = {"vary": {"name": ['a"b']}, "settings": {"duration_s": 1}, "processes": 1}
    sweep = orbitwarp.sweep(SMALL_SCENARIO, tmp_path / "sweep", quiet=True, **options)
    assert sweep.list_runs()["name"].tolist() == ['a"b']
