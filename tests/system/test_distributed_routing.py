"""Checks the distributed routing schemes against properties that follow from the geometry alone."""

import io
import json
from itertools import pairwise

import numpy as np
import pandas as pd
import pytest
from equatorial_ring import MILLISECOND, PAIR, SECOND, TARGET, RingRun
from inspection import read_json
from program import run_orbitwarp
from scipy.sparse.csgraph import dijkstra

LIGHT_NS_PER_KM = SECOND / 299792.458
EARTH_RADIUS_KM = 6378.137
SATELLITE_COUNT = 11 * 13
# The engine rounds the delay of each link.
PATH_TOLERANCE_NS = 100
GRID = """
duration_s = 4.01
epoch_s = 4
output.hop_sample = 1
terminals = { count = 60, placement = "uniform", min_elevation_deg = 10 }
traffic = [{ name = "peer", pattern = "terminal_pairs", flows = 100, rate_pps = 15 }]
[[shells]]
planes = 11
satellites_per_plane = 13
phasing = 4
altitude_km = 1500
inclination_deg = 55
"""


def compute_midpoint_delays_ns():
    """The light time between all satellites of GRID at the midpoint of epoch 0."""
    radius_km, inclination = EARTH_RADIUS_KM + 1500, np.radians(55)
    plane, slot = np.divmod(np.arange(SATELLITE_COUNT), 13)
    angle = 2 * np.pi * (slot / 13 + 4 * plane / SATELLITE_COUNT)
    angle += 2 * np.sqrt(398600.4418 / radius_km**3)
    equatorial = np.exp(2j * np.pi * plane / 11) * (
        np.cos(angle) + 1j * np.sin(angle) * np.cos(inclination)
    )
    units = np.stack([equatorial.real, equatorial.imag, np.sin(angle) * np.sin(inclination)], 1)
    return np.linalg.norm(units[:, None] - units, axis=2) * radius_km * LIGHT_NS_PER_KM


DELAYS_NS = compute_midpoint_delays_ns()


class GridRun:
    def __init__(self, directory, scheme, *settings):
        (directory / "grid.toml").write_text(GRID)
        self.output_directory = directory / scheme
        options = [f"--set={setting}" for setting in [f"routing.scheme={scheme}", *settings]]
        options += ["--processes=2", "--output", self.output_directory]
        run_orbitwarp("run", directory / "grid.toml", *options)
        self.summary = read_json(self.output_directory / "stats/summary.json")
        hops = self.export_table("hops").query(f"to_node < {SATELLITE_COUNT}")
        paths = hops.groupby(["flow", "packet"]).to_node.agg(tuple).rename("path")
        # Those of epoch 0. A `path` lists satellites.
        self.laser_hops = hops.query(f"hop > 0 and enqueue_ns < {4 * SECOND}")
        self.packets = self.export_table("packets").query(f"ended_ns < {4 * SECOND}")
        self.packets = self.packets.set_index(["flow", "packet"]).join(paths, how="inner")

    def export_table(self, table):
        text = run_orbitwarp("export", self.output_directory, table).stdout
        return pd.read_csv(io.StringIO(text))

    def read_adjacency(self, epoch=0):
        links = self.export_table("links").query(f"epoch == {epoch} and node_b < {SATELLITE_COUNT}")
        adjacency = np.zeros(DELAYS_NS.shape, bool)
        adjacency[links.node_a, links.node_b] = True
        return adjacency | adjacency.T


@pytest.fixture(scope="module")
def baseline(tmp_path_factory):
    """A run of shortest_delay, with the shortest paths that SciPy finds on its links."""
    run = GridRun(tmp_path_factory.mktemp("baseline"), "shortest_delay")
    run.adjacency = run.read_adjacency()
    # Both are indexed by [target, router].
    run.distances, run.next_hops = dijkstra(DELAYS_NS * run.adjacency, return_predecessors=True)
    return run


