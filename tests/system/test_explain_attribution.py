"""The failures, outages and transmitters to which `explain` attributes drops and waits."""

import random
from collections import Counter

import pandas as pd
import pytest
from equatorial_ring import MILLISECOND, SOURCE, TARGET, TERMINALS, RingRun
from program import run_orbitwarp
from small_runs import SMALL_SCENARIO, explain_run, export_table, format_settings, run_scenario

ONE_FLOW = 'traffic=[{name="upload", pattern="to_gateway", flows=1, rate_pps=200}]'
# The only terminal follows the 288 satellites and 20 gateways. Its uplink has a standing queue.
TERMINAL = 308
CONGESTED_TERMINAL = [ONE_FLOW, "terminals={count=1, uplink_mbps=1}", "handover.scheme=random"]


def list_linked_satellites(directory, site, *options):
    return export_table(directory, "links", *options).query(f"node_b == {site}").node_a.tolist()


def count_downtime_drops(directory):
    return sum(downtime["packets"] for downtime in explain_run(directory)["downtimes"])


def test_explain_attributes_drops_of_unlinked_site_to_satellite_outage(tmp_path):
    settings = ["duration_s=30", "terminals.count=1", "gateways.antennas=100"]
    settings.append('traffic=[{name="download", pattern="from_gateway", flows=1, rate_pps=20}]')
    baseline = run_scenario(tmp_path / "baseline", *settings)
    assert "no_route" not in explain_run(baseline)["drops_by_reason"]
    gateway = pd.read_csv(baseline / "stats/flows.csv").source[0]
    satellites = list_linked_satellites(baseline, gateway, "--from-s=15")
    run = run_scenario(tmp_path / "run", *settings, f"outages=[{{nodes={satellites}, start_s=15}}]")
    downtimes = {
        location["downtime"]
        for location in explain_run(run)["drop_locations"]
        if (location["unlinked_site"] or {}).get("node") == gateway
    }
    assert downtimes
    assert downtimes == {"outages.0"}


def test_explain_notes_held_time_without_packet_records(tmp_path):
    settings = [ONE_FLOW, "duration_s=20", "terminals={count=1, setup_ms=2000}"]
    settings += ["handover.scheme=random", "output.hop_sample=1"]
    complete_run = run_scenario(tmp_path / "complete", *settings, "output.packet_sample=1")
    expected_ns = explain_run(complete_run, "--flow=0")["hop_time_ns"]["held"]
    assert expected_ns > 0
    sampled_run = run_scenario(tmp_path / "sampled", *settings, "output.packet_sample=0")
    explanation = explain_run(sampled_run, "--flow=0")
    held_count = export_table(complete_run, "hops").query("hop == 0 & enqueue_ns == 17e9").shape[0]
    assert any(f"held time omits {held_count} packets" in note for note in explanation["notes"])
    assert explain_run(complete_run, "--flow=0")["notes"] == []


