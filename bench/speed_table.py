#!/usr/bin/env python3
"""Prints the speed of each kind of run for two builds, which alternate on this machine.

Example:
  bench/speed_table.py old/build/release/bin/orbitwarp build/release/bin/orbitwarp \\
      --quick --rows reference,queue-aware

A figure is the median of the repetitions, followed by their range. Each repetition uses the next
seed. Times cover the whole command, and times per event are CPU times on one core. The exit status
is 1 if the builds give different digests for a scenario without TCP.
"""

import argparse
import contextlib
import ctypes
import dataclasses
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from read_table import measure_read_table

PR_SET_CHILD_SUBREAPER = 36
SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "scenarios"
FAILURE_TABLE = "[[failures]]\nsatellite_fraction = 0.02\nstart_s = 10\ndetection_s = 1\n"
MANY_CHECKPOINTS = "--set epoch_s=0.1 --checkpoint-interval-s 0"
MANY_EPOCHS = "--set epoch_s=0.01 --set terminals.setup_ms=0"


@dataclasses.dataclass(frozen=True)
class Row:
    scenario: str
    duration_s: float
    quick_duration_s: float
    unit: str = "ns per event"
    options: str = ""
    appended_toml: str = ""
    uses_all_cores: bool = False


ROWS = {
    "reference-all-cores": Row("reference", 1200, 240, "wall s", uses_all_cores=True),
    "reference": Row("reference", 120, 30),
    "feedback-all-cores": Row("feedback", 1200, 120, "core-ns per event", uses_all_cores=True),
    "video-all-cores": Row("video", 8, 2, "core-ns per event", uses_all_cores=True),
    "heavy-all-cores": Row("heavy", 10, 2, "wall s", uses_all_cores=True),
    "terabit-all-cores": Row("terabit", 1, 0.2, "wall s", uses_all_cores=True),
    "mega-all-cores": Row("mega", 90, 15, "wall s", uses_all_cores=True),
    "storm-all-cores": Row("storm", 1200, 240, "wall s", uses_all_cores=True),
    "hotspot-all-cores": Row("hotspot", 300, 60, "wall s", uses_all_cores=True),
    "polar-all-cores": Row("polar", 300, 60, "wall s", uses_all_cores=True),
    "subscribers-all-cores": Row("subscribers", 17, 1, "wall s", uses_all_cores=True),
    "backbone-all-cores": Row("backbone", 17, 1, "wall s", uses_all_cores=True),
    "tcp-100k": Row("tcp-100k", 8, 0.7),
    "queue-aware": Row("reference", 120, 30, options="--set routing.scheme=queue_aware"),
    "update-delays": Row(
        "reference",
        120,
        30,
        options="--set routing.boundary_delay_ms=1000 --set routing.boundary_jitter_ms=1000 "
        "--set handover.location_update_ms=1000 --set handover.forward=true",
    ),
    "failures-and-loss": Row(
        "reference",
        120,
        30,
        options="--set lasers.loss_probability=0.001",
        appended_toml=FAILURE_TABLE,
    ),
    "short-epochs": Row("reference", 10, 2, options="--set epoch_s=0.1"),
    "terabit": Row("terabit", 0.2, 0.04),
    "read-table": Row("reference", 30, 8, "read_table CPU s"),
    "500-checkpoints": Row("small", 50, 10, "CPU s", MANY_CHECKPOINTS),
    "5000-checkpoints": Row("small", 500, 100, "CPU s", MANY_CHECKPOINTS),
    "10000-epochs": Row("small", 100, 5, "peak MB", MANY_EPOCHS),
    "100000-epochs": Row("small", 1000, 50, "peak MB", MANY_EPOCHS),
}


