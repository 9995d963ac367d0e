"""`explain`, `export transmitters` and traced flows."""

import io
import json
from pathlib import Path

import pandas as pd
import pytest
from equatorial_ring import MILLISECOND, PERIODIC_TRAFFIC, SECOND, TARGET, TERMINALS, RingRun
from inspection import read_files
from program import REPOSITORY, run_orbitwarp

SCENARIO = Path(__file__).with_name("all_options.toml")
TRACED_FLOWS = [3, 65, 71]


def explain_run(directory, *options):
    return json.loads(run_orbitwarp("explain", directory, "--json", *options).stdout)


def export_table(directory, table):
    return pd.read_csv(io.StringIO(run_orbitwarp("export", directory, table).stdout))


def get_ends(entry):
    transmitter = entry["transmitter"]
    return transmitter and (transmitter["from_node"], transmitter["to_node"])


@pytest.fixture(scope="module")
def complete_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("explain") / "run"
    run_orbitwarp("run", SCENARIO, "--output", directory, "--processes=1")
    return directory


def test_traced_flows_keep_all_rows_and_change_no_result(complete_run, tmp_path):
    settings = ["packet_sample=0", "hop_sample=0", "series_flows=0", "trace_flows=[71, 3, 65, 3]"]
    options = [f"--set=output.{setting}" for setting in settings]
    run_orbitwarp("run", SCENARIO, "--output", tmp_path / "run", "--processes=3", *options)
    run_orbitwarp("verify", tmp_path / "run")
    assert read_files(tmp_path / "run/stats") == read_files(complete_run / "stats")
    for table in ("packets", "hops", "series", "tcp"):
        expected = export_table(complete_run, table).query(f"flow in {TRACED_FLOWS}")
        assert len(expected) > 0
        pd.testing.assert_frame_equal(
            export_table(tmp_path / "run", table),
            expected.reset_index(drop=True),
            check_dtype=False,
        )
    assert explain_run(tmp_path / "run", "--flow=71") == explain_run(complete_run, "--flow=71")
    notes = explain_run(tmp_path / "run", "--flow=0")["notes"]
    assert len(notes) == 2 and all("output.trace_flows=[0]" in note for note in notes)


def test_unknown_flows_are_refused(complete_run):
    result = run_orbitwarp("check", SCENARIO, "--set=output.trace_flows=[9999]", expected_status=2)
    assert "output.trace_flows" in result.stderr and "flow 9999 does not exist" in result.stderr
    result = run_orbitwarp("explain", complete_run, "--flow=9999", expected_status=2)
    assert "does not exist" in result.stderr


def test_drop_locations_agree_with_the_counters(complete_run):
    explanation = explain_run(complete_run, "--top=1000")
    drops = export_table(complete_run, "packets").query("outcome != 'delivered'")
    assert explanation["drops_by_reason"] == drops.outcome.value_counts().to_dict()
    locations = pd.json_normalize(explanation["drop_locations"])
    assert (
        locations.groupby(["reason", "node.node"]).packets.sum().to_dict()
        == drops.groupby(["outcome", "last_node"]).size().to_dict()
    )

    transmitters = export_table(complete_run, "transmitters").fillna(-1)
    counted = transmitters.groupby(["from_node", "to_node"]).drops.sum()
    locations = locations.query("reason in ('queue_full', 'setup_overflow', 'link_loss')")
    assert locations.packets.sum() == counted.sum()
    resolved = locations.query("not is_ambiguous").fillna({"transmitter.to_node": -1})
    attributed = resolved.groupby(["transmitter.from_node", "transmitter.to_node"]).packets.sum()
    assert attributed.sum() > 0.9 * counted.sum()
    assert all(count <= counted[ends] for ends, count in attributed.items())


