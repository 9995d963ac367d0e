"""The disciplines of docs/queue-disciplines.md do what they are for, on every kind of link."""

import json

import numpy as np
import pytest
from equatorial_ring import MILLISECOND, PAIR, SECOND, SOURCE, TARGET
from program import run_orbitwarp
from reference_comparison import compare_random_scenario
from small_runs import SMALL_SCENARIO, explain_run
from test_access_link import count_sent_mbit, get_refusal, make_traffic, run_ring
from unit_comparison import compare_scattered_units

FAST_LINKS = [
    f"{key}_mbps=1000" for key in ("lasers.rate", "terminals.uplink", "terminals.downlink")
]
# By kind of link: the table with its `queue`, the settings that give it 8 Mbit/s, and its sender.
BOTTLENECKS = {
    "laser": ("lasers", ["lasers.rate_mbps=8"], 0),
    "uplink": ("terminals.uplink", ["terminals.uplink_mbps=8"], SOURCE),
    "downlink": ("terminals.downlink", ["terminals.downlink_mbps=8"], 2),
    "cell": ("terminals", ["terminals.downlink_mbps=8", "beams.per_satellite=1"], 2),
    "shared_uplink": (
        "terminals",
        ["terminals.uplink={shared_mbps=8,frame_ms=0.1}", "terminals.uplink_mbps=10"],
        SOURCE,
    ),
    "fade": (
        "terminals",
        ["terminals.uplink_mbps=16", "fades=[{uplink_fraction=0.5,stop_s=3.999}]"],
        SOURCE,
    ),
}
# Without a handover.
STEADY_TERMINALS = "name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,30\n"
# That of 1,000 bytes at the bottleneck.
PACKET_NS = MILLISECOND


def run_bottleneck(directory, queue, *settings, link="laser", **options):
    """Returns the run and the hops over its bottleneck."""
    table, rate_settings, sender = BOTTLENECKS[link]
    settings = [*FAST_LINKS, *rate_settings, f"{table}.queue={queue}", *settings]
    directory.mkdir(exist_ok=True)
    run = run_ring(directory, *settings, **{"terminals": STEADY_TERMINALS, **options})
    hops = run.export_table("hops").query(f"from_node == {sender}")
    return run, hops.assign(sojourn_ns=hops.send_ns - hops.enqueue_ns)


def format_table(name, rate_pps, packet_bytes=1000, priority=0):
    keys = f"rate_pps = {rate_pps}\npacket_bytes = {packet_bytes}\npriority = {priority}\n"
    return f'[[traffic]]\nname = "{name}"\n{PAIR}{keys}'


def list_drop_times_ns(run, reason="aqm_drop"):
    return np.sort(run.export_table("packets").query(f"outcome == '{reason}'").ended_ns)


@pytest.mark.parametrize("queue", ["drop_front", "codel", "fq_codel", "priority"])
def test_fifo_without_drops_sends_when_drop_tail_does(tmp_path, queue):
    # A packet then takes a fraction of a nanosecond.
    settings = ["lasers.rate_mbps=8.3", "lasers.queue_target_ms=1000"]
    traffic = make_traffic(950, "poisson")
    run, hops = run_bottleneck(tmp_path / "stored", queue, *settings, traffic=traffic)
    expected_run, _ = run_bottleneck(tmp_path / "tail", "drop_tail", *settings, traffic=traffic)
    assert hops.sojourn_ns.max() > 10 * PACKET_NS
    assert run.read_summary()["digest"] == expected_run.read_summary()["digest"]


@pytest.mark.parametrize("queue", ["codel", "fq_codel"])
@pytest.mark.parametrize("link", BOTTLENECKS)
def test_codel_follows_the_control_law_of_rfc_8289(tmp_path, queue, link):
    settings = ["lasers.queue_bytes=9000000", "terminals.queue_bytes=9000000"]
    run, hops = run_bottleneck(tmp_path, queue, *settings, link=link, traffic=make_traffic(2000))
    drop_times_ns = list_drop_times_ns(run)
    # The sojourn time grows by half the elapsed time, and so reaches the target after 10 ms.
    first_drop_ns = drop_times_ns[0] - hops.enqueue_ns.min()
    assert first_drop_ns == pytest.approx(110 * MILLISECOND, abs=2 * PACKET_NS)
    spacings_ns = 100 * MILLISECOND / np.sqrt(np.arange(1, len(drop_times_ns)))
    lateness_ns = drop_times_ns[1:] - drop_times_ns[0] - np.cumsum(spacings_ns)
    assert len(lateness_ns) > 300
    assert -len(lateness_ns) <= lateness_ns.min() and lateness_ns.max() <= 1.1 * PACKET_NS
    assert count_sent_mbit(hops, 1, 3) == pytest.approx(16, rel=0.01)


