"""Compares the engine with the reference simulator on random congestion control.

The tables use bbr3, ECN, and a plugin that reacts to every value and to notices of handovers.
"""

import random
import sys
import tempfile
from functools import partial
from pathlib import Path

from application_comparison import add_applications
from plugin_comparison import build_arbitrary_library
from reference_comparison import compare_random_scenario, main


def add_congestion_control(library, settings):
    generator = random.Random(f"congestion {settings['seed']}")
    # Notices need connections that are open at a boundary with a handover.
    settings["traffic"].insert(
        0,
        {
            "name": "long",
            "protocol": "tcp",
            "pattern": generator.choice(["terminal_pairs", "from_gateway", "to_gateway"]),
            "flows": 8,
            "transfer_bytes": 200_000,
            "think_s": settings["epoch_s"],
        },
    )
    if generator.random() < 0.6:
        settings["handover"]["scheme"] = "random"
    if generator.random() < 0.4:
        add_applications(settings)
    settings["plugins"] = [str(library)]
    epoch_ns = round(settings["epoch_s"] * 1e9)
    for table in settings["traffic"]:
        if table["protocol"] not in (None, "tcp"):
            continue
        table["congestion_control"] = generator.choice([*["arbitrary"] * 4, "bbr3", "cubic"])
        table["ecn"] = generator.random() < 0.6
        table["arbitrary"] = {
            "lead_ns": generator.choice([0, 1, epoch_ns // 7, epoch_ns // 2, 2 * epoch_ns]),
            "has_samples": generator.random() < 0.7,
        }


def compare_random_congestion(library, directory, seed, *arguments, **features):
    edit_settings = partial(add_congestion_control, library)
    return compare_random_scenario(
        directory, seed, *arguments, edit_settings=edit_settings, **features
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as project:
        plugin = build_arbitrary_library(Path(project), "congestion")
        sys.exit(main(partial(compare_random_congestion, plugin), __doc__))
