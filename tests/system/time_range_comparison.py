"""Compares runs in time ranges with the reference simulator and with a normal run.

Each run has a random range count and layout, and a worker of one range crashes. A local run is also
killed at one or two random epochs, and resumes with another range count, which may be 1.
"""

import math
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from inspection import read_json, read_results
from program import FAILPOINT_PROGRAM, run_orbitwarp, wait_until, write_failpoints
from random_scenarios import count_satellites, format_assignments, write_random_scenario
from reference_comparison import (
    compare_with_reference,
    draw_cut_failpoints,
    draw_halo_failpoints,
    draw_layout,
    main,
)

SCHEMES_WITHOUT_COUNTERS = {
    "load_aware": "multipath",
    "gateway_spread": "multipath",
    "least_loaded": "highest_elevation",
}
PROTOCOL_INDEPENDENT_KEYS = "name pattern pairs flows packet_bytes start_s stop_s".split()


def remove_feedback(settings, generator):
    """Replaces TCP with mostly idle flows, and the schemes that read link counters with others."""
    for table, key in [("routing", "scheme"), ("handover", "scheme"), ("gateways", "handover")]:
        scheme = settings[table][key]
        settings[table][key] = SCHEMES_WITHOUT_COUNTERS.get(scheme, scheme)
    for index, table in enumerate(settings["traffic"]):
        if table["protocol"] == "tcp":
            settings["traffic"][index] = {
                **{key: table.get(key) for key in PROTOCOL_INDEPENDENT_KEYS},
                "protocol": generator.choice(["udp", "ping"]),
                "rate_pps": generator.choice([0.1, 0.5, 3]) / settings["epoch_s"],
            }


