"""Compares the engine with the reference simulator under schemes that add weighted paths."""

import random
import sys
import tempfile
from functools import partial
from pathlib import Path

from application_comparison import add_applications
from plugin_comparison import build_arbitrary_library
from reference_comparison import compare_random_scenario, main
from unit_comparison import allow_divisions, draw_scattered_layout

PATH_SCHEMES = [
    "arbitrary_paths",
    "arbitrary_paths_per_packet",
    "arbitrary_paths_per_flow",
    "arbitrary_paths_at_busy_ports",
    "min_max_utilization",
]


def select_path_scheme(library, scheme, seed, settings):
    """One scenario in four gets applications, whose packets differ in size."""
    if seed % 4 == 1:
        add_applications(settings)
    settings["plugins"] = [str(library)]
    settings["routing"] |= {
        "scheme": scheme,
        "demand_age": random.Random(f"demand {seed}").choice([None, None, 3, 5]),
        "min_max_utilization": {"min_utilization": 0},
    }


def compare_scattered_paths(library, scheme, directory, seed, *arguments, **features):
    """Gives the units of each router to random workers."""

    def edit_settings(settings):
        allow_divisions(settings)
        select_path_scheme(library, scheme, seed, settings)

    options = {"edit_settings": edit_settings, "choose_layout": draw_scattered_layout}
    compare_random_scenario(directory, seed, *arguments, **options, **features)


def compare_with_paths(library, directory, seed, *arguments, **features):
    generator = random.Random(f"paths {seed}")
    scheme = generator.choices(PATH_SCHEMES, [4, 1, 1, 1, 2])[0]
    if generator.random() < 0.4:
        compare_scattered_paths(library, scheme, directory, seed, *arguments, **features)
        return
    select_scheme = partial(select_path_scheme, library, scheme, seed)
    compare_random_scenario(directory, seed, *arguments, edit_settings=select_scheme, **features)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        library = build_arbitrary_library(Path(directory), "paths")
        sys.exit(main(partial(compare_with_paths, library), __doc__))
