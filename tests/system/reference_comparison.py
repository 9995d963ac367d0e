"""Compares the engine with the reference simulator, record for record, on random scenarios.

Each run has a random layout. A local run has one or two crashes, and resumes on another layout
after each. A cluster run has one crash in a random epoch, and restarts from a checkpoint. Most
runs also have checkpoints within their epochs.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import zip_longest
from pathlib import Path

from loopback_cluster import FailpointCluster
from program import BUILD_DIRECTORY, FAILPOINT_PROGRAM, run_orbitwarp, wait_until, write_failpoints
from random_scenarios import count_satellites, write_random_scenario

TABLES = ["hops", "packets", "rtt", "links"]
CRASH_FAILPOINTS = ["before_handoff", "run_before_commit", "run_after_commit"]
# These give a light scenario several replicas and changes of the automatic depth.
HALO_FAILPOINTS = ["overstate_replica_load", "cycle_halo_depth"]


def run_with_failpoints(failpoints, *arguments):
    """Runs the program with `failpoints` active, and returns the completed process."""
    with tempfile.TemporaryDirectory() as directory:
        write_failpoints(directory, failpoints)
        return subprocess.run(
            [FAILPOINT_PROGRAM, *map(str, arguments)],
            env={**os.environ, "ORBITWARP_FAILPOINTS": directory},
            capture_output=True,
            text=True,
            timeout=600,
        )


def draw_layout(generator, settings, machine_count=1):
    satellite_count = count_satellites(settings["shells"])
    # Links of the random scenarios take from 1 microsecond to about 100 ms.
    partial_depths_ms = [0.01, 3, 8, 15, 25, 40, 100] if machine_count > 1 else [0]
    halo_ms = generator.choice([None, None, 0, "all", "all", *partial_depths_ms])
    # Between machines or replicas, null messages take a round per microsecond if a partition
    # separates satellites that coincide, as in a formation or an equatorial shell.
    may_coincide = any(not shell.get("inclination_deg") for shell in settings["shells"])
    is_quick = machine_count == 1 and (not halo_ms or settings["duration_s"] < 0.2)
    protocols = ["window"]
    if not may_coincide or is_quick:
        protocols += ["auto", "null-message"]
    return [
        f"--processes={min(satellite_count, max(machine_count, generator.choice([1, 2, 3, 7])))}",
        f"--sync={generator.choice(protocols)}",
        f"--partition={generator.choice(['dynamic', 'static', 'random'])}",
        "--checkpoint-interval-s=0",
        *([] if halo_ms is None else [f"--halo-ms={halo_ms}"]),
    ]


def draw_halo_failpoints(generator):
    names = [name for name in HALO_FAILPOINTS if generator.random() < 0.7]
    # The dynamic partition then splits the busiest routers of a light scenario too.
    return [*names, "balance_light_workers"]


def draw_cut_failpoints(generator):
    """Mostly cuts the epochs: at seeded times, or wherever the workers are every millisecond."""
    # A copy, so that these draws do not change the layouts.
    generator = random.Random(hash(generator.getstate()[1]))
    seeded_cuts = [f"seeded_cuts={generator.getrandbits(32)}"]
    return generator.choice([[], ["frequent_cuts"], seeded_cuts, seeded_cuts, seeded_cuts])


def run_locally(scenario, settings, generator, output, choose_layout=draw_layout):
    for crash in [*generator.choices(CRASH_FAILPOINTS, k=generator.randint(1, 2)), None]:
        failpoints = draw_halo_failpoints(generator) + ([crash] if crash else [])
        failpoints += draw_cut_failpoints(generator)
        arguments = [scenario, "--output", output, "--resume", *choose_layout(generator, settings)]
        result = run_with_failpoints(failpoints, "run", *arguments)
        expected_statuses = [0, -signal.SIGKILL] if crash else [0]
        assert result.returncode in expected_statuses, result.stderr


def run_on_cluster(cluster, arguments, failpoints, crash_epoch, output):
    """Kills a worker in `crash_epoch`, once an earlier epoch is committed."""
    cluster.set_failpoints([*failpoints, f"before_epoch_{crash_epoch}"])
    run_id = cluster.submit_run(*arguments)

    def get_status():
        status = cluster.get_run_status(run_id)
        assert status["state"] != "failed", status
        return status

    try:
        wait_until(lambda: get_status()["committed_ns"] > 0)
        cluster.set_failpoints([*failpoints, "before_handoff"])
        wait_until(lambda: get_status()["state"] == "finished")
    except AssertionError:
        cluster.run_command("cancel", run_id)
        raise
    cluster.run_command("fetch", run_id, "--output", output)
    cluster.run_command("delete", run_id)
    restart_count = json.loads((output / "run.json").read_text())["restarts"]
    assert restart_count >= 1, "the crash caused no restart"


def compare_with_reference(scenario, output):
    """Asserts that the results are equal, and returns the rows of each table as text."""
    directory = output.parent
    subprocess.run([BUILD_DIRECTORY / "bin/reference_simulator", scenario, directory], check=True)
    tables = {table: (directory / table).read_text().splitlines() for table in TABLES}
    for table, expected_rows in tables.items():
        rows = run_orbitwarp("export", output, table).stdout.splitlines()[1:]
        for row, expected_row in zip_longest(rows, expected_rows):
            assert row == expected_row, f"{table} has the row {row}, expected {expected_row}"
    summary = json.loads((output / "stats/summary.json").read_text())
    created_count = int((directory / "packets_created").read_text())
    assert summary["packets_created"] == created_count
    assert summary["packets_in_flight"] == created_count - len(tables["packets"])
    assert summary["packet_events"] == len(tables["hops"])
    control_keys = "control_packets control_bytes control_packets_received control_digest".split()
    control_totals = (directory / "control").read_text().split()
    assert [str(summary[key]) for key in control_keys] == control_totals
    run_orbitwarp("verify", output)
    return tables


def compare_random_scenario(
    directory, seed, is_dense=False, cluster=None, choose_layout=draw_layout, **features
):
    scenario, settings = write_random_scenario(directory, seed, is_dense, **features)
    generator = random.Random(f"layout {seed}")
    output = directory / "run"
    if cluster is None:
        run_locally(scenario, settings, generator, output, choose_layout)
    else:
        machine_count = min(generator.choice([2, 3]), count_satellites(settings["shells"]))
        layout = [f"--machines={machine_count}", *choose_layout(generator, settings, machine_count)]
        crash_epoch = generator.randrange(1, round(settings["duration_s"] / settings["epoch_s"]))
        failpoints = draw_halo_failpoints(generator) + draw_cut_failpoints(generator)
        run_on_cluster(cluster, [scenario, *layout], failpoints, crash_epoch, output)
    return compare_with_reference(scenario, output)


def check_seed(compare_scenario, seed, is_dense, cluster):
    """Returns False, and keeps the files, if the comparison fails."""
    directory = Path(tempfile.mkdtemp(prefix=f"orbitwarp-seed{seed}-"))
    try:
        features = {"varies_ground_links": True, "has_servers": seed % 3 == 0}
        features |= {"avoids_gso": seed % 4 == 1, "has_beams": seed % 5 < 2}
        features |= {"revises_routes": seed % 7 < 2, "has_access_link": seed % 11 < 5}
        features |= {"has_disciplines": seed % 13 < 6}
        compare_scenario(directory, seed, is_dense, cluster, **features)
    except (AssertionError, subprocess.SubprocessError) as error:
        print(f"seed {seed} failed in {directory}: {error}", flush=True)
        return False
    shutil.rmtree(directory)
    return True


def count_passing_seeds(compare_scenario, options, seeds):
    with tempfile.TemporaryDirectory() as directory:
        with FailpointCluster(Path(directory)) if options.cluster else nullcontext() as cluster:
            return sum(check_seed(compare_scenario, seed, options.dense, cluster) for seed in seeds)


def main(compare_scenario=compare_random_scenario, description=__doc__):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("count", type=int, help="the number of scenarios")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--dense", action="store_true", help="use thousands of source-routed flows")
    parser.add_argument("--cluster", action="store_true", help="use 2 or 3 nodes on this machine")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    shares = [range(first, seeds.stop, options.jobs) for first in seeds[: options.jobs]]
    with ProcessPoolExecutor(options.jobs) as executor:
        check_share = partial(count_passing_seeds, compare_scenario, options)
        passed_count = sum(executor.map(check_share, shares))
    print(f"{passed_count} of {options.count} scenarios agree")
    return 0 if passed_count == options.count else 1


if __name__ == "__main__":
    sys.exit(main())
