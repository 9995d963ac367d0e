#!/usr/bin/python3
"""Compares the response times of persistent connections with the running kernel's.

The application of `orbitwarp plugin new application`, and `web` and `video`, run over both TCPs
with the same sizes and pauses. It prints a Markdown table. It needs root, and runs in real time.
"""

import json
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean
from typing import Any, NamedTuple

from validate_linux_tcp import PAIRS, RELAY, SHELLS, TOLERANCE, measure_linux
from validation_runs import (
    ORBITWARP,
    VALIDATION_DIRECTORY,
    create_parser,
    run_command,
    run_scenario,
)

SCENARIO = """
duration_s = 40
epoch_s = 7.5
plugins = ["requests/build/librequests.so"]
shells = [{{ {shell} }}]
output = {{ packet_sample = 0, hop_sample = 0 }}
[terminals]
file = "linux-tcp-sites.csv"
setup_ms = 50
uplink_mbps = 100
downlink_mbps = {downlink_mbps}
loss_probability = {loss_probability}
[[traffic]]
name = "flows"
pattern = "pairs"
pairs = {pairs}
congestion_control = "{algorithm}"
{keys}
"""


class Case(NamedTuple):
    name: str
    algorithm: str
    keys: str
    metric: str
    # For the response times: whether only the first counts, or all later ones.
    is_first: bool | None = None
    downlink_mbps: float = 50
    loss_probability: float = 0


def list_cases(algorithm: str) -> list[Case]:
    def make_requests(name: str, size_bytes: int, pause_s: float, **options: Any) -> Case:
        keys = f'application = "requests"\nrequests.response_bytes = {size_bytes}\n'
        keys += f"think_s = {pause_s}\n{options.pop('keys', '')}"
        return Case(f"{size_bytes // 1000} kB, {name}", algorithm, keys, "response", **options)

    cases = []
    for size_bytes in (5_000, 30_000, 200_000, 1_500_000):
        for name, pause_s in (("pauses of 50 ms", 0.05), ("pauses of 0.6 s", 0.6)):
            cases.append(make_requests(name, size_bytes, pause_s, is_first=False))
        for name, is_first in (("new connection", True), ("pauses of 4 s", False)):
            cases.append(make_requests(name, size_bytes, 4, is_first=is_first))
    no_restart = "slow_start_after_idle = false"
    web = 'application = "web"\nthink_s = 1\nweb.size_factor = 4'
    return [
        *cases,
        make_requests("pauses of 4 s, no restart", 200_000, 4, is_first=False, keys=no_restart),
        make_requests("pauses of 0.6 s, 0.5% loss", 30_000, 0.6, loss_probability=0.005),
        Case("web page load", algorithm, web, "page_load"),
        Case("video Mbit/s", algorithm, 'application = "video"', "bitrate_mbps", downlink_mbps=4),
    ]


def write_scenario(directory: Path, constellation: str, case: Case) -> Path:
    """Cases that differ only in what they measure share a scenario."""
    text = SCENARIO.format(
        shell=", ".join(f"{key} = {value}" for key, value in SHELLS[constellation].items()),
        pairs=json.dumps([pair.split("-") for pair in PAIRS[constellation].split()]),
        **case._asdict(),
    )
    for path in directory.glob("*.toml"):
        if path.read_text() == text:
            return path
    path = directory / f"{case.algorithm}-{len(list(directory.glob('*.toml')))}.toml"
    path.write_text(text)
    return path


def compute_mean(flows: list[Any], counts: list[int], case: Case) -> float:
    """The mean over the flows. `counts` limits the records of each to those of both sides."""
    means = []
    for flow, count in zip(flows, counts):
        records = flow["records"][case.metric][:count]
        if case.is_first is not None:
            records = records[:1] if case.is_first else records[1:]
        means.append(sum(amount for amount, _ in records) / sum(weight for _, weight in records))
    return float(mean(means))


def measure_orbitwarp(scenario: Path) -> Any:
    """Returns the relay's flows with OrbitWarp's TCP, after checking them against a run."""
    flows = json.loads(run_command(RELAY, "model", scenario))["flows"]
    with run_scenario(scenario, {}) as directory:
        summary = json.loads((directory / "stats/summary.json").read_text())
    if sum(flow["goodput_bytes"] for flow in flows) != summary["total"]["goodput_bytes"]:
        raise RuntimeError(f"{scenario}: the relay and OrbitWarp deliver different bytes")
    return flows


def build_plugin(directory: Path) -> None:
    if directory.exists():
        return
    os.environ["PATH"] = f"{ORBITWARP.parent}:{os.environ['PATH']}"
    run_command(ORBITWARP, "plugin", "new", "application", "requests", "--output", directory)
    run_command("cmake", "-S", directory, "-B", directory / "build")
    run_command("cmake", "--build", directory / "build")


def main() -> int:
    parser = create_parser(__doc__, has_plot=False)
    parser.add_argument(
        "--output", type=Path, required=True, help="keeps the kernel's results, and reuses them"
    )
    parser.add_argument("--constellation", choices=SHELLS, default="kuiper")
    parser.add_argument("--algorithms", nargs="+", default=["cubic", "bbr"])
    parser.add_argument("--jobs", type=int, default=8, help="scenarios that run at once")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    shutil.copy(VALIDATION_DIRECTORY / "linux-tcp-sites.csv", arguments.output)
    build_plugin(arguments.output / "requests")

    cases = [case for algorithm in arguments.algorithms for case in list_cases(algorithm)]
    scenarios = [write_scenario(arguments.output, arguments.constellation, case) for case in cases]
    distinct_scenarios = list(dict.fromkeys(scenarios))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        linux = dict(zip(distinct_scenarios, pool.map(measure_linux, distinct_scenarios)))
        model = dict(zip(distinct_scenarios, pool.map(measure_orbitwarp, distinct_scenarios)))
    print("| case | algorithm | OrbitWarp | Linux | difference | stalls |\n" + "|---" * 6 + "|")
    differences = []
    for case, scenario in zip(cases, scenarios):
        sides = (model[scenario], linux[scenario]["flows"])
        counts = [min(len(flow["records"][case.metric]) for flow in pair) for pair in zip(*sides)]
        own_mean, linux_mean = (compute_mean(flows, counts, case) for flows in sides)
        differences.append(own_mean / linux_mean - 1)
        print(
            f"| {case.name} | {case.algorithm} | {own_mean:.4g} | {linux_mean:.4g} "
            f"| {differences[-1]:+.1%} | {len(linux[scenario]['stalls_ns'])} |"
        )
    return int(any(abs(difference) > TOLERANCE for difference in differences))


if __name__ == "__main__":
    sys.exit(main())
