"""The engine agrees with the reference simulator under plugins that make random legal choices."""

from functools import partial

import pytest
from plugin_comparison import CENTRAL_SCHEMES, build_arbitrary_library, select_central_scheme
from reference_comparison import compare_random_scenario

SCENARIOS_PER_SCHEME = 5
# The epochs of these scenarios are long enough for a packet in a loop to reach the hop limit.
LONG_EPOCH_SEEDS = [26, 38, 48]


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return build_arbitrary_library(tmp_path_factory.mktemp("plugin"), "schemes")


def compare_arbitrary_scenario(directory, seed, library, routing_scheme):
    """Returns the rows of the `packets` table."""
    select_scheme = partial(select_central_scheme, library, routing_scheme, seed)
    tables = compare_random_scenario(directory, seed, seed % 4 == 3, edit_settings=select_scheme)
    return tables["packets"]


@pytest.mark.parametrize("routing_scheme", CENTRAL_SCHEMES)
def test_engine_agrees_with_reference_simulator(tmp_path_factory, library, routing_scheme):
    first_seed = SCENARIOS_PER_SCHEME * CENTRAL_SCHEMES.index(routing_scheme)
    outcomes_in_transit = set()
    for seed in [*range(first_seed, first_seed + SCENARIOS_PER_SCHEME), *LONG_EPOCH_SEEDS]:
        directory = tmp_path_factory.mktemp(f"seed{seed}-")
        for row in compare_arbitrary_scenario(directory, seed, library, routing_scheme):
            outcome, _, hop_count = row.split(",")[7:10]
            if int(hop_count) >= 2:
                outcomes_in_transit.add(outcome)
    assert outcomes_in_transit >= {"delivered", "no_route", "ttl_expired"}
