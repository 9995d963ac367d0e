"""Compares the engine with the reference simulator under schemes that add weighted paths."""

import random
import sys
import tempfile
from functools import partial
from pathlib import Path

from plugin_comparison import build_arbitrary_library
from reference_comparison import compare_random_scenario, main

PATH_SCHEMES = [
    "arbitrary_paths",
    "arbitrary_paths_per_packet",
    "arbitrary_paths_per_flow",
    "arbitrary_paths_at_busy_ports",
    "min_max_utilization",
]


def select_path_scheme(library, scheme, seed, settings):
    settings["plugins"] = [str(library)]
    settings["routing"] |= {
        "scheme": scheme,
        "demand_age": random.Random(f"demand {seed}").choice([None, None, 3, 5]),
        "min_max_utilization": {"min_utilization": 0},
    }


def compare_with_paths(library, directory, seed, *arguments, **features):
    scheme = random.Random(f"paths {seed}").choices(PATH_SCHEMES, [4, 1, 1, 1, 2])[0]
    select_scheme = partial(select_path_scheme, library, scheme, seed)
    compare_random_scenario(directory, seed, *arguments, edit_settings=select_scheme, **features)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        library = build_arbitrary_library(Path(directory), "paths")
        sys.exit(main(partial(compare_with_paths, library), __doc__))
