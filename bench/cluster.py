#!/usr/bin/env python3
"""Measures the control plane, on a cluster that it starts on this machine.

reaction   time to `halted` and until events run again, after a pause, a crash and a lost node
queue      latency of `status` with 1,000 queued runs
fetch      speed of `fetch` against a plain copy of the same files
overhead   wall time of `submit --wait` against `run` without checkpoints, on the reference
throughput wall time of 24 references with different seeds, submitted at once to --cluster

For `overhead` on real machines, pass the file of an idle cluster. Run it on the node on which the
runs start (the fourth of four; the output names it). Both commands then use the same cores, and it
reports the CPU time of that node's daemon and etcd.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
PROGRAM = REPOSITORY / "build/release/bin/orbitwarp"
QUEUED_RUN_COUNT = 1000
SWEEP_RUN_COUNT = 24


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)
    return result.stdout.strip()


def time_command(*arguments: str | Path) -> float:
    start_s = time.monotonic()
    run_command(*arguments)
    return time.monotonic() - start_s


@contextlib.contextmanager
def start_cluster(directory: Path, *options: str, node_count: int = 3) -> Iterator[None]:
    run_command(PROGRAM, "cluster", "up", f"--local={node_count}", "--data", directory, *options)
    os.environ["ORBITWARP_CLUSTER"] = str(directory / "cluster.toml")
    try:
        yield
    finally:
        run_command(PROGRAM, "cluster", "down", "--data", directory)


def measure_reaction(directory: Path) -> None:
    tools = REPOSITORY / "tools/audit"
    program = PROGRAM.with_name("orbitwarp_failpoints")
    run_command(REPOSITORY / "scripts/build", "release", program.name)
    run_command(tools / "run_campaign.py", "workers", "--program", program, "--output", directory)
    history, faults = directory / "history.jsonl", directory / "faults.jsonl"
    print(run_command(tools / "check_history.py", history, "--faults", faults))


def measure_queue(directory: Path) -> None:
    def submit_run(seed: int) -> str:
        # The first run occupies all slots for the whole measurement.
        options = [f"--set=seed={seed}", "--processes=3", "--machines=3"]
        if seed == 0:
            options += ["--set=duration_s=100000", "--set=output.packet_sample=0"]
        return run_command(PROGRAM, "submit", REPOSITORY / "scenarios/small.toml", *options)

    with start_cluster(directory, "--slots=1"), ThreadPoolExecutor(4) as executor:
        submit_run(0)
        run_ids = list(executor.map(submit_run, range(1, QUEUED_RUN_COUNT + 1)))
        queries: dict[str, list[str]] = {"one run": run_ids[-1:], "all runs": []}
        for name, arguments in queries.items():
            times_s = [time_command(PROGRAM, "status", *arguments, "--json") for _ in range(50)]
            print(
                f"status of {name}: median {statistics.median(times_s) * 1000:.0f} ms, "
                f"maximum {max(times_s) * 1000:.0f} ms"
            )
        states = [run["state"] for run in json.loads(run_command(PROGRAM, "status", "--json"))]
        print(f"{states.count('queued')} runs were queued")


def measure_fetch(directory: Path, duration_s: float) -> None:
    fetched, copied = directory / "fetched", directory / "copied"
    with start_cluster(directory / "cluster"):
        scenario = REPOSITORY / "scenarios/reference.toml"
        setting = f"--set=duration_s={duration_s}"
        run_id = run_command(PROGRAM, "submit", scenario, setting, "--wait")
        for _ in range(3):
            fetch_s = time_command(PROGRAM, "fetch", run_id, "--output", fetched)
            copy_s = time_command("cp", "-r", "--reflink=never", fetched, copied)
            sync_s = time_command("sync", *copied.rglob("*"))
            size_mb = sum(path.stat().st_size for path in fetched.rglob("*")) / 1e6
            print(
                f"{size_mb:.0f} MB: fetch {size_mb / fetch_s:.0f} MB/s, "
                f"cp {size_mb / copy_s:.0f} MB/s, "
                f"cp and sync {size_mb / (copy_s + sync_s):.0f} MB/s"
            )
            shutil.rmtree(fetched)
            shutil.rmtree(copied)


def read_cpu_s(pid: int) -> float:
    """Without the process's children. 0 for pid 0, which stands for a node without etcd."""
    ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15] if pid else []
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def read_local_node_cpu_s() -> dict[str, float]:
    def is_local(node: Any) -> bool:
        command_line = Path(f"/proc/{node['pid']}/cmdline")
        return command_line.exists() and f"{node['name']}\0" in command_line.read_text()

    nodes = json.loads(run_command(PROGRAM, "cluster", "status", "--json"))["nodes"]
    return {
        f"{node['name']} {process}": read_cpu_s(node[key])
        for node in filter(is_local, nodes)
        for process, key in [("daemon", "pid"), ("etcd", "etcd_pid")]
    }


