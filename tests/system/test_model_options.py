"""Each option for realistic studies, on a network whose results follow from the model alone."""

import numpy as np
import pandas as pd
import pytest
from equatorial_ring import MILLISECOND, PERIODIC_TRAFFIC, SECOND, SOURCE, TARGET, RingRun

OLD_PATH = (0, 1, 2, 3, TARGET)
NEW_PATH = (0, 1, 2, TARGET)
FORWARDED_PATH = (0, 1, 2, 3, 2, TARGET)
# Around the other side of the Earth, when satellite 1 has no links.
DETOUR_PATH = (0, *range(23, 1, -1), TARGET)
OUTAGE_FROM_2_S = "[[outages]]\nnodes = [1]\nstart_s = 2\nstop_s = 100"

EARTH_RADIUS_KM = 6378.137
ORBIT_RADIUS_KM = EARTH_RADIUS_KM + 1000
LIGHT_KM_PER_NS = 299792.458e-9
# Serialization plus propagation. The uplink grows by under 1 microsecond during a run.
UPLINK_NS = 960_000 + 1000 / LIGHT_KM_PER_NS
LASER_NS = 96_000 + 2 * ORBIT_RADIUS_KM * np.sin(np.radians(7.5)) / LIGHT_KM_PER_NS


def get_results(packets, satellite, begin_s, end_s):
    """Returns each distinct (outcome, path) of the packets that are due at `satellite` in a time
    interval, if they travel east without queueing."""
    due_s = (packets.created_ns + UPLINK_NS + satellite * LASER_NS) / SECOND
    selected = packets[due_s.between(begin_s, end_s)]
    assert len(selected) == pytest.approx(500 * (end_s - begin_s), abs=1)
    return set(zip(selected.outcome, selected.path))


def count_drops(packets):
    return packets.outcome[packets.outcome != "delivered"].value_counts().to_dict()


def test_ideal_control_plane_switches_at_the_boundary(tmp_path):
    run = RingRun(tmp_path)
    assert run.export_table("handovers").values.tolist() == [[1, TARGET, 3, 2]]
    packets = run.export_packets()
    assert get_results(packets, 3, 0.1, 0.9998) == {("delivered", OLD_PATH)}
    assert get_results(packets, 3, 1, 1.006) == {("delivered", FORWARDED_PATH)}
    assert get_results(packets, 2, 1, 3.9) == {("delivered", NEW_PATH)}


@pytest.mark.parametrize(
    "forward, expected",
    [("false", ("stale_route", (0, 1, 2, 3))), ("true", ("delivered", FORWARDED_PATH))],
)
def test_packets_travel_to_the_old_satellite_until_the_location_update(tmp_path, forward, expected):
    run = RingRun(tmp_path, "handover.location_update_ms=200", f"handover.forward={forward}")
    packets = run.export_packets()
    assert get_results(packets, 3, 1, 1.2) == {expected}
    assert get_results(packets, 3, 1.2, 1.206) == {("delivered", FORWARDED_PATH)}
    assert get_results(packets, 2, 1.2, 3.9) == {("delivered", NEW_PATH)}


@pytest.mark.parametrize(
    "forward, expected",
    [("false", ("link_down", (0, 1, 2, 3))), ("true", ("delivered", FORWARDED_PATH))],
)
def test_forward_applies_to_packets_queued_at_the_old_satellite(tmp_path, forward, expected):
    # 100 packets reach satellite 3 from 0.724 s on. At 10 ms each, it sends 27 before 1 s.
    run = RingRun(
        tmp_path,
        "terminals.downlink_mbps=0.96",
        f"handover.forward={forward}",
        traffic=PERIODIC_TRAFFIC + "start_s = 0.7\nstop_s = 0.9",
    )
    packets = run.export_packets()
    results = list(zip(packets.outcome, packets.path))
    assert results == 27 * [("delivered", OLD_PATH)] + 73 * [expected]


def test_relays_keep_old_routes_for_the_boundary_delay(tmp_path):
    run = RingRun(tmp_path, "routing.boundary_delay_ms=300", tables=OUTAGE_FROM_2_S)
    packets = run.export_packets()
    assert get_results(packets, 3, 1, 1.3) == {("stale_route", (0, 1, 2, 3))}
    assert get_results(packets, 2, 1.3, 2) == {("delivered", NEW_PATH)}
    assert get_results(packets, 0, 2, 2.3) == {("stale_route", (0,))}
    assert get_results(packets, 0, 2.3, 3.8) == {("delivered", DETOUR_PATH)}


