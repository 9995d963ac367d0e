#!/usr/bin/python3
"""Plots the speed-up over one machine from measured wall times.

Example:
  bench/plot_speedup.py speedup.png --series 'reference, time ranges' 1=60.1 8=13.0 32=8.7
"""

import argparse
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output", type=Path)
    parser.add_argument(
        "--series",
        action="append",
        nargs="+",
        required=True,
        help="a label, followed by MACHINES=SECONDS for one machine and for any others",
    )
    arguments = parser.parse_args()

    figure = Figure(figsize=(6.4, 3.6), layout="constrained")
    axes = figure.subplots()
    machine_counts: set[int] = set()
    for label, *points in arguments.series:
        times_s = {int(point.split("=")[0]): float(point.split("=")[1]) for point in points}
        speedups = [times_s[1] / time_s for time_s in times_s.values()]
        axes.plot(list(times_s), speedups, marker="o", label=label)
        machine_counts.update(times_s)
    axes.set_xscale("log", base=2)
    axes.set_xticks(sorted(machine_counts), sorted(machine_counts))
    axes.set(xlabel="machines", ylabel="speed-up over one machine", ylim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
