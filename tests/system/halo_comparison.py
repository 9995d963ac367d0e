"""Compares the engine with the reference simulator while each machine has a partial halo.

It needs --cluster. Routers are divided into units in three scenarios of four, and whole otherwise.
"""

import sys
from functools import partial

import reference_comparison
from unit_comparison import allow_divisions


def draw_halo_layout(generator, settings, machine_count):
    """The first layout of draw_layout with a depth that reaches beyond typical links."""
    while True:
        layout = reference_comparison.draw_layout(generator, settings, machine_count)
        if machine_count == 1 or any(f"--halo-ms={depth}" in layout for depth in (8, 15, 25, 40)):
            return layout


def allow_most_divisions(settings):
    if settings["seed"] % 8 >= 2:
        allow_divisions(settings)


compare_with_halos = partial(
    reference_comparison.compare_random_scenario,
    choose_layout=draw_halo_layout,
    edit_settings=allow_most_divisions,
)

if __name__ == "__main__":
    sys.exit(reference_comparison.main(compare_with_halos, __doc__))
