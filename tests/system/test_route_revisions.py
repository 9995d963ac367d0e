"""Central routes are revised within an epoch when a failure is detected or ends."""

from itertools import pairwise

import pytest
from equatorial_ring import MILLISECOND, RingRun
from program import run_orbitwarp
from reference_comparison import compare_random_scenario, compare_with_reference
from time_range_comparison import compare_time_ranges

# The target stays on satellite 2, so the path is 0, 1, 2 or the other way around the ring.
TERMINALS = "name,latitude_deg,longitude_deg\nsource,0,0\ntarget,0,30\n"


def run_ring(directory, failures, *settings):
    directory.mkdir(exist_ok=True)
    tables = ", ".join(f"{{{failure}}}" for failure in failures)
    return RingRun(directory, f"failures=[{tables}]", *settings, terminals=TERMINALS)


def list_detour_times_ms(run):
    """When satellite 0 queued packets for the long way. They are 2 ms apart."""
    return run.export_table("hops").query("from_node == 0 & to_node == 23").enqueue_ns / MILLISECOND


@pytest.mark.parametrize("scheme", ["shortest_delay", "multipath", "queue_aware"])
def test_loss_does_not_depend_on_the_start_within_the_epoch(tmp_path, scheme):
    # The detection or the update falls before, on and after the boundary at 2 s.
    for start_s in (1.3, 1.85, 1.9, 1.95, 2):
        run = run_ring(
            tmp_path / str(start_s),
            [f"links=[[0, 1]], start_s={start_s}, detection_s=0.05"],
            f"routing.scheme={scheme}",
            "routing.update_delay_ms=100",
        )
        drops = run.export_table("packets").query("outcome != 'delivered'")
        assert len(drops) == pytest.approx((50 + 100) / 2, abs=1), start_s


@pytest.mark.parametrize("scheme", ["min_hop", "load_aware", "fast_reroute"])
@pytest.mark.parametrize("subject", ["links=[[1, 2]]", "nodes=[1]"])
def test_detour_lasts_from_the_detection_to_the_end_of_the_failure(tmp_path, subject, scheme):
    failure = f"{subject}, start_s=0.2, stop_s=0.7, detection_s=0.1"
    run = run_ring(tmp_path, [failure], f"routing.scheme={scheme}", "routing.update_delay_ms=30")
    times_ms = list_detour_times_ms(run)
    assert 330 <= times_ms.min() < 332 and 728 <= times_ms.max() < 730


@pytest.mark.parametrize("setting", ["routing.replan=false", "routing.scheme=elb"])
def test_routes_without_revisions_wait_for_the_boundary(tmp_path, setting):
    run = run_ring(tmp_path, ["nodes=[1], start_s=0.2"], setting)
    assert 1000 <= list_detour_times_ms(run).min() < 1002


@pytest.mark.parametrize("scheme", ["shortest_delay", "queue_aware", "fast_reroute"])
def test_every_change_gets_its_revision_at_once(tmp_path, scheme):
    # There are three times as many revisions as route tables.
    times_ms = [(ms, ms + 1) for ms in range(10, 100, 2)]
    times_ms += [(ms, ms + 3) for ms in range(200, 500, 6)]
    flaps = [f"links=[[0, 1]], start_s={a / 1000}, stop_s={b / 1000}" for a, b in times_ms]
    run = run_ring(tmp_path, flaps, f"routing.scheme={scheme}", "traffic.flow.rate_pps=1300")
    hops = run.export_table("hops").query("from_node == 0")
    hop_times_ms = hops.enqueue_ns / MILLISECOND
    is_down = sum(hop_times_ms.between(a, b, inclusive="left") for a, b in times_ms) > 0
    assert is_down.sum() > 100 and list(hops.to_node) == list(is_down.map({True: 23, False: 1}))


def format_slow_path(gateways, delay_ms):
    """One packet on each link gives it a weight of `delay_ms` * 8 * 10^13 in epoch 82."""
    pairs = [[f"gateway-{a}", f"gateway-{b}"] for a, b in pairwise(gateways)]
    return f"""
        [[terrestrial_links]]
        pairs = {pairs}
        delay_ms = {delay_ms}
        rate_mbps = 4e-6

        [[traffic]]
        name = "slow-{delay_ms}"
        pattern = "pairs"
        pairs = {pairs}
        arrivals = "periodic"
        packet_bytes = 40
        rate_pps = 1
        stop_s = 1
        """


# With 40 failures, some revisions have no route table whatever their weights.
@pytest.mark.parametrize("failure_count", [1, 40])
def test_shortest_detour_may_weigh_more_than_64_bits_hold(tmp_path, failure_count):
    # Gateway 0, which is node 1, links all others. Its outage lets packets onto the slow links.
    spokes = [["gateway-0", f"gateway-{index}"] for index in range(1, 49)]
    failures = [
        f"{{nodes=[1], start_s={ms / 1000}, stop_s={(ms + 10) / 1000}}}"
        for ms in range(82100, 82100 + 20 * failure_count, 20)
    ]
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        f"""
        duration_s = 174
        epoch_s = 1
        shells = [{{planes=1, satellites_per_plane=1, altitude_km=600, inclination_deg=0}}]
        gateways = {{count=49, min_elevation_deg=89}}
        routing = {{scheme="load_aware", load_aware={{gain=1e6, smoothing=1}}}}
        failures = [{", ".join(failures)}]
        outages = [{{nodes=[1], stop_s=1}}]
        output = {{hop_sample=1}}

        [[terrestrial_links]]
        pairs = {spokes}

        [[traffic]]
        name = "probe"
        pattern = "pairs"
        pairs = [["gateway-1", "gateway-48"]]
        arrivals = "periodic"
        packet_bytes = 40
        rate_pps = 1000
        start_s = 82.105
        stop_s = 82.106
        {format_slow_path([1, *range(2, 25), 48], delay_ms=10000)}
        {format_slow_path([1, *range(25, 48), 48], delay_ms=9999)}
        """
    )
    run_orbitwarp("run", scenario, "--output", tmp_path / "run")
    hops = [row.split(",") for row in compare_with_reference(scenario, tmp_path / "run")["hops"]]
    assert next(hop[3:5] for hop in hops if hop[0] == "0") == ["2", "26"]


def has_revised_paths(directory):
    """True if the run in `directory` has other hops without revisions."""
    options = ["--processes=1", "--set=routing.replan=false", "--output", directory / "unrevised"]
    run_orbitwarp("run", directory / "random.toml", *options)
    hops = [run_orbitwarp("export", directory / run, "hops").stdout for run in ("run", "unrevised")]
    return hops[0] != hops[1]


@pytest.mark.parametrize("seed", [4010, 4013, 4018, 4022])
def test_engine_agrees_with_reference_simulator(tmp_path, seed):
    compare_random_scenario(tmp_path, seed, varies_ground_links=True, revises_routes=True)
    assert has_revised_paths(tmp_path)


def test_terminals_ignore_a_revision_at_time_0(tmp_path):
    compare_random_scenario(tmp_path, 7358, varies_ground_links=True, revises_routes=True)


def test_time_ranges_agree_with_reference_simulator(tmp_path):
    features = {"revises_routes": True, "avoids_gso": True}
    assert compare_time_ranges(tmp_path, 4000, forces_join=True, **features)
    assert has_revised_paths(tmp_path)
