"""The engine runs router agents as the reference simulator does, and refuses invalid calls."""

from functools import partial

import pytest
from inspection import read_json
from plugin_comparison import build_arbitrary_library, select_agent_scheme
from program import SCENARIOS, run_orbitwarp
from reference_comparison import compare_random_scenario

SEEDS_BY_SCHEME = {
    "arbitrary_agents": [4, 17, 21, 28, 40, 48],
    "elb": [4, 28, 58],
    "fast_reroute": [17, 48],
    "geographic": [16, 28, 48],
    "link_state": [4, 21, 40],
    "shortest_delay": [4, 48],
}


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return build_arbitrary_library(tmp_path_factory.mktemp("plugin"), "agents")


def compare_scheme(directory, library, scheme, seed):
    """Returns the summary of the run."""
    compare_random_scenario(
        directory,
        seed,
        varies_ground_links=seed % 2 == 1,
        has_servers=seed % 3 == 0,
        edit_settings=partial(select_agent_scheme, library, scheme, seed),
    )
    return read_json(directory / "run/stats/summary.json")


@pytest.mark.parametrize("scheme", SEEDS_BY_SCHEME)
def test_engine_agrees_with_reference_simulator(tmp_path_factory, library, scheme):
    summaries = [
        compare_scheme(tmp_path_factory.mktemp(f"seed{seed}-"), library, scheme, seed)
        for seed in SEEDS_BY_SCHEME[scheme]
    ]
    assert any(summary["packets_dropped"]["link_down"] > 0 for summary in summaries)
    assert any(summary["packets_delivered"] > 0 for summary in summaries)
    sends_messages = scheme in ("arbitrary_agents", "elb", "link_state")
    assert sends_messages == any(summary["control_packets_received"] > 0 for summary in summaries)


def test_control_packets_that_leave_in_one_nanosecond_keep_their_order(tmp_path, library):
    def select_fastest_links(settings):
        select_agent_scheme(library, "arbitrary_agents", 4, settings)
        settings["lasers"] |= {"rate_mbps": 10**7, "loss_probability": 0.1, "queue_bytes": None}
        settings["lasers"] |= {"topology": "grid", "max_range_km": 30000}
        settings["shells"] = [
            {"planes": 6, "satellites_per_plane": 12, "altitude_km": 2500, "inclination_deg": 50}
        ]
        settings["failures"] = settings["outages"] = []

    compare_random_scenario(tmp_path, 4, edit_settings=select_fastest_links)
    assert read_json(tmp_path / "run/stats/summary.json")["control_packets_received"] > 0


@pytest.mark.parametrize(
    "fault, expected_message",
    [
        ("port", "port 99 does not exist"),
        ("timer", "node 0 at 0 ns: timer 7 has delay_ns 0"),
        ("message", "a message has 8961 bytes; the limit is 8960"),
        ("target", "is not a target in this epoch"),
    ],
)
def test_invalid_call_fails_the_run(tmp_path, library, fault, expected_message):
    settings = [
        f"--set=plugins=['{library}']",
        "--set=routing.scheme=arbitrary_agents",
        f"--set=routing.arbitrary_agents.fault={fault}",
    ]
    arguments = [SCENARIOS / "small.toml", "--output", tmp_path, "--processes=1", *settings]
    message = run_orbitwarp("run", *arguments, expected_status=1).stderr
    assert "routing scheme 'arbitrary_agents' in epoch 0: node " in message
    assert expected_message in message