def test_converged_link_state_routes_are_shortest_despite_lost_messages(tmp_path, baseline):
    failure = "failures=[{laser_fraction=0.15, start_s=1, detection_s=0.05}]"
    run = GridRun(tmp_path, "link_state", failure, "lasers.loss_probability=0.1")
    # The plan of the next epoch leaves out the failed links.
    adjacency = run.read_adjacency(epoch=1)
    assert 0.08 < 1 - adjacency.sum() / baseline.adjacency.sum() < 0.22
    assert run.summary["control_packets_received"] < 0.92 * run.summary["control_packets"]
    distances = dijkstra(DELAYS_NS * adjacency)
    packets = run.packets.query(f"created_ns > {3 * SECOND}")
    assert set(packets.outcome) == {"delivered", "link_loss"}
    paths = set(packets.query("outcome == 'delivered'").path)
    for path in paths:
        delay_ns = sum(DELAYS_NS[link] for link in pairwise(path))
        assert delay_ns == pytest.approx(distances[path[0], path[-1]], abs=PATH_TOLERANCE_NS)
    assert len(paths - set(baseline.packets.path)) > 20


def test_link_state_converges_after_the_flooding_delay(tmp_path):
    run = RingRun(
        tmp_path,
        "routing.scheme=link_state",
        terminals="name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,90\n",
        traffic=f"{PAIR}arrivals = 'periodic'\nrate_pps = 20000\npacket_bytes = 40\n"
        "start_s = 2.2\nstop_s = 2.4",
        tables="[[failures]]\nlinks = [[5, 4]]\nstart_s = 2.25\ndetection_s = 0.05",
    )
    link_ns = 2 * (EARTH_RADIUS_KM + 1000) * np.sin(np.pi / 24) * LIGHT_NS_PER_KM
    # An advertisement of one link has 74 bytes, and a byte takes 80 ns.
    hop_ns = link_ns + 74 * 80
    hops = run.export_table("hops")
    for satellite in range(5):
        expected_ns = 2300 * MILLISECOND + (4 - satellite) * hop_ns
        reversed_hops = hops.query(f"from_node == {satellite} & to_node == {(satellite - 1) % 24}")
        # Packets are 50 microseconds apart, and can delay the advertisement by 3.2 in each hop.
        assert 0 <= reversed_hops.enqueue_ns.min() - expected_ns < 63_000
    assert run.export_packets().path.iloc[-1] == (0, *range(23, 5, -1), TARGET)


def test_link_state_router_regains_its_routes_after_an_undetected_failure(tmp_path):
    failure = "[[failures]]\nnodes = [1]\nstart_s = 2.5\nstop_s = 2.6\ndetection_s = 1"
    packets = RingRun(tmp_path, "routing.scheme=link_state", tables=failure).export_packets()
    drops = packets.query(f"outcome == 'no_route' and created_ns > {SECOND}")
    # The request for the neighbors' databases and their answer each take 6.4 ms.
    assert 2610 * MILLISECOND < drops.ended_ns.max() < 2613 * MILLISECOND


@pytest.mark.parametrize("detection_ms", [50, 300])
@pytest.mark.parametrize("subject", ["links = [[1, 2]]", "nodes = [2]"])
def test_neighbor_learns_of_failure_after_detection_time(tmp_path, subject, detection_ms):
    times = f"start_s = 2.25\nstop_s = 2.8\ndetection_s = {detection_ms / 1000}"
    settings = ["routing.scheme=fast_reroute", "routing.replan=false"]
    run = RingRun(tmp_path, *settings, tables=f"[[failures]]\n{subject}\n{times}")
    # A ring has no alternates, so satellite 1 drops what arrives while it knows of the failure.
    arrivals = run.export_table("hops").query("to_node == 1")
    is_known = arrivals.arrive_ns.between((2250 + detection_ms) * MILLISECOND, 2800 * MILLISECOND)
    drops = run.export_table("packets").query("outcome == 'no_route'")
    assert list(drops.packet) == list(arrivals.packet[is_known])
    assert len(drops) == (550 - detection_ms) // 2


