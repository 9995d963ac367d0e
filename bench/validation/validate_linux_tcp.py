#!/usr/bin/python3
"""Compares TCP goodput with the running kernel's, under each routing and handover scheme.

It prints a Markdown table. It needs root, and the kernel's flows run in real time.
"""

import csv
import io
import itertools
import json
import os
import shutil
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean
from string import Template
from typing import Any, NamedTuple

from validation_runs import (
    ORBITWARP,
    VALIDATION_DIRECTORY,
    create_parser,
    run_command,
    run_scenario,
)

RELAY = ORBITWARP.with_name("tcp_relay")
# A nice value ranks only the processes of one session (sched(7), "The autogroup feature"). So each
# relay gets a session of its own, with the same nice value.
HIGH_PRIORITY = [
    *("setsid", "--wait", "nice", "-n", "-15"),
    *("sh", "-c", 'nice > /proc/self/autogroup; exec "$0" "$@"'),
]
TOLERANCE = 0.10
DURATION_S = 60
SEGMENT_BYTES = 1160
MIN_RTO_NS = 200_000_000

SHELLS: dict[str, dict[str, float]] = {
    "starlink": dict(
        altitude_km=550, inclination_deg=53, planes=72, satellites_per_plane=22, phasing=17
    ),
    "kuiper": dict(
        altitude_km=630, inclination_deg=51.9, planes=34, satellites_per_plane=34, phasing=17
    ),
    "walker": dict(
        altitude_km=780, inclination_deg=60, planes=30, satellites_per_plane=30, phasing=7
    ),
}
PAIRS = {
    "starlink": "London-NewYork Tokyo-Singapore SaoPaulo-Lagos Madrid-Delhi",
    "kuiper": "Sydney-LosAngeles Chicago-Bogota Lima-Lisbon Rome-Dubai Cairo-Johannesburg "
    "Seoul-Mumbai",
    "walker": "Toronto-MexicoCity Stockholm-Istanbul Nairobi-Karachi Jakarta-Perth "
    "Santiago-Miami Osaka-Vancouver",
}
# Lasers are the bottleneck when routing varies, and the downlink when handover does.
CAPACITIES = {
    "routing": dict(laser_mbps=20, uplink_mbps=50, downlink_mbps=50, queue_bytes=150_000),
    "handover": dict(laser_mbps=100, uplink_mbps=100, downlink_mbps=50, queue_bytes=150_000),
}
# Several flows get half the capacity, so that the relay keeps up with real time.
CAPACITY_DIVISORS = {"alone": 1, "competing": 2, "two_way": 2, "lossy": 1}
# On each ground link, of ACKs too.
LOSS_PROBABILITIES = {"lossy": 0.002}
EPOCHS_S = {"routing": 15, "handover": 7.5}
ROUTING_SCHEMES = "shortest_delay min_hop multipath per_packet queue_aware load_aware"
HANDOVER_SCHEMES = "highest_elevation nearest longest_visibility hysteresis least_loaded random"
SCHEME_KINDS = dict.fromkeys(ROUTING_SCHEMES.split(), "routing") | dict.fromkeys(
    HANDOVER_SCHEMES.split(), "handover"
)
ALGORITHMS = ["cubic", "bbr"]
LOADS = ["alone", "competing", "two_way"]


class Case(NamedTuple):
    scheme: str
    algorithm: str
    load: str

    def get_own_flow_count(self) -> int:
        return 2 if self.load in ("competing", "two_way") else 1


class FlowResult(NamedTuple):
    goodput_bytes: int
    timeout_count: int


def compute_mean_mbps(pairs: list[list[FlowResult]], flow_count: int | None = None) -> float:
    """Covers the first `flow_count` flows of each pair's scenario, or all."""
    goodputs_bytes = [flow.goodput_bytes for flows in pairs for flow in flows[:flow_count]]
    return 8e-6 * mean(goodputs_bytes) / DURATION_S


