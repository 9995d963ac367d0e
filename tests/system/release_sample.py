"""Writes a sample of everything that a release stores, for test_stored_releases.py.

Usage: release_sample.py PROGRAM, which is the program of that release.
"""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from inspection import TABLES, read_json
from loopback_cluster import LoopbackCluster
from program import PROGRAM, REPOSITORY, run_orbitwarp, wait_until

SAMPLES = REPOSITORY / "tests/samples"
SCENARIO = SAMPLES / "release.toml"
TCP_OVERRIDES = [
    "--set=duration_s=5",
    "--set=traffic.probe={name='tcp', protocol='tcp', pattern='to_gateway', flows=2, "
    "transfer_bytes=20000, think_s=1}",
]
SWEEP = ["sweep", SCENARIO, "--vary=routing.scheme=shortest_delay,min_hop,multipath", "--jobs=1"]
# A commit in each epoch leaves the time to interrupt a run.
SLOW_OPTIONS = ["--checkpoint-interval-s=0", "--processes=1"]


def hash_tables(run_directory, program=PROGRAM):
    exports = [run_orbitwarp("export", run_directory, table, program=program) for table in TABLES]
    return {
        table: hashlib.sha256(export.stdout.encode()).hexdigest()[:16]
        for table, export in zip(TABLES, exports)
    }


def read_committed_ns(run_directory):
    manifest = run_directory / "manifest.json"
    return read_json(manifest)["committed_ns"] if manifest.exists() else 0


def kill_after_commit(program, arguments, find_run_directories):
    command = [program, *arguments, *SLOW_OPTIONS]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True) as process:
        wait_until(lambda: any(map(read_committed_ns, find_run_directories())))
        os.killpg(process.pid, signal.SIGKILL)


def write_local_runs(program, directory):
    run_orbitwarp("run", SCENARIO, *TCP_OVERRIDES, "--output", directory / "tcp", program=program)
    unfinished = directory / "unfinished"
    kill_after_commit(program, ["run", SCENARIO, "--output", unfinished], lambda: [unfinished])
    sweep = directory / "sweep"
    kill_after_commit(program, [*SWEEP, "--output", sweep], lambda: sweep.glob("02-*"))


def write_cluster(program, directory):
    """Returns the committed time of each run, by name, from before the nodes were killed."""
    with LoopbackCluster(directory, 3, program) as cluster:

        def submit_run(name, *arguments):
            return cluster.submit_run(SCENARIO, f"--set=name={name}", *arguments)

        submit_run("archived", *TCP_OVERRIDES, "--wait")
        if (directory / "local-0/history.db").exists():
            wait_until(lambda: not list(directory.glob("*/markers/*.json")))
        submit_run("finished", *TCP_OVERRIDES, "--wait")
        all_slots = ["--machines=3", "--processes=6"]
        running_id = submit_run("running", "--checkpoint-interval-s=0", *all_slots)
        submit_run("queued", *all_slots)
        cluster.wait_for_commit(running_id)
        statuses = json.loads(cluster.run_command("status", "--json").stdout)
    states = {status["name"]: status["state"] for status in statuses}
    assert (states["running"], states["queued"]) == ("running", "queued"), states
    for path in [cluster.file, *directory.glob("*.log"), *directory.glob("*/metadata/tls/*")]:
        path.unlink()
    for path in [directory / "credentials", *directory.glob("*/spares")]:
        shutil.rmtree(path)
    return {status["name"]: status["committed_ns"] for status in statuses}


def write_sample(program, directory):
    sample = directory / "sample"
    write_local_runs(program, sample)
    run_orbitwarp(*SWEEP, "--output", directory / "whole-sweep", program=program)
    whole_runs = sorted(directory.glob("whole-sweep/0*"))
    expected = {
        "tcp": hash_tables(sample / "tcp", program),
        "sweep": {run.name: hash_tables(run, program) for run in whole_runs},
        "committed_ns": write_cluster(program, sample / "cluster"),
    }
    (sample / "expected.json").write_text(json.dumps(expected, indent=1))
    version = run_orbitwarp("--version", program=program).stdout.strip()
    with tarfile.open(SAMPLES / f"release-{version}.tar.xz", "x:xz") as archive:
        archive.add(sample, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_sample(sys.argv[1], Path(temporary_directory))
