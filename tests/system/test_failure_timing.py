"""Failures cost the same at round and other times, and their outages count in full."""

import itertools
import random

import pandas as pd
import pytest
from equatorial_ring import SECOND, SOURCE, TARGET, RingRun
from program import SCENARIOS, run_orbitwarp
from random_scenarios import count_satellites, format_toml, write_random_scenario
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from small_runs import export_table
from studies import read_summary


def run_ring(directory, failure, *settings):
    directory.mkdir()
    return RingRun(directory, f"failures=[{format_toml(failure)}]", "duration_s=6", *settings)


def count_lost_packets(summary):
    return sum(summary["packets_dropped"].values())


@pytest.mark.parametrize("seed", range(12))
def test_failure_at_a_boundary_costs_what_it_costs_a_millisecond_later(tmp_path, seed):
    generator = random.Random(seed)
    subjects = [{"nodes": [0]}, {"nodes": [1]}, {"links": [[0, SOURCE]]}, {"links": [[0, 1]]}]
    failure = generator.choice(subjects) | {"detection_s": generator.choice([0, 0, 1])}
    settings = [f"routing.update_delay_ms={generator.choice([0, 300])}"]
    settings.append(f"routing.replan={generator.choice(['true', 'true', 'false'])}")
    start_s = generator.choice([0, 2, 3])
    aligned, late = (
        run_ring(tmp_path / str(shift_s), failure | {"start_s": start_s + shift_s}, *settings)
        for shift_s in (0, 0.001)
    )
    aligned, late = aligned.read_summary(), late.read_summary()
    assert count_lost_packets(aligned) == pytest.approx(count_lost_packets(late), abs=2)
    unserved_s = late["time_without_service_s"]
    assert aligned["time_without_service_s"] == pytest.approx(unserved_s, abs=0.0021)


@pytest.mark.parametrize("start_s", [2.3, 2.7, 2.999, 3])
def test_boundary_does_not_shorten_the_update_delay(tmp_path, start_s):
    failure = {"links": [[0, 1]], "start_s": start_s}
    summary = run_ring(tmp_path / "run", failure, "routing.update_delay_ms=400").read_summary()
    assert count_lost_packets(summary) == pytest.approx(0.4 * 500, abs=1)


@pytest.mark.parametrize("scheme", ["shortest_delay", "fast_reroute", "load_aware", "geographic"])
def test_update_delay_changes_nothing_without_failures(tmp_path, scheme):
    delays = ["--set=routing.update_delay_ms=500", "--set=routing.update_jitter_ms=100"]
    for name, options in (("prompt", []), ("delayed", delays)):
        options = [*options, f"--set=routing.scheme={scheme}", "--set=duration_s=35"]
        run_orbitwarp("run", SCENARIOS / "small.toml", "--output", tmp_path / name, *options)
    assert read_summary(tmp_path / "prompt") == read_summary(tmp_path / "delayed")


@pytest.mark.parametrize(
    "subject, expected_s",
    [
        # The source also sees no other satellite.
        ({"nodes": [0]}, 1.75),
        ({"nodes": [TARGET]}, 1.75),
        # The next boundary gives the target satellite 3.
        ({"links": [[2, TARGET]]}, 0.75),
        ({"nodes": [1]}, 0),
        ({"nodes": [1, 12]}, 2 * 1.75),
    ],
)
def test_time_without_service_on_the_ring(tmp_path, subject, expected_s):
    run = run_ring(tmp_path / "run", subject | {"start_s": 2.25, "stop_s": 4})
    assert run.read_summary()["time_without_service_s"] == expected_s


def count_unserved_terminals(scenario, kinds, flows, links, time_ns):
    """`links` are pairs of node ids, and each terminal has at most one."""
    for failure in scenario["failures"]:
        if failure["start_s"] <= time_ns / SECOND < failure["stop_s"]:
            failed_links = {tuple(sorted(link)) for link in failure.get("links", [])}
            failed_nodes = set(failure.get("nodes", []))
            links = [ends for ends in set(links) - failed_links if failed_nodes.isdisjoint(ends)]
    rows, columns = ([link[end] for link in links] for end in (0, 1))
    graph = coo_array((len(links) * [1], (rows, columns)), shape=(len(kinds), len(kinds)))
    components = connected_components(graph, directed=False)[1]
    served = {node for flow in flows if len(set(components[list(flow)])) == 1 for node in flow}
    ground = set(components[kinds == "gateway"])
    terminals = kinds.index[kinds == "terminal"]
    return sum(node not in served and components[node] not in ground for node in terminals)


@pytest.mark.parametrize("seed", range(12))
def test_time_without_service_equals_a_search_of_the_working_links(tmp_path, seed):
    def replace_failures(scenario):
        generator = random.Random(seed)
        satellite_count = count_satellites(scenario["shells"])
        scenario["failures"] = []
        for _ in range(6):
            times_s = sorted(round(generator.uniform(0, scenario["duration_s"]), 6) for _ in "ab")
            nodes = generator.sample(range(satellite_count + 4), satellite_count // 4 + 1)
            links = [[satellite_count + 3, node] for node in range(0, satellite_count, 2)]
            subject = generator.choice([{"nodes": nodes}, {"nodes": nodes}, {"links": links}])
            scenario["failures"].append(subject | dict(zip(["start_s", "stop_s"], times_s)))

    path, scenario = write_random_scenario(tmp_path, seed, edit_settings=replace_failures)
    run_orbitwarp("run", path, "--output", tmp_path / "run", "--processes=1")
    kinds = export_table(tmp_path / "run", "nodes").kind
    flows = pd.read_csv(tmp_path / "run/stats/flows.csv")[["source", "destination"]].values.tolist()
    links = export_table(tmp_path / "run", "links")
    epoch_ns, warmup_ns, duration_ns = (
        round(time_s * SECOND)
        for time_s in (scenario["epoch_s"], scenario["output"]["warmup_s"], scenario["duration_s"])
    )
    times_ns = {*range(warmup_ns, duration_ns, epoch_ns), duration_ns}
    for failure in scenario["failures"]:
        times_ns |= {round(failure[key] * SECOND) for key in ("start_s", "stop_s")}
    expected_ns = 0
    for start_ns, end_ns in itertools.pairwise(sorted(t for t in times_ns if t >= warmup_ns)):
        epoch_links = links[links.epoch == start_ns // epoch_ns]
        ends = list(zip(epoch_links.node_a, epoch_links.node_b))
        count = count_unserved_terminals(scenario, kinds, flows, ends, (start_ns + end_ns) / 2)
        expected_ns += count * (end_ns - start_ns)
    summary = read_summary(tmp_path / "run")
    assert summary["time_without_service_s"] == pytest.approx(expected_ns / SECOND, rel=1e-12)
    run_orbitwarp("verify", tmp_path / "run")