@pytest.mark.parametrize("link", [(0, 1), (2, TARGET)])
def test_plan_leaves_out_a_failed_link_from_the_next_boundary(tmp_path, link):
    failure = f"[[failures]]\nlinks = [{list(link)}]\nstart_s = 2.25"
    run = RingRun(tmp_path, "routing.replan=false", tables=failure)
    links = run.export_table("links").query(f"node_a == {link[0]} and node_b == {link[1]}")
    assert links.epoch.max() == 2
    packets = run.export_table("packets").query(f"ended_ns > {2 * SECOND}")
    drops = packets.query("outcome != 'delivered'")
    assert set(zip(drops.outcome, drops.last_node)) == {("link_down", link[0])}
    assert len(drops) == 375
    assert drops.ended_ns.between(2250 * MILLISECOND, 3001 * MILLISECOND).all()
    run_orbitwarp("verify", run.output_directory)
    explanation = json.loads(run_orbitwarp("explain", run.output_directory, "--json").stdout)
    transmitter = explanation["drop_locations"][0]["transmitter"]
    assert transmitter["to_node"] == (1 if link == (0, 1) else None)


def test_fast_reroute_delivers_exactly_where_a_loop_free_alternate_exists(tmp_path, baseline):
    links = baseline.laser_hops.value_counts(["from_node", "to_node"]).index[:26]
    # One link at a time fails for 80 ms.
    starts_ms = {link: 150 * index for index, link in enumerate(links)}
    failures = [
        f"{{links=[{list(link)}], start_s={start_ms / 1000}, stop_s={(start_ms + 80) / 1000}}}"
        for link, start_ms in starts_ms.items()
    ]
    settings = ["routing.replan=false", f"failures=[{','.join(failures)}]"]
    run = GridRun(tmp_path, "fast_reroute", *settings)
    distances = baseline.distances
    outcomes = set()
    for hop in baseline.laser_hops.itertuples():
        router = hop.from_node
        start_ms = starts_ms.get((router, hop.to_node), np.inf)
        if not start_ms + 1 < hop.enqueue_ns / MILLISECOND < start_ms + 79:
            continue
        target = baseline.packets.path[hop.flow, hop.packet][-1]
        has_alternate = any(
            distances[neighbor, target] + PATH_TOLERANCE_NS
            < distances[neighbor, router] + distances[router, target]
            for neighbor in set(np.flatnonzero(baseline.adjacency[router])) - {hop.to_node}
        )
        outcome = run.packets.outcome[hop.flow, hop.packet]
        assert outcome == ("delivered" if has_alternate else "no_route")
        outcomes.add(outcome)
    assert outcomes == {"delivered", "no_route"}
    assert all(len(set(path)) == len(path) for path in run.packets.path)


def walk_geographically(baseline, router, target):
    """Returns the path, and its first dead end or None."""
    to_target = DELAYS_NS[target]
    path, dead_ends = [router], []
    while path[-1] != target:
        closest = min(np.flatnonzero(baseline.adjacency[path[-1]]), key=to_target.item)
        if to_target[closest] < to_target[path[-1]]:
            path.append(closest)
            continue
        dead_ends.append(path[-1])
        while to_target[path[-1]] >= to_target[dead_ends[-1]]:
            path.append(baseline.next_hops[target, path[-1]])
    return tuple(path), next(iter(dead_ends), None)


@pytest.mark.parametrize("recovery", ["true", "false"])
def test_geographic_is_greedy_up_to_each_dead_end(tmp_path, baseline, recovery):
    run = GridRun(tmp_path, "geographic", f"routing.geographic.recovery={recovery}")
    dead_end_count = 0
    for flow, shortest_path in baseline.packets.path.groupby("flow").first().items():
        path, dead_end = walk_geographically(baseline, shortest_path[0], shortest_path[-1])
        dead_end_count += dead_end is not None
        expected = ("delivered", path)
        if recovery == "false" and dead_end is not None:
            expected = ("no_route", path[: path.index(dead_end) + 1])
        packets = run.packets.loc[flow]
        assert set(zip(packets.outcome, packets.path)) == {expected}
    assert 10 < dead_end_count < 90


