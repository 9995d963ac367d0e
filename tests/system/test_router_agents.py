"""The engine runs router agents as the reference simulator does, and refuses invalid calls."""

import random
from pathlib import Path

import pytest
from inspection import read_json
from plugin_projects import build_library
from program import SCENARIOS, run_orbitwarp
from random_scenarios import add_link_failures, format_assignments, write_random_scenario
from reference_comparison import compare_with_reference, run_locally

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
    source = Path(__file__).with_name("arbitrary_agents.cpp").read_text()
    return build_library(tmp_path_factory.mktemp("plugin"), "agents", source)


def compare_scheme(directory, library, scheme, seed):
    """Returns the summary of the run."""
    scenario, settings = write_random_scenario(
        directory, seed, varies_ground_links=seed % 2 == 1, has_servers=seed % 3 == 0
    )
    generator = random.Random(f"agents {seed}")
    add_link_failures(settings, generator)
    settings["plugins"] = [str(library)]
    settings["routing"] |= {
        "scheme": scheme,
        "arbitrary_agents": {"unit_ns": round(settings["epoch_s"] * 1e9 / 4)},
        "elb": {"low_occupancy": 0.01, "interval_ms": settings["epoch_s"] * 200},
        "link_state": {"retransmission_ms": max(settings["epoch_s"] * 250, 50)},
    }
    scenario.write_text("\n".join(format_assignments(settings)))
    run_locally(scenario, settings, generator, directory / "run")
    compare_with_reference(scenario, directory / "run")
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
