"""Compares the engine with the reference simulator while the units of routers are scattered.

`--partition=random` divides most routers anew in each epoch, and gives their ports, downlinks and
groups of terminals or endpoints to random workers and machines. `--partition=dynamic` spreads the
units of the busiest routers by their loads.
"""

import sys
from functools import partial

import reference_comparison


def draw_scattered_layout(generator, settings, machine_count=1):
    """The first layout of draw_layout that can divide routers among workers, without replicas."""
    while True:
        layout = reference_comparison.draw_layout(generator, settings, machine_count)
        has_one_satellite = reference_comparison.count_satellites(settings["shells"]) == 1
        if (
            "--halo-ms=0" in layout
            and "--partition=static" not in layout
            and ("--processes=1" not in layout or has_one_satellite)
        ):
            return layout


def allow_divisions(settings):
    """Schemes that decide for each packet keep all routers whole."""
    routing = settings["routing"]
    routing["multipath"]["per_packet"] = None
    if routing["scheme"] == "queue_aware":
        routing["scheme"] = "shortest_delay"
    # Without transitions, the endpoints of a site run with the ports of their first hops.
    if settings["seed"] % 2 == 0:
        for key in ("update_delay_ms", "update_jitter_ms", "boundary_delay_ms"):
            routing[key] = None
        routing["boundary_jitter_ms"] = settings["handover"]["location_update_ms"] = None


compare_scattered_units = partial(
    reference_comparison.compare_random_scenario,
    choose_layout=draw_scattered_layout,
    edit_settings=allow_divisions,
)

if __name__ == "__main__":
    sys.exit(reference_comparison.main(compare_scattered_units, __doc__))