@pytest.mark.parametrize("pause_s, is_resumed", [(1, True), (2, False)])
def test_codel_resumes_its_drop_rate_within_16_intervals(tmp_path, pause_s, is_resumed):
    second_burst = f'[[traffic]]\nname = "second"\n{make_traffic(1200)}start_s = {1 + pause_s}\n'
    traffic = make_traffic(1200) + "stop_s = 1\n"
    run, _ = run_bottleneck(tmp_path, "codel", traffic=traffic, tables=second_burst)
    drop_times_ns = list_drop_times_ns(run)
    first_count = (drop_times_ns < (1 + pause_s) * SECOND).sum()
    expected_ns = 100 * MILLISECOND / np.sqrt(first_count - 1 if is_resumed else 1)
    assert first_count > 10
    assert np.diff(drop_times_ns)[first_count] == pytest.approx(expected_ns, abs=PACKET_NS)


@pytest.mark.parametrize("queue", ["codel", "fq_codel"])
@pytest.mark.parametrize(
    "is_capable, marks, drops", [(True, True, False), (True, False, True), (False, True, True)]
)
def test_marks_slow_tcp_down_as_drops_do(tmp_path, queue, is_capable, marks, drops):
    traffic = f'{PAIR}protocol = "tcp"\necn = {json.dumps(is_capable)}\n'
    settings = [f"lasers.queue_ecn={json.dumps(marks)}", "lasers.queue_bytes=9000000"]
    run, hops = run_bottleneck(tmp_path, queue, *settings, "duration_s=12", traffic=traffic)
    summary = run.read_summary()
    assert ("aqm_drop" in summary["packets_dropped"]) == drops
    assert (summary["total"]["retransmissions"] > 0) == drops
    assert hops[hops.send_ns > 4 * SECOND].sojourn_ns.median() < 10 * MILLISECOND
    assert count_sent_mbit(hops, 4, 12) > 0.85 * 64


def test_codel_spares_a_queue_of_one_mtu(tmp_path):
    settings = ["lasers.rate_mbps=0.4", "lasers.queue_bytes=2000"]
    run, hops = run_bottleneck(tmp_path, "codel", *settings, traffic=make_traffic(100))
    assert hops.sojourn_ns.median() > 40 * MILLISECOND
    drops = run.read_summary()["packets_dropped"]
    assert drops["queue_full"] > 0 and "aqm_drop" not in drops


@pytest.mark.parametrize("link", BOTTLENECKS)
def test_fq_codel_shares_bytes_equally_and_serves_a_sparse_flow_first(tmp_path, link):
    tables = format_table("small", 4000, 200) + format_table("sparse", 20, 100)
    _, hops = run_bottleneck(
        tmp_path, "fq_codel", link=link, traffic=make_traffic(3000, "poisson"), tables=tables
    )
    for flow in (0, 1):
        assert count_sent_mbit(hops[hops.flow == flow], 1, 3) == pytest.approx(8, rel=0.02)
    sparse_hops = hops[hops.flow == 2]
    assert sparse_hops.packet.diff().max() == 2
    assert sparse_hops.sojourn_ns.quantile(0.8) < 1.4 * PACKET_NS


def test_fq_codel_with_one_flow_queue_isolates_nothing(tmp_path):
    options = {"traffic": make_traffic(3000, "poisson"), "tables": format_table("sparse", 20, 100)}
    _, hops = run_bottleneck(tmp_path, "fq_codel", "lasers.queue_flows=1", **options)
    assert hops[hops.flow == 1].sojourn_ns.median() > 10 * PACKET_NS


def test_full_fq_codel_drops_half_of_the_longest_flow_queue(tmp_path):
    settings = ["lasers.queue_bytes=39500", "lasers.queue_target_ms=1000"]
    run, _ = run_bottleneck(tmp_path, "fq_codel", *settings, traffic=make_traffic(2000))
    _, counts = np.unique(list_drop_times_ns(run, "queue_full"), return_counts=True)
    assert set(counts) == {20}


def test_drop_front_drops_the_oldest_packets(tmp_path):
    traffic = make_traffic(2000) + "stop_s = 2\n"
    run, hops = run_bottleneck(tmp_path, "drop_front", "lasers.queue_bytes=40000", traffic=traffic)
    packets = run.export_table("packets").sort_values("packet")
    assert set(packets.outcome[-40:]) == {"delivered"}
    # A packet advances by each arrival, which is twice as fast as by each departure.
    assert hops.sojourn_ns.median() == pytest.approx(21 * PACKET_NS, abs=PACKET_NS)