def test_shared_downlink_is_one_transmitter(tmp_path):
    run = RingRun(
        tmp_path,
        "terminals.downlink_mbps=5",
        traffic=PERIODIC_TRAFFIC.replace("]]", '], ["source", "neighbor\\u001b"]]'),
        terminals=TERMINALS + "neighbor\x1b,0,30\n",
    )
    packets = run.export_table("packets").query("outcome == 'queue_full'")
    hops = run.export_table("hops").query(f"from_node == 2 & to_node >= {TARGET}")
    hops["wait_ns"] = hops.send_ns - hops.enqueue_ns - 1_920_000
    transmitters = run.export_table("transmitters").query("epoch == 2 & from_node == 2")
    assert transmitters.fillna(-1).to_dict("records") == [
        {
            "epoch": 2,
            "from_node": 2,
            "to_node": -1,
            "rate_bps": 5_000_000,
            "bytes": hops.size_bytes[hops.send_ns // SECOND == 2].sum(),
            "drops": (packets.ended_ns // SECOND == 2).sum(),
            "utilization": pytest.approx(1, abs=0.003),
            "max_queue_ns": hops.wait_ns[hops.enqueue_ns // SECOND == 2].max(),
        }
    ]

    flow = explain_run(run.output_directory)["flows"][0]["flow"]
    packets, waits_ns = packets[packets.flow == flow], hops.wait_ns[hops.flow == flow]
    explanation = explain_run(run.output_directory, f"--flow={flow}")
    location, wait = explanation["drop_locations"][0], explanation["waits"][0]
    assert get_ends(location) == get_ends(wait) == (2, None)
    assert location["packets"] == len(packets)
    assert [location["first_ns"], location["last_ns"]] == list(packets.ended_ns.agg(["min", "max"]))
    assert (wait["sum_ns"], wait["max_ns"]) == (waits_ns.sum(), waits_ns.max())
    assert explanation["notes"] == []

    text = run_orbitwarp("explain", run.output_directory, f"--flow={flow}").stdout
    assert f"{len(packets)} queue_full at " in text and "-0-2 (2) shared downlink" in text
    assert "target (25)" in text and "neighbor? (26)" in text


def test_handover_names_the_old_and_the_new_link(tmp_path):
    run = RingRun(
        tmp_path,
        "terminals.downlink_mbps=4.7",
        "terminals.setup_ms=100",
        "terminals.during_setup=drop",
    )
    locations = explain_run(run.output_directory, "--flow=0")["drop_locations"]
    assert {entry["reason"]: get_ends(entry) for entry in locations} == {
        "link_setup": (2, None),
        "link_down": (3, None),
    }


def test_parts_of_the_delay_add_up(tmp_path):
    run = RingRun(tmp_path, "terminals.setup_ms=100", traffic=PERIODIC_TRAFFIC + "stop_s = 3")
    explanation = explain_run(run.output_directory, "--flow=0")
    packets = run.export_table("packets")
    last_arrivals_ns = run.export_table("hops").groupby("packet").arrive_ns.max()
    expected_ns = last_arrivals_ns.sum() - packets.created_ns.sum()
    assert sum(explanation["hop_time_ns"].values()) == expected_ns
    (held,) = (wait for wait in explanation["waits"] if wait["kind"] == "held")
    assert get_ends(held) == (2, None)
    assert 98 * MILLISECOND <= held["max_ns"] <= 100 * MILLISECOND


def test_reduced_rate_counts_as_serialization(tmp_path):
    run = RingRun(tmp_path, "terminals.rate_by_elevation=[{elevation_deg = 0, fraction = 0.5}]")
    times_ns = explain_run(run.output_directory, "--flow=0")["hop_time_ns"]
    hops = run.export_table("hops")
    uplink_count, downlink_count = (hops.hop == 0).sum(), (hops.to_node == TARGET).sum()
    laser_count = len(hops) - uplink_count - downlink_count
    expected_us = 1920 * uplink_count + 96 * laser_count + 384 * downlink_count
    assert times_ns["serialization"] == 1000 * expected_us


def test_site_without_a_link_is_named(tmp_path):
    run = RingRun(tmp_path, terminals=TERMINALS.replace("0,37.526", "60,0"))
    assert "target (25) had no link" in run_orbitwarp("explain", run.output_directory).stdout


@pytest.mark.parametrize("hop_sample, expected_ends", [(0, None), (10, (0, 23))])
def test_hops_decide_between_two_full_transmitters(tmp_path, hop_sample, expected_ends):
    run = RingRun(
        tmp_path,
        "lasers.rate_mbps=2",
        f"output.hop_sample={hop_sample}",
        traffic=PERIODIC_TRAFFIC.replace("]]", '], ["source", "west"]]'),
        terminals=TERMINALS + "west,0,-30\n",
    )
    (location,) = explain_run(run.output_directory, "--flow=1")["drop_locations"]
    assert get_ends(location) == expected_ends
    assert location["is_ambiguous"] == (expected_ends is None)
    assert location["inferred_packets"] == (location["packets"] if expected_ends else 0)


@pytest.mark.parametrize(
    "scheme, key, extent, reasons",
    [
        ("min_hop", "failures", "links=[[0, 1]], detection_s=1", ["link_down"]),
        ("min_hop", "failures", "laser_fraction=1, detection_s=1", ["link_down"]),
        ("min_hop", "failures", "nodes=[1], detection_s=1", ["node_failed"]),
        # The revised routes end at satellite 0, which is no neighbor of these failures.
        ("min_hop", "failures", "nodes=[3], detection_s=0.1", ["no_route", "node_failed"]),
        ("min_hop", "failures", "links=[[1, 2]], detection_s=0.1", ["link_down", "no_route"]),
        ("elb", "failures", "links=[[0, 1]], detection_s=0.1", ["link_down", "no_route"]),
        ("min_hop", "outages", f"nodes=[{TARGET}]", ["no_route"]),
    ],
)
def test_drops_are_attributed_to_their_failure(tmp_path, scheme, key, extent, reasons):
    run = RingRun(
        tmp_path,
        f"routing.scheme={scheme}",
        "terminals.downlink_mbps=4.7",
        "terminals.setup_ms=100",
        "terminals.during_setup=drop",
        f"{key}=[{{nodes=[12]}}, {{{extent}, start_s=0.3, stop_s=0.6}}]",
    )
    drops = run.export_table("packets").query("outcome != 'delivered'")
    # The later drops are those of the handover at 2 s.
    caused = drops.query(f"ended_ns < {SECOND}")
    assert sorted(set(caused.outcome)) == reasons and len(caused) < len(drops)
    downtimes = explain_run(run.output_directory)["downtimes"]
    expected = [(f"{key}.1", len(caused)), (f"{key}.0", 0)]
    assert [(entry["table"], entry["packets"]) for entry in downtimes] == expected
    assert f"{len(caused)} due to {key}.1" in run_orbitwarp("explain", run.output_directory).stdout


def test_run_of_version_1_is_explained():
    sample = REPOSITORY / "tests/samples/run-v1"
    links, transmitters = export_table(sample, "links"), export_table(sample, "transmitters")
    assert transmitters.bytes.sum() == (links.bytes_a_to_b + links.bytes_b_to_a).sum() > 0
    drops = export_table(sample, "packets").query("outcome != 'delivered'")
    assert explain_run(sample)["saved_drops"] == len(drops) > 0
