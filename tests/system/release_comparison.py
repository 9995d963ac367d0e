"""Compares every export with that of release 0.2.0, on random scenarios that both model alike.

ORBITWARP_RELEASED_PROGRAM names that release's program. Each run of this build has a random layout.
"""

import os
import random
import sys

from inspection import TABLES, read_json
from program import run_orbitwarp
from random_scenarios import format_assignments, write_random_scenario
from reference_comparison import draw_layout, main

CHANGED_HANDOVER_SCHEMES = ("longest_visibility", "hysteresis")
TRAFFIC_KEYS = "name pattern flows pairs region destination_region start_s stop_s".split()


def avoid_model_changes(settings):
    for index, table in enumerate(settings.get("traffic", [])):
        if table.get("protocol") == "tcp":
            kept = {key: value for key, value in table.items() if key in TRAFFIC_KEYS}
            settings["traffic"][index] = {**kept, "protocol": "ping", "rate_pps": 50}
    handover = settings.setdefault("handover", {})
    for key in ("make_before_break", "steady_start"):
        handover.pop(key, None)
    for table, key in ((handover, "scheme"), (settings["gateways"], "handover")):
        if table.get(key) in CHANGED_HANDOVER_SCHEMES:
            table[key] = "nearest"
    if settings["routing"]["scheme"] == "load_aware":
        del settings["gateways"]["rate_by_elevation"][1:]
    if "servers" in settings and settings["gateways"].get("handover") == "least_loaded":
        settings["gateways"]["handover"] = "nearest"
    if handover.get("max_terminals_per_satellite"):
        settings["terminals"].pop("antennas", None)


def detects_failure_within_epoch(settings):
    epoch_ns = round(settings["epoch_s"] * 1e9)
    return any(
        round((failure["start_s"] + failure["detection_s"]) * 1e9) % epoch_ns
        for failure in settings["failures"]
        if failure["start_s"] + failure["detection_s"] < failure["stop_s"]
    )


def compare_with_release(directory, seed, is_dense, _cluster, **_features):
    scenario, settings = write_random_scenario(
        directory, seed, is_dense, varies_ground_links=True, has_servers=seed % 3 == 0
    )
    avoid_model_changes(settings)
    scenario.write_text("\n".join(format_assignments(settings)))
    released_program = os.environ["ORBITWARP_RELEASED_PROGRAM"]
    released, current = directory / "released", directory / "current"
    run_orbitwarp("run", scenario, "--output", released, "--processes=1", program=released_program)
    layout = draw_layout(random.Random(f"layout {seed}"), settings)
    # Without a checkpoint, the sites that stay in their workers are not serialized.
    layout.remove("--checkpoint-interval-s=0")
    if detects_failure_within_epoch(settings):
        layout.append("--set=routing.replan=false")
    # Release 0.2.0 had no history, and under a limit every scheme depends on it.
    if settings["handover"].get("max_terminals_per_satellite"):
        layout.append("--set=handover.steady_start=false")
    run_orbitwarp("run", scenario, "--output", current, *layout)
    for table in [*TABLES, "transmitters"]:
        expected = run_orbitwarp("export", released, table, program=released_program).stdout
        assert run_orbitwarp("export", current, table).stdout == expected, f"{table} differs"
    for name in ("epochs.csv", "delay_histogram.csv"):
        expected = (released / "stats" / name).read_text()
        assert (current / "stats" / name).read_text() == expected, f"{name} differs"
    assert read_summary(current) == read_summary(released), "summary.json differs"


def remove_changed_statistics(value):
    if isinstance(value, list):
        return [remove_changed_statistics(element) for element in value]
    if not isinstance(value, dict):
        return value
    changed_keys = ("goodput_bps", "active_ns", "format_version", "model_version")
    return {k: remove_changed_statistics(v) for k, v in value.items() if k not in changed_keys}


def read_summary(run_directory):
    return remove_changed_statistics(read_json(run_directory / "stats/summary.json"))


if __name__ == "__main__":
    sys.exit(main(compare_with_release, __doc__))
