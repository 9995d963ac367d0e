"""Compares every export with that of release 0.4.0, on random scenarios that both model alike.

ORBITWARP_RELEASED_PROGRAM names that release's program. Each run of this build has a random layout.
"""

import os
import random
import sys

from inspection import TABLES
from program import run_orbitwarp
from random_scenarios import format_assignments, write_random_scenario
from reference_comparison import draw_layout, main


def round_rates(value):
    """Gives each link a rate at which a byte takes whole nanoseconds."""
    if isinstance(value, list):
        for element in value:
            round_rates(element)
    elif isinstance(value, dict):
        for key, element in value.items():
            if key.endswith("_mbps") and element is not None:
                value[key] = next((rate for rate in (0.02, 0.8, 8, 100) if rate >= element), 1000)
            elif key == "fraction":
                value[key] = 1 if element > 0.5 else 0.1
            round_rates(element)


def avoid_model_changes(settings):
    """Returns the options with which this build models `settings` as the release does."""
    round_rates(settings)
    for table in ("gateways", "terminals"):
        settings[table]["during_setup"] = "drop"
    for failure in settings["failures"]:
        detected_ns = round((failure["start_s"] + failure["detection_s"]) * 1e9)
        if detected_ns % round(settings["epoch_s"] * 1e9) == 0:
            failure["detection_s"] += 1e-6
    options = []
    for table in settings["traffic"]:
        table.pop("timing_noise", None)
        if table.get("arrivals") == "periodic":
            options.append(f"--set=traffic.{table['name']}.timing_noise=false")
    routing = settings["routing"]
    for part in ("delay", "jitter"):
        del routing[f"boundary_{part}_ms"]
        options.append(f"--set=routing.boundary_{part}_ms={routing.get(f'update_{part}_ms') or 0}")
    return options


def compare_with_release(directory, seed, is_dense, _cluster, **features):
    features["has_beams"] = features["has_disciplines"] = features["has_access_link"] = False
    scenario, settings = write_random_scenario(directory, seed, is_dense, **features)
    options = avoid_model_changes(settings)
    scenario.write_text("\n".join(format_assignments(settings)))
    released_program = os.environ["ORBITWARP_RELEASED_PROGRAM"]
    released, current = directory / "released", directory / "current"
    run_orbitwarp("run", scenario, "--output", released, "--processes=1", program=released_program)
    layout = draw_layout(random.Random(f"layout {seed}"), settings)
    # Without a checkpoint, the sites that stay in their workers are not serialized.
    layout.remove("--checkpoint-interval-s=0")
    run_orbitwarp("run", scenario, "--output", current, *layout, *options)
    for table in [*TABLES, "transmitters"]:
        expected = run_orbitwarp("export", released, table, program=released_program).stdout
        assert run_orbitwarp("export", current, table).stdout == expected, f"{table} differs"
    for name in ("epochs.csv", "delay_histogram.csv"):
        expected = (released / "stats" / name).read_text()
        assert (current / "stats" / name).read_text() == expected, f"{name} differs"
    run_orbitwarp("verify", released)
    # This fails if the list of model changes names the scenario.
    run_orbitwarp("compare", released, current)


if __name__ == "__main__":
    sys.exit(main(compare_with_release, __doc__))