class Comparison(NamedTuple):
    case: Case
    # By pair, and then by flow.
    orbitwarp: list[list[FlowResult]]
    linux: list[list[FlowResult]]
    stalls_ns: list[int]
    load_average: float

    def compute_difference(self) -> float:
        return compute_mean_mbps(self.orbitwarp) / compute_mean_mbps(self.linux) - 1

    def is_within_tolerance(self) -> bool:
        return abs(self.compute_difference()) <= TOLERANCE

    def format_row(self) -> str:
        sides = (self.orbitwarp, self.linux)
        emphasis = "" if self.is_within_tolerance() else "**"
        cells = [
            *self.case,
            *(f"{compute_mean_mbps(pairs):.2f}" for pairs in sides),
            f"{emphasis}{self.compute_difference():+.1%}{emphasis}",
            *(f"{compute_mean_mbps(pairs, self.case.get_own_flow_count()):.2f}" for pairs in sides),
            *(str(sum(flow.timeout_count for flows in pairs for flow in flows)) for pairs in sides),
            str(len(self.stalls_ns)),
            f"{max(self.stalls_ns, default=0) / 1e6:.0f}",
            f"{self.load_average:.0f}",
        ]
        return f"| {' | '.join(cells)} |"


def write_scenarios(
    arguments: Namespace, case: Case, uses_ecn: bool = False, seed: int = 1
) -> list[Path]:
    """Writes one scenario for each pair. Its first flows are the pair's own."""
    constellation = arguments.constellation
    directory = arguments.output / "-".join([constellation, *case])
    directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(VALIDATION_DIRECTORY / "linux-tcp-sites.csv", directory)
    template = Template((VALIDATION_DIRECTORY / "linux-tcp.toml.in").read_text())
    kind = SCHEME_KINDS[case.scheme]
    scheme = f'scheme = "{case.scheme}"'
    if case.scheme == "per_packet":
        scheme = 'scheme = "multipath"\nmultipath.per_packet = true'
    shell = "\n".join(f"{key} = {value}" for key, value in SHELLS[constellation].items())
    variables = dict(
        duration_s=DURATION_S, epoch_s=EPOCHS_S[kind], kind=kind, scheme=scheme, shell=shell
    )
    variables["seed"] = seed
    variables["ecn"] = json.dumps(uses_ecn)
    variables["loss_probability"] = LOSS_PROBABILITIES.get(case.load, 0)
    for key, capacity in CAPACITIES[kind].items():
        variables[key] = capacity // CAPACITY_DIVISORS[case.load]
    pairs = [pair.split("-") for pair in PAIRS[constellation].split()]
    paths = []
    for (source, destination), (other_source, _) in zip(pairs, pairs[1:] + pairs[:1]):
        flows = [[source, destination]] * case.get_own_flow_count()
        if len(flows) > 1:
            flows.append([other_source, destination])
        if case.load == "two_way":
            flows.append([destination, source])
        paths.append(directory / f"{source}-{destination}-seed{seed}.toml")
        paths[-1].write_text(
            template.substitute(variables, algorithm=case.algorithm, pairs=json.dumps(flows))
        )
    return paths


def count_timeouts(samples: list[dict[str, str]]) -> int:
    """A timeout leaves a sample with a window of one segment, at least one RTO after the last."""
    return sum(
        int(sample["cwnd_bytes"]) == SEGMENT_BYTES
        and int(sample["time_ns"]) - int(previous["time_ns"])
        >= int(sample["smoothed_rtt_ns"]) + MIN_RTO_NS
        for previous, sample in itertools.pairwise(samples)
    )


def measure_orbitwarp(scenario: Path) -> list[FlowResult]:
    with run_scenario(scenario, {}) as directory:
        flows = list(csv.DictReader(io.StringIO((directory / "stats/flows.csv").read_text())))
        samples = list(
            csv.DictReader(io.StringIO(run_command(ORBITWARP, "export", directory, "tcp")))
        )
    return [
        FlowResult(
            int(flow["goodput_bytes"]),
            count_timeouts([sample for sample in samples if sample["flow"] == flow["flow"]]),
        )
        for flow in flows
    ]