def test_boundary_jitter_switches_each_relay_once_and_forms_loops(tmp_path):
    settings = ["routing.boundary_delay_ms=100", "routing.boundary_jitter_ms=600"]
    run = RingRun(tmp_path, *settings, tables=OUTAGE_FROM_2_S)
    hops = run.export_table("hops").query(f"enqueue_ns >= {2 * SECOND} and from_node < 24")
    is_eastward = hops.to_node == (hops.from_node + 1) % 24
    last_old_ns = hops[is_eastward].groupby("from_node").enqueue_ns.max()
    first_new_ns = hops[~is_eastward].groupby("from_node").enqueue_ns.min()
    assert len(last_old_ns) > 0
    assert (last_old_ns < first_new_ns[last_old_ns.index]).all()
    assert first_new_ns[0] >= 2100 * MILLISECOND
    assert last_old_ns.max() < 2700 * MILLISECOND
    packets = run.export_packets()
    assert packets.hop_count.max() > len(DETOUR_PATH)
    assert get_results(packets, 0, 2.7, 3.8) == {("delivered", DETOUR_PATH)}


@pytest.mark.parametrize("limit, expected", [(1, [2, 3]), (2, [2, 2, 3]), (3, [2, 2, 2])])
def test_terminal_limit_moves_or_disconnects_terminals(tmp_path, limit, expected):
    # All three prefer satellite 2, and also see satellite 3.
    terminals = "name,latitude_deg,longitude_deg\nsource,0,36\nother,0,36.5\ntarget,0,37\n"
    run = RingRun(tmp_path, f"handover.max_terminals_per_satellite={limit}", terminals=terminals)
    epochs = run.export_table("links").query("node_b >= 24").groupby("epoch")
    assert [sorted(links.node_a) for _, links in epochs] == 4 * [expected]
    (connected,) = {frozenset(links.node_b) for _, links in epochs}
    no_route_count = count_drops(run.export_table("packets")).get("no_route", 0)
    assert no_route_count == (0 if {24, 26} <= connected else 2000)


@pytest.mark.parametrize(
    "table, serialization_ns",
    [("lasers", {0: 96_000, 1: 96_000}), ("terminals", {SOURCE: 960_000, 2: 192_000})],
)
def test_link_loss_drops_on_each_hop_at_its_send_time(tmp_path, table, serialization_ns):
    traffic = PERIODIC_TRAFFIC + "start_s = 1\nstop_s = 11"
    run = RingRun(tmp_path, "duration_s=12", f"{table}.loss_probability=0.2", traffic=traffic)
    packets = run.export_table("packets").set_index("packet")
    lost = packets.query("outcome != 'delivered'")
    assert set(lost.outcome) == {"link_loss"}
    # Of 5,000 packets, 20% and then 16% are lost. The tolerance is four standard deviations.
    expected_counts = dict(zip(serialization_ns, (1000, 800)))
    assert lost.last_node.value_counts().to_dict() == pytest.approx(expected_counts, abs=110)

    hops = run.export_table("hops")
    enqueue_ns = hops.groupby("packet").arrive_ns.max().reindex(lost.index).fillna(lost.created_ns)
    assert (lost.ended_ns == enqueue_ns + lost.last_node.map(serialization_ns)).all()
    links = run.export_table("links")
    assert links.drops.sum() == len(lost)
    assert links.bytes_a_to_b.sum() + links.bytes_b_to_a.sum() == 1200 * len(hops)


@pytest.mark.parametrize("detection_s, first_excluded_epoch", [(0, 3), (0.74, 3), (0.75, 4)])
def test_failed_node_drops_packets_until_the_plan_excludes_it(
    tmp_path, detection_s, first_excluded_epoch
):
    failure = f"[[failures]]\nnodes = [1]\nstart_s = 2.25\nstop_s = 5\ndetection_s = {detection_s}"
    settings = ["duration_s=8", "routing.replan=false"]
    packets = RingRun(tmp_path, *settings, tables=failure).export_packets()
    assert get_results(packets, 1, 1, 2.249) == {("delivered", NEW_PATH)}
    assert get_results(packets, 1, 2.25, first_excluded_epoch) == {("node_failed", (0, 1))}
    assert get_results(packets, 0, first_excluded_epoch, 4.8) == {("delivered", DETOUR_PATH)}
    assert get_results(packets, 0, 6, 7.9) == {("delivered", NEW_PATH)}


def test_failure_drops_queued_packets_at_its_start(tmp_path):
    # 100 packets reach satellite 0 from 1.004 s on. At 10 ms each, it sends 49 before 1.5 s.
    run = RingRun(
        tmp_path,
        "lasers.rate_mbps=0.96",
        traffic=PERIODIC_TRAFFIC + "start_s = 1\nstop_s = 1.2",
        tables="[[failures]]\nnodes = [0]\nstart_s = 1.5\nstop_s = 1.6",
    )
    packets = run.export_table("packets")
    assert list(packets.outcome) == 49 * ["delivered"] + 51 * ["node_failed"]
    assert set(zip(packets.last_node[49:], packets.ended_ns[49:])) == {(0, 1500 * MILLISECOND)}