@pytest.mark.parametrize("scheme", ["elb", "fast_reroute"])
def test_scheme_is_shortest_delay_without_congestion_and_failures(tmp_path, baseline, scheme):
    assert GridRun(tmp_path, scheme).summary == baseline.summary


def test_elb_diverts_only_around_a_router_that_advertised_congestion(tmp_path, baseline):
    congestion = ["lasers.rate_mbps=0.6", "lasers.queue_bytes=24000"]
    run = GridRun(tmp_path, "elb", *congestion)
    planned_loss = GridRun(tmp_path, "shortest_delay", *congestion).summary["total"]["loss"]
    assert run.summary["total"]["loss"] < 0.7 * planned_loss

    hops = run.laser_hops
    targets = baseline.packets.path.groupby("flow").first().str[-1][hops.flow].to_numpy()
    distances = baseline.distances
    assert (distances[targets, hops.to_node] < distances[targets, hops.from_node]).all()
    # A packet takes 16 ms to send, and a quarter of the queue 80 ms.
    congested_hops = hops.query(f"send_ns - enqueue_ns > {96 * MILLISECOND}")
    congested_ns = congested_hops.groupby("from_node").enqueue_ns.min()
    hops = hops.assign(planned=baseline.next_hops[targets, hops.from_node])
    diverted = hops.query("to_node != planned")
    assert len(diverted) > 100
    informed_ns = congested_ns[diverted.planned] + DELAYS_NS[diverted.planned, diverted.from_node]
    assert (diverted.enqueue_ns.to_numpy() > informed_ns.to_numpy()).all()


def test_comparison_shows_control_overhead_only_where_there_is_some(tmp_path, baseline):
    def compare_with_baseline(run):
        directories = [baseline.output_directory, run.output_directory]
        text = run_orbitwarp("compare", *directories, "--output", tmp_path / "report.html").stdout
        return text, (tmp_path / "report.html").read_text()

    run = GridRun(tmp_path, "link_state")
    assert run.summary["control_bps"] == pytest.approx(8 * run.summary["control_bytes"] / 4.01)
    assert all("control_mbps" in text for text in compare_with_baseline(run))
    assert "control_mbps" not in compare_with_baseline(GridRun(tmp_path, "min_hop"))[0]


@pytest.mark.parametrize("server_count, loss_probability", [(740, 0), (760, 0.02)])
def test_link_state_advertises_more_links_than_fit_in_a_message(
    tmp_path, server_count, loss_probability
):
    (tmp_path / "star.toml").write_text(
        f"""
        duration_s = 2.5
        routing = {{ scheme = "link_state", link_state.retransmission_ms = 50 }}
        # Node 21 is server-0, which requests the whole database when it recovers.
        failures = [{{ nodes = [21], start_s = 0.8, stop_s = 1 }}]
        gateways = {{ count = 1, min_elevation_deg = 5 }}
        servers = {{ count = {server_count}, placement = "uniform" }}
        terrestrial_links = [{{ delay_ms = 1, loss_probability = {loss_probability} }}]
        [[shells]]
        planes = 1
        satellites_per_plane = 20
        altitude_km = 8000
        inclination_deg = 0
        [[traffic]]
        name = "across"
        pattern = "pairs"
        pairs = [["server-0", "server-{server_count - 1}"]]
        rate_pps = 200
        start_s = 2
        """
    )
    run_orbitwarp("run", tmp_path / "star.toml", "--processes=1", "--output", tmp_path / "run")
    summary = read_json(tmp_path / "run/stats/summary.json")
    assert summary["packets_delivered"] > 50 and summary["packets_dropped"]["no_route"] == 0
