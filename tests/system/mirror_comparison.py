"""Compares jobs with mirrors with one process, on random scenarios and layouts.

One copy of each mirrored machine may be absent, killed, paused for a while or until the others have
finished, or cut off from one neighbor in one direction.
"""

import random
import sys
import time

import reference_comparison
from application_comparison import add_applications
from halo_comparison import allow_most_divisions
from mirrored_job import MirroredJob
from program import run_orbitwarp
from random_scenarios import count_satellites, write_random_scenario

FAULTS = ["none", "absent", "kill", "short pause", "long pause", "cut"]
SYNC_MODES = ["auto", "window", "null-message"]
PARTITION_MODES = ["dynamic", "static", "random"]


def draw_options(generator, settings, machine_count):
    """Returns the process count of each machine, and the fields of ExecutionOptions."""
    layout = reference_comparison.draw_layout(generator, settings, machine_count)
    values = dict(option.removeprefix("--").split("=") for option in layout)
    process_count = int(values["processes"])
    return [len(range(index, process_count, machine_count)) for index in range(machine_count)], {
        "sync": SYNC_MODES.index(values["sync"]),
        "partition": PARTITION_MODES.index(values["partition"]),
        # The automatic depth would almost always replicate so light a scenario.
        "halo_ms": float(values.get("halo-ms", "-1").replace("all", "1e9")),
        "may_replicate": generator.random() < 0.3,
        "checkpoint_interval_s": generator.choice([0, 0, 1]),
    }


def inject_fault(job, key, fault, generator):
    copy = job.copies[key]
    if fault == "kill":
        copy.kill()
    elif fault == "cut":
        for pair, proxy in job.proxies.items():
            if pair[0] == key:
                generator.choice(proxy.is_open).clear()
    elif fault != "none":
        copy.pause()
        if fault == "short pause":
            time.sleep(generator.uniform(0, 0.3))
            copy.resume()


def edit_settings(settings):
    allow_most_divisions(settings)
    if settings["seed"] % 4 == 2:
        add_applications(settings)


def compare_with_mirrors(directory, seed, is_dense=False, cluster=None, **features):
    assert cluster is None, "these jobs need no cluster"
    scenario, settings = write_random_scenario(
        directory, seed, is_dense, edit_settings=edit_settings, **features
    )
    run_orbitwarp("run", scenario, "--processes=1", "--output", directory / "reference")
    repeat_with_mirrors(directory / "reference", settings, seed)


def repeat_with_mirrors(reference, settings, seed):
    """`reference` is a finished run of the random scenario with `settings`."""
    generator = random.Random(f"mirrors {seed}")
    machine_count = min(generator.choice([2, 3]), count_satellites(settings["shells"]))
    copy_counts = [2, *generator.choices([1, 2, 2, 2], k=machine_count - 1)]
    generator.shuffle(copy_counts)
    process_counts, options = draw_options(generator, settings, machine_count)
    failpoints = reference_comparison.draw_halo_failpoints(generator)
    failpoints += reference_comparison.draw_cut_failpoints(generator)
    faults = {
        (machine, generator.randrange(2)): generator.choice(FAULTS)
        for machine, count in enumerate(copy_counts)
        if count == 2
    }
    # Both ends of a cut connection have another source for the frames.
    is_cut_safe = {key: faults[key] in ("none", "short pause") for key in faults}
    pairs = [
        (key, other)
        for key in faults
        for other in faults
        if faults[key] == "cut" and key != other and is_cut_safe[other]
    ]
    absent_copies = [key for key in faults if faults[key] == "absent"]
    with MirroredJob(reference, copy_counts, process_counts, failpoints, pairs) as job:
        job.start_copies(options, generator.choice([1, 4, 8]), absent_copies)
        healthy_copies = [key for key in job.copies if key not in faults]
        for key in sorted(faults.keys() & job.copies.keys()):
            fault_ns = generator.uniform(-0.2, 0.7) * job.manifest["duration_ns"]
            job.wait_for_copies(healthy_copies, lambda copy: copy.get_written_ns() >= fault_ns)
            inject_fault(job, key, faults[key], generator)
        stopped_copies = {key for key in faults if faults[key] in ("kill", "long pause")}
        job.wait_for_end(job.copies.keys() - stopped_copies)
        for key in faults:
            if faults[key] == "long pause":
                job.copies[key].resume()
                job.wait_for_end([key])
        job.check_segments()


if __name__ == "__main__":
    sys.exit(reference_comparison.main(compare_with_mirrors, __doc__))