@pytest.mark.parametrize("scheme", ["min_hop", "load_aware", "link_state"])
def test_explain_assigns_no_transmitter_more_drops_than_its_counter(tmp_path, scheme):
    run = run_scenario(
        tmp_path / "run",
        "duration_s=15",
        f"routing.scheme={scheme}",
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
        if row["reason"] in ("queue_full", "setup_overflow", "link_loss") and row["transmitter"]:
            assigned_drops[row["transmitter"]["label"]] += row["packets"]
    assert 0 < len(counted_drops) < 1000
    assert not assigned_drops - counted_drops
    assert assigned_drops.total() > counted_drops.total() / 2


def test_explain_attributes_no_drops_to_ended_failure(tmp_path):
    settings = [*CONGESTED_TERMINAL, "duration_s=20"]
    satellite = list_linked_satellites(run_scenario(tmp_path / "baseline", *settings), TERMINAL)[0]
    failure = f"failures=[{{links=[[{satellite}, {TERMINAL}]], start_s=0.1, stop_s=0.11}}]"
    run = run_scenario(tmp_path / "run", *settings, failure)
    failure_drops = export_table(run, "packets", "--to-s=1").query("outcome == 'link_down'")
    assert count_downtime_drops(run) == len(failure_drops)


@pytest.mark.parametrize(
    "extent, reason",
    [
        ("nodes=[1], detection_s=5", "node_failed"),
        ("links=[[0, 1], [0, 23]], detection_s=0", "no_route"),
    ],
)
def test_overlapping_failure_gets_the_drops_after_the_first_one_ends(tmp_path, extent, reason):
    failures = f"failures=[{{{extent}, start_s=0.1, stop_s=0.3}}, {{{extent}, start_s=0.2}}]"
    explanation = explain_run(RingRun(tmp_path, "duration_s=1", failures).output_directory)
    last_times_ms = {
        entry["downtime"]: entry["last_ns"] / MILLISECOND
        for entry in explanation["drop_locations"]
        if entry["reason"] == reason
    }
    assert last_times_ms == pytest.approx({"failures.0": 299, "failures.1": 999}, abs=1)


def test_drops_after_a_repair_belong_to_the_latest_failure(tmp_path):
    extent = "links=[[0, 1], [0, 23]], detection_s=0"
    tables = [f"{{{extent}, start_s=0.{tenth}, stop_s=0.{tenth + 2}}}" for tenth in (1, 6)]
    settings = ["duration_s=1", "routing.update_delay_ms=100", f"failures=[{', '.join(tables)}]"]
    explanation = explain_run(RingRun(tmp_path, *settings).output_directory)
    last_times_ms = {
        entry["downtime"]: entry["last_ns"] / MILLISECOND
        for entry in explanation["drop_locations"]
        if entry["reason"] == "no_route"
    }
    assert last_times_ms == pytest.approx({"failures.0": 399, "failures.1": 899}, abs=1)


@pytest.mark.parametrize("seed", range(12))
def test_each_failure_gets_the_drops_that_it_causes_alone(tmp_path, seed):
    generator = random.Random(seed)
    delay_ms = generator.choice([0, 50, 150, 300])
    extents = ["[[0, 1], [0, 23]]", "[[1, 2], [0, 23]]", "[[1, 2], [12, 13]]"]
    # The failures and their delayed routes last 10 ms each, and none of these intervals overlap.
    starts_ms = []
    while len(starts_ms) < 4:
        start_ms = generator.randrange(50, 650, 25)
        if all(abs(start_ms - other_ms) not in (0, delay_ms) for other_ms in starts_ms):
            starts_ms.append(start_ms)
    tables = [
        f"{{links={generator.choice(extents)}, detection_s=0, "
        f"start_s={start_ms / 1000}, stop_s={(start_ms + 10) / 1000}}}"
        for start_ms in starts_ms
    ]

    def explain_failures(name, failures):
        (tmp_path / name).mkdir()
        settings = ["duration_s=1", f"routing.update_delay_ms={delay_ms}"]
        run = RingRun(tmp_path / name, *settings, f"failures=[{', '.join(failures)}]")
        counts = Counter()
        for entry in explain_run(run.output_directory)["drop_locations"]:
            counts[entry["downtime"]] += entry["packets"]
        return counts

    expected_counts = {
        f"failures.{index}": explain_failures(str(index), [table]).total()
        for index, table in enumerate(tables)
    }
    assert min(expected_counts.values()) > 0
    assert explain_failures("all", tables) == expected_counts


def test_explain_attributes_drops_of_old_packets_to_failure(tmp_path):
    settings = [*CONGESTED_TERMINAL[:2], "handover.scheme=longest_visibility"]
    settings += ["epoch_s=0.1", "duration_s=7"]
    baseline = run_scenario(tmp_path / "baseline", *settings)
    assert "link_down" not in explain_run(baseline)["drops_by_reason"]
    link = [list_linked_satellites(baseline, TERMINAL)[0], TERMINAL]
    failure = f"failures=[{{links=[{link}], start_s=5, stop_s=6, detection_s=2}}]"
    run = run_scenario(tmp_path / "run", *settings, failure)
    assert count_downtime_drops(run) == explain_run(run)["drops_by_reason"]["link_down"]


def test_explain_attributes_drops_to_outage_in_truncated_last_epoch(tmp_path):
    outage = f"outages=[{{nodes=[{TERMINAL}], start_s=25}}]"
    run = run_scenario(tmp_path / "run", *CONGESTED_TERMINAL, "duration_s=20", outage)
    drops = explain_run(run)["drops_by_reason"]
    assert count_downtime_drops(run) == drops["link_down"] + drops["no_route"]


@pytest.mark.parametrize("start_s, has_warning", [(25, False), (30, True)])
def test_outage_is_called_unused_only_after_nominal_last_epoch(start_s, has_warning):
    settings = ["duration_s=20", f"outages=[{{nodes=[0], start_s={start_s}}}]"]
    result = run_orbitwarp("check", SMALL_SCENARIO, *format_settings(settings))
    assert ("start_s" in result.stderr) == has_warning


@pytest.mark.parametrize("extent", ["nodes=[2, 3]", f"links=[[2, {TARGET}], [3, {TARGET}]]"])
def test_detected_failure_of_all_possible_links_explains_unlinked_site(tmp_path, extent):
    failures = f"failures=[{{nodes=[12]}}, {{{extent}, detection_s=0}}]"
    run = RingRun(tmp_path, failures, "traffic.flow.start_s=1")
    (location,) = explain_run(run.output_directory)["drop_locations"]
    assert (location["unlinked_site"]["node"], location["downtime"]) == (TARGET, "failures.1")


def test_outage_does_not_explain_site_without_coverage(tmp_path):
    terminals = TERMINALS.replace("0,37.526", "60,0")
    run = RingRun(tmp_path, "outages=[{nodes=[2, 3]}]", terminals=terminals)
    (location,) = explain_run(run.output_directory)["drop_locations"]
    assert (location["unlinked_site"]["node"], location["downtime"]) == (TARGET, None)


def test_unlinked_source_explains_only_drops_at_the_source(tmp_path):
    outages = f"outages=[{{nodes=[{SOURCE}], start_s=1}}, {{nodes=[{TARGET}], start_s=1}}]"
    locations = explain_run(RingRun(tmp_path, outages).output_directory)["drop_locations"]
    causes = {
        (entry["node"]["node"] == SOURCE, entry["downtime"])
        for entry in locations
        if entry["reason"] == "no_route"
    }
    assert causes == {(True, "outages.0"), (False, "outages.1")}


def test_hops_locate_only_the_drops_of_their_route_revision(tmp_path):
    failure = "failures=[{links=[[1, 2]], start_s=0.5, detection_s=0}]"
    run = RingRun(tmp_path, "duration_s=1", "lasers.loss_probability=0.1", failure)
    locations = {
        entry["transmitter"] and entry["transmitter"]["to_node"]: entry
        for entry in explain_run(run.output_directory)["drop_locations"]
        if entry["node"]["node"] == 0
    }
    assert locations.keys() == {1, 23}
    assert locations[1]["last_ns"] < 500 * MILLISECOND < locations[23]["first_ns"]
