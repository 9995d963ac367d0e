#!/usr/bin/env python3
"""Measures the leader of many nodes, which it starts on this machine. Build `bench_programs` first.

queue  one committing run per node and a queue behind them; then a node is killed, another is
       paused, and 100 runs are cancelled
wide   one run on all nodes but two: the time from the loss of one, and from the pause of
       another, until the next commit

All nodes share one disk, whose syncs would set the pace. Set TMPDIR to a file system in memory.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import PROGRAM, REPOSITORY, run_command, start_cluster, time_command

sys.path.append(str(REPOSITORY / "tools/audit"))
from process_signals import send_signal  # noqa: E402

SCENARIO = f"""
plugins = [{json.dumps(str(PROGRAM.with_name("libpaced_handover.so")))}]
duration_s = 15000
shells = [{{altitude_km = 1200, inclination_deg = 55, planes = 18, satellites_per_plane = 16}}]
gateways.count = 5
terminals.count = 20
handover = {{scheme = "paced", steady_start = false}}
traffic = [{{name = "pairs", pattern = "terminal_pairs", flows = 10, rate_pps = 1}}]
"""
EPOCH_NS = 15e9


def query_json(*arguments: str) -> Any:
    return json.loads(run_command(PROGRAM, *arguments, "--json"))


def find_leader_pid() -> int:
    cluster = query_json("cluster", "status")
    return int(next(node["pid"] for node in cluster["nodes"] if node["name"] == cluster["leader"]))


@contextlib.contextmanager
def fail_node(name: str, signal_number: signal.Signals) -> Iterator[None]:
    """Signals the node's daemon, and kills it at the end of the block."""
    nodes = query_json("cluster", "status")["nodes"]
    pids = [node["pid"] for node in nodes if node["name"] == name]
    assert send_signal(pids, signal_number, "node")
    try:
        yield
    finally:
        send_signal(pids, signal.SIGKILL, "node")


def read_cpu_s_and_thread_count(pid: int) -> tuple[float, int]:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[17])


def read_loopback_bytes() -> int:
    return int(Path("/sys/class/net/lo/statistics/rx_bytes").read_text())


def count_committed_epochs() -> float:
    return float(sum(run["committed_ns"] for run in query_json("status", "--all")) / EPOCH_NS)


def measure_leader(label: str, duration_s: float, commands: dict[str, list[str | Path]]) -> None:
    """Repeats `commands` in turn, and prints their latency and the leader's load meanwhile."""
    pid = find_leader_pid()
    first_epoch_count = count_committed_epochs()
    start_s, start_bytes = time.monotonic(), read_loopback_bytes()
    start_cpu_s, max_thread_count = read_cpu_s_and_thread_count(pid)
    samples_s: dict[str, list[float]] = {name: [] for name in commands}
    while (elapsed_s := time.monotonic() - start_s) < duration_s:
        for name, arguments in commands.items():
            samples_s[name].append(time_command(PROGRAM, *arguments))
        time.sleep(0.05)
        cpu_s, thread_count = read_cpu_s_and_thread_count(pid)
        max_thread_count = max(max_thread_count, thread_count)
    print(
        f"{label}: {(cpu_s - start_cpu_s) / elapsed_s:.2f} cores and {max_thread_count} threads in",
        f"the leader, {(read_loopback_bytes() - start_bytes) / elapsed_s / 1e6:.2f} MB/s,",
        f"{(count_committed_epochs() - first_epoch_count) / elapsed_s:.0f} epochs saved per second",
    )
    for name, values_s in samples_s.items():
        slowest_s = sorted(values_s)[len(values_s) * 99 // 100]
        print(
            f"  {name}: median {statistics.median(values_s):.3f} s, slowest 1% {slowest_s:.3f} s,",
            f"of {len(values_s)}",
        )


def measure_queue(submit: list[str | Path], options: argparse.Namespace) -> None:
    measure_leader("idle", options.duration_s, {})
    submit = [*submit, "--processes=1", "--machines=1"]
    with ThreadPoolExecutor(8) as pool:
        run_count = options.nodes + options.queued_runs
        run_ids = list(pool.map(lambda _: run_command(PROGRAM, *submit), range(run_count)))
    time.sleep(10)
    commands: dict[str, list[str | Path]] = {
        "status RUN": ["status", run_ids[0]],
        "status": ["status"],
        "submit": submit,
    }
    measure_leader("busy, without clients", options.duration_s, {})
    measure_leader("busy", options.duration_s, commands)
    with fail_node(f"local-{options.nodes // 2}", signal.SIGKILL):
        measure_leader("after the loss of a node", options.duration_s, commands)
    with fail_node(f"local-{options.nodes // 3}", signal.SIGSTOP):
        measure_leader("after the pause of a node", options.duration_s, commands)
    with ThreadPoolExecutor(8) as pool:
        pool.map(lambda run_id: run_command(PROGRAM, "cancel", run_id), run_ids[:100])
        measure_leader("while 100 runs are cancelled", options.duration_s, {})


def measure_recovery(label: str, run_id: str, restart_count: int, leader_pid: int) -> None:
    start_s, max_thread_count = time.monotonic(), 0

    def poll_status() -> Any:
        nonlocal max_thread_count
        time.sleep(0.1)
        max_thread_count = max(max_thread_count, read_cpu_s_and_thread_count(leader_pid)[1])
        return query_json("status", run_id)

    while (status := poll_status())["restarts"] == restart_count:
        pass
    restart_s = time.monotonic() - start_s
    while poll_status()["committed_ns"] == status["committed_ns"]:
        pass
    print(
        f"{label}: restart after {restart_s:.1f} s, commit after",
        f"{time.monotonic() - start_s:.1f} s, {max_thread_count} threads in the leader",
    )


def measure_wide_run(submit: list[str | Path], options: argparse.Namespace) -> None:
    machine_count = options.nodes - 2
    layout = [f"--machines={machine_count}", f"--processes={machine_count}"]
    start_s = time.monotonic()
    run_id = run_command(PROGRAM, *submit, *layout)
    while query_json("status", run_id)["committed_ns"] == 0:
        time.sleep(0.1)
    print(f"first commit on {machine_count} machines after {time.monotonic() - start_s:.1f} s")
    leader_pid = find_leader_pid()
    for index, signal_number in enumerate([signal.SIGKILL, signal.SIGSTOP]):
        while (status := query_json("status", run_id))["state"] != "running":
            time.sleep(0.1)
        with fail_node(status["workers"][machine_count // 2 + index]["node"], signal_number):
            measure_recovery(signal_number.name, run_id, status["restarts"], leader_pid)
    print("restarts:", query_json("status", run_id)["restarts"])


def main() -> None:
    measurements = {"queue": measure_queue, "wide": measure_wide_run}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--nodes", type=int, default=250)
    parser.add_argument("--queued-runs", type=int, default=1000)
    parser.add_argument("--duration-s", type=float, default=20, help="of each measurement")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory, "paced.toml")
        scenario.write_text(SCENARIO)
        with start_cluster(Path(directory, "cluster"), "--slots=1", node_count=options.nodes):
            submit: list[str | Path] = ["submit", scenario, "--checkpoint-interval-s=0"]
            measurements[options.measurement](submit, options)


if __name__ == "__main__":
    main()