def time_run_and_submit(output: Path, options: argparse.Namespace) -> tuple[float, float]:
    arguments = [f"{REPOSITORY}/scenarios/reference.toml", f"--set=duration_s={options.duration_s}"]
    summary = output / "stats/summary.json"
    run_s = time_command(
        PROGRAM, "run", *arguments, "--checkpoint-interval-s=3600", "--output", output
    )
    expected_summary = summary.read_text()
    if not options.cluster:  # The default layout would get a third of the cores.
        arguments.append(f"--processes={len(os.sched_getaffinity(0))}")
    shutil.rmtree(output)

    initial_cpu_s = read_local_node_cpu_s()
    start_s = time.monotonic()
    run_id = run_command(PROGRAM, "submit", *arguments, "--wait")
    submit_s = time.monotonic() - start_s
    final_cpu_s = read_local_node_cpu_s()
    run_command(PROGRAM, "fetch", run_id, "--output", output)
    if summary.read_text() != expected_summary:
        sys.exit(f"the summary of {run_id} differs from that of `run`")
    size_gb = sum(path.stat().st_size for path in output.glob("objects/*")) / 1e9
    print(run_command(PROGRAM, "logs", run_id))
    print(f"run {run_s:.2f} s, submit {submit_s:.2f} s, output {size_gb:.2f} GB")
    for name, cpu_s in final_cpu_s.items():
        print(f"  {name}: {(cpu_s - initial_cpu_s[name]) / size_gb:.2f} CPU s/GB")
    run_command(PROGRAM, "delete", run_id)
    shutil.rmtree(output)
    return run_s, submit_s


def measure_overhead(directory: Path, options: argparse.Namespace) -> None:
    with contextlib.nullcontext() if options.cluster else start_cluster(directory / "cluster"):
        pairs = [time_run_and_submit(directory / "output", options) for _ in range(3)]
    run_s, submit_s = (statistics.median(pair[index] for pair in pairs) for index in (0, 1))
    print(f"medians: run {run_s:.2f} s, submit {submit_s:.2f} s: {submit_s / run_s - 1:+.1%}")


def measure_throughput(options: argparse.Namespace) -> None:
    def run_reference(seed: int) -> str:
        scenario = REPOSITORY / "scenarios/reference.toml"
        settings = [f"--set=seed={seed}", f"--set=duration_s={options.duration_s}"]
        return run_command(PROGRAM, "submit", scenario, *settings, "--wait")

    start_s = time.monotonic()
    with ThreadPoolExecutor(SWEEP_RUN_COUNT) as executor:
        run_ids = list(executor.map(run_reference, range(1, SWEEP_RUN_COUNT + 1)))
    wall_s = time.monotonic() - start_s
    restart_count = 0
    for run_id in run_ids:
        restart_count += json.loads(run_command(PROGRAM, "status", run_id, "--json"))["restarts"]
        run_command(PROGRAM, "delete", run_id)
    print(f"{len(run_ids)} runs in {wall_s:.1f} s, with {restart_count} restarts")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    benchmarks = ["reaction", "queue", "fetch", "overhead", "throughput"]
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--duration-s", type=float, default=1200, help="of the reference")
    parser.add_argument("--cluster", help="for the last two: the file of a running cluster")
    options = parser.parse_args()
    if options.cluster:
        os.environ["ORBITWARP_CLUSTER"] = options.cluster
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent) / options.benchmark
        if options.benchmark == "reaction":
            measure_reaction(directory)
        elif options.benchmark == "queue":
            measure_queue(directory)
        elif options.benchmark == "overhead":
            measure_overhead(directory, options)
        elif options.benchmark == "throughput":
            measure_throughput(options)
        else:
            measure_fetch(directory, options.duration_s)


if __name__ == "__main__":
    main()
