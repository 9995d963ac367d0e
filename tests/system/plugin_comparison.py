"""Compares the engine with the reference simulator under plugins that make random legal choices.

One scenario in four runs in time ranges.
"""

import random
import sys
import tempfile
from functools import partial
from pathlib import Path

from plugin_projects import build_library
from random_scenarios import add_link_failures
from reference_comparison import compare_random_scenario, main
from time_range_comparison import compare_time_ranges

CENTRAL_SCHEMES = [
    "arbitrary_routes",
    "arbitrary_per_flow",
    "arbitrary_per_packet",
    "arbitrary_at_busy_ports",
]
AGENT_SCHEMES = ["arbitrary_agents", "elb", "fast_reroute", "geographic", "link_state"]
LINK_SCHEME_KEYS = [("handover", "scheme"), ("gateways", "handover"), ("lasers", "topology")]


def build_arbitrary_library(directory, kind):
    """`kind` is schemes, agents, paths or congestion."""
    source = Path(__file__).with_name(f"arbitrary_{kind}.cpp").read_text()
    return build_library(directory, kind, source)


def select_central_scheme(library, scheme, seed, settings):
    generator = random.Random(f"schemes {seed}")
    settings["plugins"] = [str(library)]
    settings["routing"]["scheme"] = scheme
    for table, key in LINK_SCHEME_KEYS:
        if generator.random() < 0.5:
            settings[table][key] = "arbitrary"


def select_agent_scheme(library, scheme, seed, settings):
    add_link_failures(settings, random.Random(f"agents {seed}"))
    settings["plugins"] = [str(library)]
    settings["routing"] |= {
        "scheme": scheme,
        "arbitrary_agents": {"unit_ns": round(settings["epoch_s"] * 1e9 / 4)},
        "elb": {"low_occupancy": 0.01, "interval_ms": settings["epoch_s"] * 200},
        "link_state": {"retransmission_ms": max(settings["epoch_s"] * 250, 50)},
    }


def compare_with_plugins(selectors, directory, seed, *arguments, **features):
    select_scheme = partial(selectors[seed % len(selectors)], seed)
    uses_ranges = random.Random(f"mode {seed}").random() < 0.25
    compare_scenario = compare_time_ranges if uses_ranges else compare_random_scenario
    compare_scenario(directory, seed, *arguments, edit_settings=select_scheme, **features)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as schemes, tempfile.TemporaryDirectory() as agents:
        scheme_library = build_arbitrary_library(Path(schemes), "schemes")
        agent_library = build_arbitrary_library(Path(agents), "agents")
        selectors = [partial(select_central_scheme, scheme_library, s) for s in CENTRAL_SCHEMES]
        selectors += [partial(select_agent_scheme, agent_library, s) for s in AGENT_SCHEMES]
        sys.exit(main(partial(compare_with_plugins, selectors), __doc__))