def test_traffic_matrix_sets_each_flow(tmp_path):
    (tmp_path / "matrix.csv").write_text(
        "source,destination,rate_pps,start_s,stop_s,packet_bytes\n"
        "source,target,100,0,3,500\n"
        "target,source,20,1.5,2.5,9000\n"
    )
    traffic = 'pattern = "file"\nfile = "matrix.csv"\narrivals = "periodic"\ntiming_noise = false'
    run = RingRun(tmp_path, traffic=traffic)
    packets = run.export_table("packets")
    assert packets.value_counts(["flow", "source", "destination", "size_bytes"]).to_dict() == {
        (0, SOURCE, TARGET, 500): 300,
        (1, TARGET, SOURCE, 9000): 20,
    }
    for flow, start_ms, period_ms in [(0, 0, 10), (1, 1500, 50)]:
        created_ms = np.sort(packets.created_ns[packets.flow == flow]) / MILLISECOND
        assert start_ms <= created_ms[0] < start_ms + period_ms
        assert np.diff(created_ms) == pytest.approx(period_ms, abs=2e-6)


def test_moving_terminal_changes_its_position_delay_and_handover(tmp_path):
    # The target flies west at 1 km/s, or 0.0090 degrees per second. The midpoint of satellites 2
    # and 3 passes it after 0.58 / (0.0529 + 0.0090) = 9.4 s, where it would take 11.0 s at rest.
    terminals = (
        "name,latitude_deg,longitude_deg,heading_deg,speed_kmh\n"
        "source,0,0,0,3600\ntarget,0,38.08,270,3600\n"
    )
    run = RingRun(tmp_path, "duration_s=12", "traffic.flow.rate_pps=10", terminals=terminals)
    assert run.export_table("handovers").values.tolist() == [[10, TARGET, 3, 2]]
    positions = run.export_table("positions").query("epoch == 10").set_index("node")
    travelled_deg = 38.08 - positions.longitude_deg[TARGET]
    assert travelled_deg == pytest.approx(0.09, rel=0.005)
    assert positions.latitude_deg[SOURCE] == pytest.approx(0.09, rel=0.005)

    hops = run.export_table("hops").query(f"to_node == {TARGET}")
    time_s = hops.send_ns / SECOND
    drift_rad = (np.sqrt(398600.4418 / ORBIT_RADIUS_KM**3) - 7.2921150e-5) * time_s
    angle_rad = np.radians(15 * hops.from_node - 38.08 + travelled_deg * time_s / 10) + drift_rad
    distance_km = np.abs(ORBIT_RADIUS_KM * np.exp(1j * angle_rad) - EARTH_RADIUS_KM)
    assert len(hops) == 120
    assert (hops.arrive_ns - hops.send_ns - distance_km / LIGHT_KM_PER_NS).abs().max() <= 10


def test_series_aggregates_the_packets_of_the_first_flows(tmp_path):
    # Intervals of 400 ms straddle the epoch boundaries.
    run = RingRun(
        tmp_path,
        "output.series_flows=2",
        "output.series_interval_ms=400",
        "lasers.loss_probability=0.1",
        traffic='pattern = "terminal_pairs"\nflows = 3\nrate_pps = 100',
        tables=f'[[traffic]]\nname = "second"\n{PERIODIC_TRAFFIC}',
    )
    packets = run.export_table("packets").query("flow in (0, 1, 3)")
    is_delivered = packets.outcome == "delivered"
    keys = [packets.flow, packets.ended_ns - packets.ended_ns % (400 * MILLISECOND)]
    delays_ns = (packets.ended_ns - packets.created_ns).where(is_delivered)
    expected = pd.DataFrame(
        {
            "bytes_delivered": (packets.size_bytes * is_delivered).groupby(keys).sum(),
            "packets_dropped": (~is_delivered).groupby(keys).sum(),
            "mean_delay_ns": delays_ns.groupby(keys).mean().astype(int),
        }
    )
    actual = run.export_table("series").sort_values(["flow", "time_ns"])
    assert len(actual) == 30
    assert actual.values.tolist() == expected.reset_index().values.tolist()


def test_flow_statistics_follow_from_the_packets(tmp_path):
    # Direct packets overtake the forwarded ones when the location update ends.
    run = RingRun(tmp_path, "handover.location_update_ms=200", "handover.forward=true")
    packets = run.export_table("packets").sort_values("ended_ns")
    delays_ns = packets.ended_ns - packets.created_ns
    flow = pd.read_csv(run.output_directory / "stats/flows.csv").iloc[0]
    assert flow.packets_reordered == (packets.packet < packets.packet.cummax()).sum() > 0
    assert flow.max_delay_ns == delays_ns.max()
    assert flow.mean_delay_ns == pytest.approx(delays_ns.mean(), abs=1)
    assert flow.jitter_ns == pytest.approx(delays_ns.diff().abs().mean(), abs=1)
    great_circle_ns = np.radians(37.526) * 6371 / LIGHT_KM_PER_NS
    assert flow.stretch == pytest.approx(delays_ns.min() / great_circle_ns, rel=0.002)
