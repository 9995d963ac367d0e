"""Second antennas and rates by elevation, on a network whose results follow from the model."""

import numpy as np
import pytest
from equatorial_ring import MILLISECOND, PERIODIC_TRAFFIC, SECOND, SOURCE, TARGET, RingRun
from program import SCENARIOS, run_orbitwarp

# The target uses satellites 1 and 4 at first. From 2 s on, 2 and 3 are higher than both.
LOW_START = {
    "terminals": "name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,37\n",
    "tables": "[[outages]]\nnodes = [2, 3]\nstop_s = 2",
    "traffic": PERIODIC_TRAFFIC + 'protocol = "ping"\n',
}
SECOND_ANTENNA = [
    "epoch_s=2",
    "terminals.min_elevation_deg=5",
    "terminals.antennas=2",
    "terminals.setup_ms=300",
    "terminals.during_setup=drop",
]


def count_drops(run):
    return {name: count for name, count in run.read_summary()["packets_dropped"].items() if count}


def list_satellites(run, terminal):
    links = run.export_table("links").query(f"node_b == {terminal}")
    return links.groupby("epoch").node_a.agg(list).tolist()


def format_rates(table, *rows):
    steps = (f"{{elevation_deg = {angle}, fraction = {fraction}}}" for angle, fraction in rows)
    return f"{table}.rate_by_elevation=[{', '.join(steps)}]"


def test_two_new_links_interrupt_a_terminal(tmp_path):
    run = RingRun(tmp_path, *SECOND_ANTENNA, **LOW_START)
    assert list_satellites(run, TARGET) == [[1, 4], [2, 3]]
    # The requests of 300 ms, and the echo of one that was already propagating.
    assert count_drops(run) == {"link_setup": 151}
    assert run.read_summary()["time_in_setup_s"] == 0.3


def test_old_link_carries_traffic_until_the_new_one_is_set_up(tmp_path):
    run = RingRun(tmp_path, *SECOND_ANTENNA, "handover.make_before_break=true", **LOW_START)
    assert list_satellites(run, TARGET) == [[1, 4], [1, 2]]
    assert run.export_table("handovers").values.tolist() == [[1, TARGET, 1, 2]]
    assert count_drops(run) == {}
    assert run.read_summary()["time_in_setup_s"] == 0
    hops = run.export_table("hops")
    uplink, downlink = hops[hops.from_node == TARGET], hops[hops.to_node == TARGET]
    assert len(uplink) > 1900
    assert (uplink.to_node == np.where(uplink.enqueue_ns < 2300 * MILLISECOND, 1, 2)).all()
    # Satellite 1 is on the path to satellite 2, and delivers for one more second.
    assert (downlink.from_node == np.where(downlink.enqueue_ns < 3300 * MILLISECOND, 1, 2)).all()
    run_orbitwarp("verify", run.output_directory)


def test_secondary_link_becomes_primary_without_a_setup_or_a_lost_queue(tmp_path):
    # Satellite 3 has queued 73 of the 100 packets when the target hands over at 1 s.
    settings = ["terminals.antennas=2", "terminals.setup_ms=300", "terminals.downlink_mbps=0.96"]
    run = RingRun(tmp_path, *settings, traffic=PERIODIC_TRAFFIC + "start_s = 0.7\nstop_s = 0.9")
    assert run.export_table("handovers").values.tolist() == [[1, TARGET, 3, 2]]
    assert run.export_packets().path.tolist() == 100 * [(0, 1, 2, 3, TARGET)]
    assert run.read_summary()["time_in_setup_s"] == 0


def test_old_link_drains_after_a_handover_to_the_secondary_satellite(tmp_path):
    # With 1,000 satellites, the target's two highest are 105 and 104, and at 5 s 104 and 103.
    shells = "[{planes = 1, satellites_per_plane = 1000, altitude_km = 1000, inclination_deg = 0}]"
    run = RingRun(
        tmp_path,
        *(f"shells={shells}", "epoch_s=5", "duration_s=7", "terminals.downlink_mbps=0.96"),
        *("terminals.antennas=2", "handover.make_before_break=true"),
        traffic=PERIODIC_TRAFFIC + "start_s = 4.7\nstop_s = 4.9",
        terminals="name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,37.65\n",
    )
    assert list_satellites(run, 1001) == 2 * [[104, 105]]
    assert [1, 1001, 105, 104] in run.export_table("handovers").values.tolist()
    assert run.read_summary()["packets_delivered"] == 100


def test_hysteresis_applies_between_the_two_links(tmp_path):
    run = RingRun(tmp_path, "terminals.antennas=2", "handover.scheme=hysteresis")
    assert list_satellites(run, TARGET) == 4 * [[2, 3]]
    assert run.read_summary()["handovers"] == 0
    # Without a handover, not even packets that pass the secondary satellite use its link.
    assert set(run.export_packets().path) == {(0, 1, 2, 3, TARGET)}


def test_low_satellite_is_slower_than_one_overhead(tmp_path):
    # The source sees its satellite near 90 degrees, and the target near 44.
    run = RingRun(tmp_path, format_rates("terminals", (30, 0.1), (40, 0.25), (60, 0.8)))
    hops = run.export_table("hops")
    serialization_ns = hops.send_ns - hops.enqueue_ns
    assert set(serialization_ns[hops.from_node == SOURCE]) == {9600 * SECOND // 8_000_000}
    assert serialization_ns[hops.to_node == TARGET].min() == 9600 * SECOND // 12_500_000
    transmitters = run.export_table("transmitters").query("epoch == 2").set_index("from_node")
    assert transmitters.rate_bps[SOURCE] == 8_000_000
    assert transmitters.utilization[SOURCE] == pytest.approx(4.8 / 8)
    assert transmitters.utilization[2] == pytest.approx(4.8 / 12.5)
    run_orbitwarp("verify", run.output_directory)


def test_rate_follows_the_elevation_at_the_midpoint_of_each_epoch(tmp_path):
    # Satellite 0 descends from the source's zenith by 0.39 degrees per second.
    run = RingRun(tmp_path, format_rates("terminals", (89, 0.5), (89.5, 1)))
    hops = run.export_table("hops").query(f"from_node == {SOURCE}")
    serialization_ns = (hops.send_ns - hops.enqueue_ns).groupby(hops.enqueue_ns // SECOND).agg(set)
    assert serialization_ns.tolist() == [{960_000}] + 3 * [{1_920_000}]


@pytest.mark.parametrize(
    "setting, message",
    [
        ("terminals.antennas=3", "terminals.antennas: expected an integer from 1 to 2"),
        ("gateways.gso_avoidance_deg=61", "gso_avoidance_deg: expected a number from 0 to 60"),
        ("handover.make_before_break=true", "antennas: must be 2 for handover.make_before_break"),
        (format_rates("gateways", (40, 1), (40, 1)), "1.elevation_deg: 40 is not above the 40"),
        (format_rates("terminals", (40, 0)), "0.fraction: expected a number from 0.001 to 1"),
        (format_rates("terminals", *((row, 1) for row in range(17))), "17 rows exceed the limit"),
    ],
)
def test_invalid_setting_is_refused(setting, message):
    result = run_orbitwarp("check", SCENARIOS / "small.toml", "--set", setting, expected_status=2)
    assert message in result.stderr
