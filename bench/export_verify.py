#!/usr/bin/env python3
"""Times `orbitwarp export`, `verify` and `explain` on an existing run.

    bench/export_verify.py RUN_DIRECTORY

The hop rate of `verify` is meaningful for a run with `output.hop_sample = 1`.
"""

import argparse
import os
import subprocess
import time
from pathlib import Path

DEFAULT_PROGRAM = Path(__file__).resolve().parents[1] / "build/release/bin/orbitwarp"
EXPORTS = [
    "packets",
    "packets --flow=0",
    "hops",
    "links",
    "transmitters",
    "handovers",
    "positions",
    "series",
]


def measure_command(label: str, command: list[str], row_count: int | None = None) -> int:
    """Prints the cost of `command`, and returns `row_count` or the CSV rows that it wrote."""
    start_s = time.monotonic()
    line_count = 0
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        while chunk := os.read(process.stdout.fileno(), 1 << 16):
            line_count += chunk.count(b"\n")
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"{label} failed")
    rows = line_count - 1 if row_count is None else row_count
    cpu_s = usage.ru_utime + usage.ru_stime
    print(
        f"{label:18} {rows:11} rows {time.monotonic() - start_s:7.2f} s wall {cpu_s:7.2f} s CPU "
        f"{rows / cpu_s / 1e6:6.1f} M rows per CPU second {usage.ru_maxrss / 1024:5.0f} MiB"
    )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory")
    parser.add_argument("--program", default=str(DEFAULT_PROGRAM))
    arguments = parser.parse_args()
    export_command = [arguments.program, "export", arguments.run_directory]
    row_counts = {name: measure_command(name, export_command + name.split()) for name in EXPORTS}
    verify_command = [arguments.program, "verify", arguments.run_directory]
    measure_command("verify (hops)", verify_command, row_counts["hops"])
    explain_command = [arguments.program, "explain", arguments.run_directory]
    measure_command("explain (packets)", explain_command, row_counts["packets"])


if __name__ == "__main__":
    main()