def measure_linux(scenario: Path, *relay_arguments: object) -> Any:
    """Returns the relay's output, which is kept beside the scenario and reused."""
    result_file = scenario.with_suffix(".json")
    if not result_file.exists():
        command = [*HIGH_PRIORITY, RELAY, "kernel", scenario, *relay_arguments]
        result = json.loads(run_command(*command))
        result_file.write_text(json.dumps(result | {"load_average": os.getloadavg()[0]}))
    return json.loads(result_file.read_text())


def check_relay(scenario: Path, expected: list[FlowResult]) -> None:
    """With OrbitWarp's TCP as its endpoints, the relay must deliver exactly the same bytes."""
    flows = json.loads(run_command(RELAY, "model", scenario))["flows"]
    if [flow["goodput_bytes"] for flow in flows] != [flow.goodput_bytes for flow in expected]:
        raise RuntimeError(f"{scenario}: the relay gives {flows}, but OrbitWarp {expected}")


def compare_case(arguments: Namespace, case: Case) -> Comparison:
    scenarios = write_scenarios(arguments, case)
    orbitwarp = [measure_orbitwarp(scenario) for scenario in scenarios]
    check_relay(scenarios[0], orbitwarp[0])
    with ThreadPoolExecutor(len(scenarios)) as pool:
        linux = list(pool.map(measure_linux, scenarios))
    return Comparison(
        case,
        orbitwarp,
        [
            [
                FlowResult(flow["goodput_bytes"], flow["sender_counters"]["TCPTimeouts"])
                for flow in result["flows"]
            ]
            for result in linux
        ],
        [stall_ns for result in linux for stall_ns in result["stalls_ns"]],
        mean(result["load_average"] for result in linux),
    )


def save_plot(comparisons: list[Comparison], path: Path) -> None:
    # Only --plot needs Matplotlib.
    from matplotlib.figure import Figure  # type: ignore[import]

    figure = Figure(figsize=(5, 4), layout="constrained")
    axes = figure.subplots()
    limit_mbps = 1.05 * max(compute_mean_mbps(row.linux) for row in comparisons)
    lower, upper = ([0, limit_mbps * (1 + sign * TOLERANCE)] for sign in (-1, 1))
    axes.fill_between([0, limit_mbps], lower, upper, color="0.85", label=f"±{TOLERANCE:.0%}")
    for group in sorted({row.case[1:] for row in comparisons}):
        rows = [row for row in comparisons if row.case[1:] == group]
        axes.plot(
            [compute_mean_mbps(row.linux) for row in rows],
            [compute_mean_mbps(row.orbitwarp) for row in rows],
            ".",
            label=", ".join(group),
        )
    axes.set(xlabel="Linux goodput (Mbit/s)", ylabel="OrbitWarp goodput (Mbit/s)")
    axes.legend()
    figure.savefig(path)


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--output", type=Path, required=True, help="keeps the kernel's results, and reuses them"
    )
    parser.add_argument("--constellation", choices=SHELLS, default="walker")
    parser.add_argument("--schemes", nargs="+", choices=SCHEME_KINDS, default=list(SCHEME_KINDS))
    parser.add_argument(
        "--algorithms", nargs="+", choices=[*ALGORITHMS, "newreno"], default=ALGORITHMS
    )
    parser.add_argument("--loads", nargs="+", choices=CAPACITY_DIVISORS, default=LOADS)
    parser.add_argument("--jobs", type=int, default=4, help="cases that run at once")
    arguments = parser.parse_args()

    grid = itertools.product(arguments.schemes, arguments.algorithms, arguments.loads)
    print(
        "| scheme | algorithm | load | OrbitWarp | Linux | difference | own flows | in Linux "
        "| timeouts | in Linux | stalls | longest, ms | load average |\n" + "|---" * 13 + "|"
    )
    comparisons = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        compare = partial(compare_case, arguments)
        for comparison in pool.map(compare, itertools.starmap(Case, grid)):
            print(comparison.format_row(), flush=True)
            comparisons.append(comparison)
    if arguments.plot:
        save_plot(comparisons, arguments.plot)
    return int(not all(row.is_within_tolerance() for row in comparisons))


if __name__ == "__main__":
    sys.exit(main())
