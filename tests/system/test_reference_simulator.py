"""The engine agrees with the reference simulator on random scenarios that reach the edge cases."""

import tomllib

import pytest
from random_scenarios import count_satellites
from reference_comparison import compare_random_scenario

# By seed: the edge cases that its scenario must contain.
EXPECTED_EDGE_CASES = {
    1: "10_ms_epoch queue_over_3_epochs short_last_epoch uncovered_site",
    4: "link_down link_loss link_setup node_failed queue_full",
    15: "tiny_shell equal_timestamps",
    16: "answered_ping queue_over_3_epochs",
    17: "link_setup node_failed",
    21: "10_ms_epoch node_failed queue_over_3_epochs",
    24: "microsecond_link queue_over_3_epochs",
    28: "10_ms_epoch equal_timestamps stale_route",
    29: "microsecond_link equal_timestamps",
    31: "no_route uncovered_site",
    40: "link_down link_setup",
    44: "microsecond_link setup_overflow stale_route",
    45: "ttl_expired",
    48: "delivered link_loss stale_route",
    49: "10_ms_epoch short_last_epoch",
    58: "link_setup node_failed queue_over_3_epochs",
    220: "empty_failure",
    462: "empty_failure",
    # A terminal loses its route while a packet is queued, and a location update then applies.
    50274: "no_route stale_route",
}


def find_edge_cases(scenario, tables):
    """The outcomes of the packets, and the names of the other edge cases that occur."""
    epoch_ns = round(scenario["epoch_s"] * 1e9)
    last_boundary_ns = round(scenario["duration_s"] * 1e9) // epoch_ns * epoch_ns
    packets = [row.split(",") for row in tables["packets"]]
    # The sender, enqueue_ns, send_ns and arrive_ns.
    hops = [[int(row.split(",")[column]) for column in (3, 6, 7, 8)] for row in tables["hops"]]
    linked_sites = {row.split(",")[2] for row in tables["links"]}
    conditions = {
        "10_ms_epoch": hops and epoch_ns == 10**7,
        "short_last_epoch": any(arrive > last_boundary_ns for *_, arrive in hops),
        "queue_over_3_epochs": any(send - enqueue > 3 * epoch_ns for _, enqueue, send, _ in hops),
        "microsecond_link": any(arrive - send == 1000 for *_, send, arrive in hops),
        "equal_timestamps": len({(node, enqueue) for node, enqueue, *_ in hops}) < len(hops),
        "tiny_shell": hops and all(s["satellites_per_plane"] <= 2 for s in scenario["shells"]),
        "uncovered_site": any(packet[2] not in linked_sites for packet in packets),
        "empty_failure": any(f["start_s"] == f["stop_s"] for f in scenario["failures"]),
        "answered_ping": tables["rtt"],
    }
    return {packet[7] for packet in packets} | {name for name, holds in conditions.items() if holds}


@pytest.mark.parametrize("seed", EXPECTED_EDGE_CASES)
def test_engine_agrees_with_reference_simulator(tmp_path, seed):
    tables = compare_random_scenario(tmp_path, seed)
    scenario = tomllib.loads((tmp_path / "random.toml").read_text())
    assert find_edge_cases(scenario, tables) >= set(EXPECTED_EDGE_CASES[seed].split())


@pytest.mark.parametrize(
    "seed, is_dense", [(1006, False), (1027, False), (1060, False), (1083, False), (2034, True)]
)
def test_engine_agrees_when_terminals_send_on_two_links(tmp_path, seed, is_dense):
    tables = compare_random_scenario(tmp_path, seed, is_dense, varies_ground_links=True)
    scenario = tomllib.loads((tmp_path / "random.toml").read_text())
    gateway_count = len((tmp_path / "gateways.csv").read_text().splitlines()) - 1
    first_terminal = count_satellites(scenario["shells"]) + gateway_count
    hops = [list(map(int, row.split(","))) for row in tables["hops"]]
    uplinks = {
        (hop[6] // round(scenario["epoch_s"] * 1e9), hop[3], hop[4])
        for hop in hops
        if hop[3] >= first_terminal
    }
    assert len({(epoch, terminal) for epoch, terminal, _ in uplinks}) < len(uplinks)


@pytest.mark.parametrize("seed", [4, 16, 48])
def test_engine_agrees_when_links_avoid_the_geostationary_arc(tmp_path, seed):
    assert compare_random_scenario(tmp_path, seed, avoids_gso=True)["hops"]