def write_range_scenario(directory, seed, is_dense, generator, **features):
    """Returns the path and the settings of a scenario of 16 to 70 epochs without feedback."""
    path, settings = write_random_scenario(directory, seed, is_dense, **features)
    remove_feedback(settings, generator)
    duration_s = settings["epoch_s"] * generator.choice([16, 24, 24.3, 36, 70])
    for table in [*settings["traffic"], *settings["outages"], *settings["failures"]]:
        for key in ("start_s", "stop_s"):
            if table.get(key):
                table[key] = round(table[key] * max(duration_s // settings["duration_s"], 1), 9)
    settings["duration_s"] = round(duration_s, 9)
    settings["output"]["warmup_s"] = round(settings["epoch_s"] * generator.randrange(12), 9)
    path.write_text("\n".join(format_assignments(settings)) + "\n")
    return path, settings


def draw_range_layout(generator, settings, range_counts, machine_count=1):
    range_count = generator.choice(range_counts)
    process_count = max(generator.choice([2, 3, 5]), machine_count)
    _, *options = draw_layout(generator, settings)
    return [
        f"--time-ranges={range_count}",
        f"--processes={min(process_count, count_satellites(settings['shells']))}",
        *options,
    ]


def draw_time_ns(generator, settings):
    return generator.random() * settings["duration_s"] * 1e9


def run_with_crashes(arguments, output, failpoints, crash_ns, kill_ns):
    """Kills a worker once `crash_ns` is committed, and the whole run once `kill_ns` is.

    Like the next two functions, it returns the paths of the objects that it saw meanwhile.
    """
    manifest = output / "manifest.json"
    object_paths = set()

    def has_committed(time_ns):
        object_paths.update(output.glob("objects/*.trace"))
        is_committed = manifest.exists() and read_json(manifest)["committed_ns"] >= time_ns
        return is_committed or process.poll() is not None

    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as log:
        write_failpoints(Path(directory), failpoints)
        process = subprocess.Popen(
            [FAILPOINT_PROGRAM, "run", *arguments, "--output", output, "--resume"],
            env=os.environ | {"ORBITWARP_FAILPOINTS": directory},
            stdout=log,
            stderr=log,
        )
        try:
            wait_until(lambda: has_committed(min(crash_ns, kill_ns)), timeout_s=600)
            (Path(directory) / "before_handoff").touch()
            wait_until(lambda: has_committed(kill_ns), timeout_s=600)
        finally:
            process.kill()
        log.seek(0)
        assert process.wait() in (0, -signal.SIGKILL), log.read()
    return object_paths


def run_locally(scenario, settings, generator, output, cuts_epochs):
    kill_times_ns = [draw_time_ns(generator, settings) for _ in range(generator.randint(1, 2))]
    object_paths = set()
    for kill_ns in [*sorted(kill_times_ns), float("inf")]:
        layout = draw_range_layout(generator, settings, [1, 2, 2, 3, 5, 1000])
        failpoints = ["slow_epochs", *draw_halo_failpoints(generator)]
        failpoints += draw_cut_failpoints(generator) if cuts_epochs else []
        crash_ns = draw_time_ns(generator, settings)
        object_paths |= run_with_crashes([scenario, *layout], output, failpoints, crash_ns, kill_ns)
    return object_paths


def run_on_cluster(cluster, scenario, settings, generator, output, cuts_epochs):
    machine_count = min(generator.choice([2, 3]), count_satellites(settings["shells"]))
    layout = draw_range_layout(generator, settings, [machine_count, 3, 5, 1000], machine_count)
    failpoints = ["slow_epochs", *draw_halo_failpoints(generator)]
    failpoints += draw_cut_failpoints(generator) if cuts_epochs else []
    cluster.set_failpoints(failpoints)
    run_id = cluster.submit_run(scenario, f"--machines={machine_count}", *layout)
    crash_ns = draw_time_ns(generator, settings) / 2
    object_paths = set()

    def get_status():
        object_paths.update(cluster.list_copies(run_id, "*.trace"))
        status = cluster.get_run_status(run_id)
        assert status["state"] != "failed", status
        return status

    try:
        wait_until(lambda: get_status()["committed_ns"] > crash_ns, timeout_s=600)
        cluster.set_failpoints([*failpoints, "before_handoff"])
        wait_until(lambda: get_status()["state"] == "finished", timeout_s=600)
        cluster.run_command("fetch", run_id, "--output", output)
    finally:
        cluster.run_command("delete", run_id)
    return object_paths


class ForcedJoin:
    """Holds the first of two ranges in epoch 1 until the second one has reached the last epoch."""

    OPTIONS = ["--time-ranges=2", "--processes=2", "--checkpoint-interval-s=0"]

    def __init__(self, failpoint_directory, settings):
        self.last_epoch = math.ceil(round(settings["duration_s"] / settings["epoch_s"], 3)) - 1
        self.first_pause = failpoint_directory / "before_epoch_1"
        self.last_pause = failpoint_directory / f"before_epoch_{self.last_epoch}"
        self.crash = failpoint_directory / "before_handoff"
        self.first_pause.touch()
        self.last_pause.touch()

    def release_ranges(self, list_objects):
        """The first range crashes once. Returns the paths of the traces before that."""
        for epoch in (0, self.last_epoch - 1):
            wait_until(lambda: list(list_objects(f"{epoch:08}-*.statistics")))
        object_paths = set(list_objects("*.trace"))
        self.crash.touch()
        self.first_pause.unlink()
        wait_until(lambda: not self.crash.exists())
        self.last_pause.unlink()
        return object_paths


def force_join_locally(scenario, settings, output):
    with tempfile.TemporaryDirectory() as directory:
        join = ForcedJoin(Path(directory), settings)
        with subprocess.Popen(
            [FAILPOINT_PROGRAM, "run", scenario, *join.OPTIONS, "--output", output],
            env=os.environ | {"ORBITWARP_FAILPOINTS": directory},
        ) as process:
            try:
                object_paths = join.release_ranges((output / "objects").glob)
                assert process.wait(timeout=600) == 0
            finally:
                process.kill()
    return object_paths


def force_join_on_cluster(cluster, scenario, settings, output):
    join = ForcedJoin(cluster.failpoint_directory, settings)
    run_id = cluster.submit_run(scenario, "--machines=2", *join.OPTIONS)
    object_paths = join.release_ranges(lambda pattern: cluster.list_copies(run_id, pattern))
    cluster.wait_for_state(run_id, "finished")
    cluster.run_command("fetch", run_id, "--output", output)
    return object_paths


def has_joined(output, object_paths):
    """True if `output` has segments of a range, but not the earlier ones that this range wrote."""

    def find_first_epochs(names):
        matches = (re.match(r"(\d+)-(.+-r\d+)-", name) for name in sorted(names, reverse=True))
        return {match[2]: int(match[1]) for match in matches if match}

    segments = read_json(output / "manifest.json")["segments"]
    committed = find_first_epochs(segment["traces"][0]["name"] for segment in segments)
    written = find_first_epochs(path.name for path in object_paths)
    return any(written.get(name, epoch) < epoch for name, epoch in committed.items())


def compare_time_ranges(
    directory, seed, is_dense=False, cluster=None, forces_join=False, cuts_epochs=False, **features
):
    """Asserts that the results are equal, and returns has_joined."""
    generator = random.Random(f"time ranges {seed}")
    scenario, settings = write_range_scenario(directory, seed, is_dense, generator, **features)
    output = directory / "run"
    if forces_join:
        force_join = partial(force_join_on_cluster, cluster) if cluster else force_join_locally
        object_paths = force_join(scenario, settings, output)
    elif cluster is None:
        object_paths = run_locally(scenario, settings, generator, output, cuts_epochs)
    else:
        object_paths = run_on_cluster(cluster, scenario, settings, generator, output, cuts_epochs)
    compare_with_reference(scenario, output)
    run_orbitwarp("run", scenario, "--processes=1", "--output", directory / "normal")
    differences = read_results(output).items() ^ read_results(directory / "normal").items()
    different_names = {name for name, _ in differences}
    assert not different_names, f"{different_names} differ from those of a normal run"
    return has_joined(output, object_paths)


def compare_and_print_join(directory, seed, *arguments, **features):
    if compare_time_ranges(directory, seed, *arguments, cuts_epochs=True, **features):
        print(f"seed {seed} agrees after a join", flush=True)


if __name__ == "__main__":
    sys.exit(main(compare_and_print_join, __doc__))
