#!/usr/bin/env python3
"""Times `orbitwarp check`, and compares its estimates with a real run.

    bench/check_estimates.py scenarios/reference.toml --processes 8 --set duration_s=60

Memory is the peak of the summed proportional set sizes of the run's processes, and disk the peak
size of its directory. With --machines, the run is submitted to a cluster on this machine, and the
peak memory of each node is printed instead.
"""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

DEFAULT_PROGRAM = Path(__file__).resolve().parents[1] / "build/release/bin/orbitwarp"
SAMPLE_INTERVAL_S = 0.1


def measure_tree_memory_bytes(pid: int) -> int:
    total_bytes = 0
    # A process or thread may exit at any moment.
    with contextlib.suppress(OSError):
        sizes_kib = re.findall(r"\nPss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())
        total_bytes = 1024 * sum(map(int, sizes_kib))
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child_pid in children.read_text().split():
                total_bytes += measure_tree_memory_bytes(int(child_pid))
    return total_bytes


def measure_directory_bytes(directory: Path) -> int:
    total_bytes = 0
    for path in directory.rglob("*"):
        # A checkpoint may be removed at any moment.
        with contextlib.suppress(OSError):
            total_bytes += path.stat().st_size if path.is_file() else 0
    return total_bytes


def measure_node_memories(program: Path, machine_count: int, arguments: list[str]) -> list[int]:
    with tempfile.TemporaryDirectory() as name:
        data = ["--data", name]
        cluster = ["--cluster", f"{name}/cluster.toml"]
        subprocess.check_output([program, "cluster", "up", f"--local={machine_count}", *data])
        try:
            status = subprocess.check_output([program, "cluster", "status", "--json", *cluster])
            peak_bytes = {node["pid"]: 0 for node in json.loads(status)["nodes"]}
            command = [str(program), "submit", "--wait", f"--machines={machine_count}", *cluster]
            with subprocess.Popen(command + arguments, stdout=subprocess.DEVNULL) as process:
                while process.poll() is None:
                    for pid in peak_bytes:
                        peak_bytes[pid] = max(peak_bytes[pid], measure_tree_memory_bytes(pid))
                    time.sleep(SAMPLE_INTERVAL_S)
            if process.returncode != 0:
                raise subprocess.CalledProcessError(process.returncode, command)
            return sorted(peak_bytes.values())
        finally:
            subprocess.check_output([program, "cluster", "down", *data])


def measure_run(program: Path, arguments: list[str]) -> dict[str, int]:
    with tempfile.TemporaryDirectory(dir=".") as name:
        directory = Path(name)
        peak_bytes = peak_disk_bytes = 0
        command = [str(program), "run", *arguments, "--output", name]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                peak_bytes = max(peak_bytes, measure_tree_memory_bytes(process.pid))
                peak_disk_bytes = max(peak_disk_bytes, measure_directory_bytes(directory))
                time.sleep(SAMPLE_INTERVAL_S)
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)
        summary = json.loads((directory / "stats/summary.json").read_bytes())
        peak_disk_bytes = max(peak_disk_bytes, measure_directory_bytes(directory))
    return {
        "packets": summary["packets_created"],
        "packet_events": summary["packet_events"],
        "disk_bytes": peak_disk_bytes,
        "memory_bytes": peak_bytes,
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--machines", type=int)
    options, arguments = parser.parse_known_args()
    if options.machines:
        sizes = measure_node_memories(options.program, options.machines, arguments)
        print("memory by node, MB:", *(round(size_bytes / 1e6) for size_bytes in sizes))
        return

    start_s = time.monotonic()
    estimate = json.loads(subprocess.check_output([options.program, "check", "--json", *arguments]))
    print(f"check: {time.monotonic() - start_s:.2f} s")
    for key, actual in measure_run(options.program, arguments).items():
        error = estimate[key] / max(actual, 1) - 1
        print(f"{key}: estimated {estimate[key]:,}, measured {actual:,} ({error:+.0%})")


if __name__ == "__main__":
    main()