@pytest.mark.parametrize("link", BOTTLENECKS)
def test_priority_gives_lower_tables_only_what_is_left(tmp_path, link):
    tables = format_table("middle", 500, priority=3) + format_table("high", 100, priority=7)
    run, hops = run_bottleneck(
        tmp_path, "priority", link=link, traffic=make_traffic(2000), tables=tables
    )
    assert [table["loss"] > 0 for table in run.read_summary()["traffic"]] == [True, False, False]
    assert count_sent_mbit(hops, 1, 3) == pytest.approx(16, rel=0.01)
    medians_ns = hops.groupby("flow").sojourn_ns.median()
    assert medians_ns[2] < medians_ns[1] < 4 * PACKET_NS < 100 * PACKET_NS < medians_ns[0]


@pytest.mark.parametrize("forwards", [False, True])
def test_handover_ends_or_forwards_the_stored_packets(tmp_path, forwards):
    settings = [*FAST_LINKS, "terminals.downlink_mbps=8", "terminals.queue=drop_front"]
    settings += ["terminals.queue_bytes=900000", f"handover.forward={json.dumps(forwards)}"]
    run = run_ring(tmp_path, *settings, traffic=make_traffic(2000) + "stop_s = 0.8\n")
    packets = run.export_table("packets")
    late_packets = packets[packets.ended_ns >= SECOND + 10 * MILLISECOND * forwards]
    assert len(packets) == 1600 and len(late_packets) > 590
    if forwards:
        assert set(packets.outcome) == {"delivered"} and set(packets.last_node) == {TARGET}
    else:
        assert (list_drop_times_ns(run, "link_down") == SECOND).sum() > 590


def test_failure_of_the_sender_drops_the_stored_packets(tmp_path):
    settings = ["failures=[{nodes=[0],start_s=1.5,stop_s=1.6,detection_s=9}]"]
    run, hops = run_bottleneck(tmp_path, "priority", *settings, traffic=make_traffic(2000))
    assert (list_drop_times_ns(run, "node_failed") == 1.5 * SECOND).sum() in (150, 151)
    assert hops[hops.send_ns > 1.5 * SECOND].sojourn_ns.min() == PACKET_NS


def test_tools_report_the_drops_of_codel(tmp_path):
    traffic = make_traffic(1100)
    run, _ = run_bottleneck(tmp_path / "codel", "codel", traffic=traffic)
    other_run, _ = run_bottleneck(tmp_path / "tail", "drop_tail", traffic=traffic)
    drop_count = len(list_drop_times_ns(run))
    assert run.read_summary()["packets_dropped"]["aqm_drop"] == drop_count > 0
    assert run.export_table("links").drops.sum() == run.export_table("packets").eval(
        "outcome != 'delivered'"
    ).sum()
    explanation = explain_run(run.output_directory)
    assert explanation["drops_by_reason"]["aqm_drop"] == drop_count
    locations = [row for row in explanation["drop_locations"] if row["reason"] == "aqm_drop"]
    assert {row["transmitter"]["from_node"] for row in locations} == {0}
    directories = [run.output_directory, other_run.output_directory]
    comparison = run_orbitwarp("compare", *directories, "--json").stdout
    assert "loss_aqm_drop_percent" in comparison and "lasers.queue" in comparison


def test_direction_replaces_single_keys_of_its_table():
    def list_warnings(*settings):
        arguments = [f"--set=terminals.{setting}" for setting in settings]
        return run_orbitwarp("check", SMALL_SCENARIO, *arguments).stderr

    assert list_warnings("queue_target_ms=9", "downlink.queue=codel") == ""
    assert list_warnings("queue=fq_codel", "uplink.queue_flows=9") == ""
    assert "terminals.queue_flows" in list_warnings("queue=codel", "queue_flows=9")
    assert "uplink.queue_ecn" in list_warnings("downlink.queue=codel", "uplink.queue_ecn=false")


@pytest.mark.parametrize(
    "setting, expected_text",
    [
        ("lasers.queue=red", "fq_codel"),
        ("gateways.uplink={queue='codel',queue_interval_ms=0}", "queue_interval_ms"),
        ("terminals.downlink={queue='fq_codel',queue_flows=0}", "queue_flows"),
        ("traffic.peer.priority=8", "priority"),
    ],
)
def test_invalid_keys_are_refused(setting, expected_text):
    assert expected_text in get_refusal(setting)


def list_features(seed):
    features = {"has_disciplines": True, "varies_ground_links": True, "has_servers": seed % 3 == 0}
    return features | {"has_beams": seed % 5 < 2, "has_access_link": seed % 2 == 0}


@pytest.mark.parametrize("seed", [1, 10, 18, 21, 26, 28])
def test_engine_agrees_with_reference_simulator(tmp_path, seed):
    tables = compare_random_scenario(tmp_path, seed, **list_features(seed))
    assert any("aqm_drop" in row for row in tables["packets"])


@pytest.mark.parametrize("seed", [203, 209, 230, 233])
def test_engine_agrees_when_routers_are_divided(tmp_path, seed):
    tables = compare_scattered_units(tmp_path, seed, **list_features(seed))
    assert any("aqm_drop" in row for row in tables["packets"])
