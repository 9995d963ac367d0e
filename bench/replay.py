#!/usr/bin/env python3
"""Times a run with and without kept checkpoints, and the replay that is farthest from one.

Example:
  bench/replay.py --repeats 3 -- scenarios/reference.toml --time-ranges auto
"""

import argparse
import csv
import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path


def time_command(*command: str | Path) -> float:
    start_s = time.monotonic()
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(result.stderr)
    return time.monotonic() - start_s


def measure_size_mb(directory: Path, suffix: str) -> float:
    return sum(path.stat().st_size for path in directory.glob(f"objects/*.{suffix}")) / 1e6


def time_replay(program: str, run: Path, filters: list[str]) -> str:
    """Replays the last second of the epoch that needs the most epochs, or all of a shorter one."""
    manifest = json.loads((run / "manifest.json").read_text())
    with (run / "stats/epochs.csv").open() as file:
        epochs = list(csv.DictReader(file))
    starts = [0, *(checkpoint["epoch"] for checkpoint in manifest.get("kept_checkpoints", []))]
    ends = [*starts[1:], len(epochs) - 1]
    gap, last = max((end - start, end) for start, end in zip(starts, ends))
    to_s = int(epochs[last]["end_ns"]) / 1e9
    from_s = max(to_s - 1, int(epochs[last]["start_ns"]) / 1e9)
    output = run.with_name("replay")
    interval = [f"--from-s={from_s}", f"--to-s={to_s}"]
    elapsed_s = time_command(program, "replay", run, *interval, "--output", output, *filters)
    shutil.rmtree(output)
    return f"{len(starts) - 1} kept; replay of {gap + 1} of {len(epochs)} epochs {elapsed_s:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", default="build/release/bin/orbitwarp")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--keep-interval-s", help="default: that of the program")
    parser.add_argument("--filter", action="append", default=[], help="an option of the replay")
    parser.add_argument("--no-baseline", action="store_true", help="omit the run that keeps none")
    parser.add_argument("arguments", nargs="+", help="the scenario and options of `run`")
    options = parser.parse_args()
    keep = [f"--keep-interval-s={options.keep_interval_s}"] if options.keep_interval_s else []
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory() as directory:
            run = Path(directory) / "run"
            command = [options.program, "run", *options.arguments, "--output", run]
            if not options.no_baseline:
                elapsed_s = time_command(*command, "--keep-interval-s=0")
                print(f"keeping none {elapsed_s:.2f} s", end="; ")
                shutil.rmtree(run)
            print(f"run {time_command(*command, *keep):.2f} s", end="; ")
            for suffix in ("trace", "checkpoint", "statistics"):
                print(f"{suffix} {measure_size_mb(run, suffix):.0f} MB", end="; ")
            print(time_replay(options.program, run, options.filter), flush=True)


if __name__ == "__main__":
    main()
