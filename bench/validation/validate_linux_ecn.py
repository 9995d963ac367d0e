#!/usr/bin/python3
"""Compares TCP's response to ECN with the running kernel's.

Both run over the relay of validate_linux_tcp.py, whose queues mark the packets that wait longer
than a threshold. It prints a Markdown table. It needs root, and takes 3 minutes for each case.
"""

import itertools
import json
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from validate_linux_tcp import (
    DURATION_S,
    RELAY,
    SHELLS,
    TOLERANCE,
    Case,
    measure_linux,
    write_scenarios,
)
from validation_runs import create_parser, run_command

MARK_THRESHOLD_MS = 10
# The goodput of one run differs by up to 5% from that of the next, on both sides.
SEEDS = [1, 2, 3]
ALGORITHMS = ["newreno", "cubic", "bbr"]
LOADS = ["alone", "competing", "two_way"]


def summarize_runs(runs: list[Any]) -> tuple[float, float, float]:
    """Returns the goodput per flow in Mbit/s, the mean wait in ms and the marks per 100 packets."""
    goodputs = [flow["goodput_bytes"] for run in runs for flow in run["flows"]]
    packets, wait_ns, marks = (
        sum(run["queues"][key] for run in runs) for key in ("packets", "wait_ns", "marks")
    )
    goodput_mbps = 8e-6 * sum(goodputs) / len(goodputs) / DURATION_S
    return goodput_mbps, 1e-6 * wait_ns / packets, 100 * marks / packets


def compare_case(arguments: Namespace, case: Case) -> bool:
    """Prints a row, and returns whether the goodput is within the tolerance."""
    model_runs = []
    linux_runs: list[Any] = []
    for seed in SEEDS:
        scenarios = write_scenarios(arguments, case, uses_ecn=True, seed=seed)
        for path in scenarios:
            model_runs.append(json.loads(run_command(RELAY, "model", path, MARK_THRESHOLD_MS)))
        with ThreadPoolExecutor(len(scenarios)) as pool:
            linux_runs += pool.map(measure_linux, scenarios, itertools.repeat(MARK_THRESHOLD_MS))
    model, linux = summarize_runs(model_runs), summarize_runs(linux_runs)
    cells = [f"{kernel:.2f} | {own / kernel - 1:+.1%}" for own, kernel in zip(model, linux)]
    print(f"| {case.algorithm} | {case.load} | {' | '.join(cells)} |", flush=True)
    return abs(model[0] / linux[0] - 1) <= TOLERANCE


def main() -> int:
    parser = create_parser(__doc__, has_plot=False)
    parser.add_argument(
        "--output", type=Path, required=True, help="keeps the kernel's results, and reuses them"
    )
    parser.add_argument("--constellation", choices=SHELLS, default="walker")
    parser.add_argument("--jobs", type=int, default=3, help="cases that run at once")
    arguments = parser.parse_args()
    print(
        "| algorithm | load | goodput in Linux, Mbit/s | difference | wait, ms | difference "
        "| marks per 100 packets | difference |\n" + "|---" * 8 + "|"
    )
    cases = itertools.starmap(Case, itertools.product(["shortest_delay"], ALGORITHMS, LOADS))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        return int(not all(list(pool.map(partial(compare_case, arguments), cases))))


if __name__ == "__main__":
    sys.exit(main())
