"""The engine agrees with the reference simulator under plugins that make random legal choices."""

import random
from pathlib import Path

import pytest
from plugin_projects import build_library
from random_scenarios import format_assignments, write_random_scenario
from reference_comparison import compare_with_reference, run_locally

ROUTING_SCHEMES = [
    "arbitrary_routes",
    "arbitrary_per_flow",
    "arbitrary_per_packet",
    "arbitrary_at_busy_ports",
]
LINK_SCHEME_KEYS = [("handover", "scheme"), ("gateways", "handover"), ("lasers", "topology")]
SCENARIOS_PER_SCHEME = 5
# The epochs of these scenarios are long enough for a packet in a loop to reach the hop limit.
LONG_EPOCH_SEEDS = [26, 38, 48]


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    source = Path(__file__).with_name("arbitrary_schemes.cpp").read_text()
    return build_library(tmp_path_factory.mktemp("plugin"), "arbitrary", source)


def compare_arbitrary_scenario(directory, seed, library, routing_scheme):
    """Returns the rows of the `packets` table."""
    scenario, settings = write_random_scenario(directory, seed, is_dense=seed % 4 == 3)
    generator = random.Random(f"schemes {seed}")
    settings["plugins"] = [str(library)]
    settings["routing"]["scheme"] = routing_scheme
    for table, key in LINK_SCHEME_KEYS:
        if generator.random() < 0.5:
            settings[table][key] = "arbitrary"
    scenario.write_text("\n".join(format_assignments(settings)))
    run_locally(scenario, settings, generator, directory / "run")
    return compare_with_reference(scenario, directory / "run")["packets"]


@pytest.mark.parametrize("routing_scheme", ROUTING_SCHEMES)
def test_engine_agrees_with_reference_simulator(tmp_path_factory, library, routing_scheme):
    first_seed = SCENARIOS_PER_SCHEME * ROUTING_SCHEMES.index(routing_scheme)
    outcomes_in_transit = set()
    for seed in [*range(first_seed, first_seed + SCENARIOS_PER_SCHEME), *LONG_EPOCH_SEEDS]:
        directory = tmp_path_factory.mktemp(f"seed{seed}-")
        for row in compare_arbitrary_scenario(directory, seed, library, routing_scheme):
            outcome, _, hop_count = row.split(",")[7:10]
            if int(hop_count) >= 2:
                outcomes_in_transit.add(outcome)
    assert outcomes_in_transit >= {"delivered", "no_route", "ttl_expired"}