def measure_command(command: list[str], uses_all_cores: bool) -> dict[str, float]:
    """The memory is that of the largest process."""
    if not uses_all_cores:
        command = ["taskset", "-c", str(max(os.sched_getaffinity(0))), *command]
    start_s = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        assert process.stdout is not None
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    wall_s = time.monotonic() - start_s
    if status != 0:
        sys.exit(f"{' '.join(command)} failed:\n{output.decode()}")
    usages = [usage]
    with contextlib.suppress(ChildProcessError):
        while True:
            usages.append(os.wait3(0)[2])
    return {
        "wall s": wall_s,
        "CPU s": sum(usage.ru_utime + usage.ru_stime for usage in usages),
        "peak MB": max(usage.ru_maxrss for usage in usages) * 1024 / 1e6,
    }


def measure_row(program: Path, row: Row, duration_s: float, seed: int) -> tuple[float, str | None]:
    """Returns the figure, and the digest unless the scenario has TCP."""
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory, "scenario.toml")
        scenario.write_text(
            (SCENARIO_DIRECTORY / f"{row.scenario}.toml").read_text() + row.appended_toml
        )
        run_directory = Path(directory, "run")
        command = [str(program), "run", str(scenario), "--output", str(run_directory)]
        command += [f"--set=duration_s={duration_s}", f"--set=seed={seed}", *row.options.split()]
        figures = measure_command(command, row.uses_all_cores)
        summary = json.loads((run_directory / "stats/summary.json").read_text())
        figures["ns per event"] = 1e9 * figures["CPU s"] / summary["packet_events"]
        core_s = figures["wall s"] * len(os.sched_getaffinity(0))
        figures["core-ns per event"] = 1e9 * core_s / summary["packet_events"]
        if row.unit == "read_table CPU s":
            figures[row.unit] = measure_read_table(program, run_directory, "packets")["cpu_s"]
    has_tcp = any(table["protocol"] == "tcp" for table in summary["traffic"])
    return figures[row.unit], None if has_tcp else summary["digest"]


def format_figures(figures: list[float]) -> str:
    median = f"{statistics.median(figures):.1f}"
    return median if len(figures) == 1 else f"{median} ({min(figures):.1f} to {max(figures):.1f})"


def print_row(name: str, arguments: argparse.Namespace) -> bool:
    """Returns True if the digests are equal."""
    row = ROWS[name]
    duration_s = row.quick_duration_s if arguments.quick else row.duration_s
    old_figures, new_figures = [], []
    has_equal_digests = True
    for seed in range(1, 1 + (arguments.repeats or (1 if arguments.quick else 3))):
        old_figure, old_digest = measure_row(arguments.old_program.resolve(), row, duration_s, seed)
        new_figure, new_digest = measure_row(arguments.new_program.resolve(), row, duration_s, seed)
        old_figures.append(old_figure)
        new_figures.append(new_figure)
        has_equal_digests &= old_digest == new_digest
    ratio = statistics.median(old_figures) / statistics.median(new_figures)
    digests = "TCP" if new_digest is None else "equal" if has_equal_digests else "DIFFERENT"
    print(
        f"| {name} | {duration_s} | {row.unit} | {format_figures(old_figures)} "
        f"| {format_figures(new_figures)} | {ratio:.2f} | {digests} |",
        flush=True,
    )
    return has_equal_digests


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name in ("old_program", "new_program"):
        parser.add_argument(name, type=Path, help="CHECKOUT/build/PRESET/bin/orbitwarp")
    parser.add_argument("--rows", default=",".join(ROWS), help="default: %(default)s")
    parser.add_argument("--quick", action="store_true", help="short runs: under 4 minutes in all")
    parser.add_argument("--repeats", type=int, help="default: 3, or 1 with --quick")
    arguments = parser.parse_args()
    names = arguments.rows.split(",")
    if unknown_names := [name for name in names if name not in ROWS]:
        parser.error(f"unknown rows {unknown_names}, expected some of {list(ROWS)}")

    # Otherwise the usage of a worker that outlives its parent would not be counted.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    print("| row | simulated s | unit | old | new | old / new | digests |")
    print("|---|---|---|---|---|---|---|", flush=True)
    results = [print_row(name, arguments) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
