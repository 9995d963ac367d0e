#!/usr/bin/python3
"""Compares the median delay and the goodput of `codel` and `fq_codel` with those of Linux.

It needs QEMU and the target bottleneck_flows, or for ns-3 the programs of bench/ns3. It prints a
Markdown table.
"""

import csv
import json
import os
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

from linux_bottleneck import run_guest
from validation_runs import ORBITWARP, REPOSITORY, create_parser, run_command, run_scenario

TOLERANCE = 0.10
# The rate in Mbit/s and the one-way delay in milliseconds.
PATHS = [(20, 10), (50, 20)]
# The offered load of the Poisson flows.
UDP_LOAD = 1.032
# The median delay of those flows differs by up to 20% between seeds.
UDP_SEED_COUNT = 5
WARMUP_S = 20
DURATION_S = 80
NS3_NAMES = {
    "codel": "CoDelQueueDisc",
    "fq_codel": "FqCoDelQueueDisc",
    "newreno": "TcpLinuxReno",
    "cubic": "TcpCubic",
}


class Case(NamedTuple):
    rate_mbps: int
    delay_ms: int
    queue: str
    # A congestion control, or "udp".
    sender: str
    flow_count: int
    uses_ecn: bool
    seed: int = 1

    def compute_rate_pps(self) -> float:
        return UDP_LOAD * self.rate_mbps * 1e6 / (8 * 1500 * self.flow_count)

    def list_runs(self) -> list["Case"]:
        seed_count = UDP_SEED_COUNT if self.sender == "udp" else 1
        return [self._replace(seed=1 + index) for index in range(seed_count)]


CASES = [
    Case(rate_mbps, delay_ms, queue, *traffic)
    for rate_mbps, delay_ms in PATHS
    for queue in ("codel", "fq_codel")
    for traffic in [
        ("udp", 4, False),
        ("newreno", 1, False),
        ("newreno", 4, False),
        ("newreno", 4, True),
        ("cubic", 1, False),
        ("cubic", 4, False),
        ("cubic", 4, True),
    ]
]


def format_scenario(case: Case) -> str:
    """A terrestrial link carries all packets."""
    traffic = f"rate_pps = {case.compute_rate_pps()}"
    if case.sender in NS3_NAMES:
        traffic = f'protocol = "tcp"\ncongestion_control = "{case.sender}"'
    return f"""
seed = {case.seed}
duration_s = {DURATION_S}
epoch_s = {WARMUP_S}
shells = [{{ planes = 1, satellites_per_plane = 1, altitude_km = 100, inclination_deg = 0 }}]
gateways.count = 2
output = {{ warmup_s = {WARMUP_S}, hop_sample = 0 }}
[[terrestrial_links]]
pairs = [["gateway-0", "gateway-1"]]
rate_mbps = {case.rate_mbps}
delay_ms = {case.delay_ms}
queue_bytes = 1500000
queue = "{case.queue}"
[[traffic]]
name = "load"
pattern = "pairs"
pairs = {json.dumps(case.flow_count * [["gateway-0", "gateway-1"]])}
packet_bytes = 1500
{traffic}
{"ecn = true" if case.uses_ecn else ""}
"""


def simulate_case(case: Case) -> tuple[float, list[dict[str, str]]]:
    """Returns the goodput in bit/s, and the rows of the packets."""
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory) / "bottleneck.toml"
        scenario.write_text(format_scenario(case))
        with run_scenario(scenario, {}) as output:
            total = json.loads((output / "stats/summary.json").read_text())["total"]
            rows = csv.DictReader(run_command(ORBITWARP, "export", output, "packets").splitlines())
    return total["goodput_bps"], list(rows)


def measure_orbitwarp(case: Case) -> list[float]:
    goodput_bps, rows = simulate_case(case)
    delays_ns = [
        int(row["ended_ns"]) - int(row["created_ns"])
        for row in rows
        if row["outcome"] == "delivered"
        and int(row["packet"]) % 2 == 0
        and int(row["ended_ns"]) >= WARMUP_S * 10**9
    ]
    return [median(delays_ns) / 1e6, goodput_bps / 1e6]


def measure_ns3(case: Case) -> list[float]:
    sender = NS3_NAMES.get(case.sender, case.compute_rate_pps())
    arguments = [NS3_NAMES[case.queue], sender, case.flow_count, int(case.uses_ecn)]
    arguments += [case.rate_mbps, case.delay_ms, WARMUP_S, DURATION_S]
    program = REPOSITORY / "build/ns3/ns3_bottleneck"
    text = run_command("env", f"NS_GLOBAL_VALUE=RngRun={case.seed}", program, *arguments)
    return [float(value) for value in text.split()]


def measure_linux(package_directory: Path, case: Case) -> list[float]:
    """Linux counts 14 bytes of Ethernet header, and passes a packet on at the start of its time."""
    send_times_ns = defaultdict(list)
    for row in simulate_case(case)[1] if case.sender == "udp" else []:
        send_times_ns[f"send_times_{row['flow']}"].append(int(row["created_ns"]))
    files = {name: " ".join(map(str, sorted(times))) for name, times in send_times_ns.items()}
    variables = {
        "queue": case.queue,
        "ecn": int(case.uses_ecn),
        "marking": "ecn" if case.uses_ecn else "noecn",
        "rate_bps": round(case.rate_mbps * 1e6 * 1514 / 1500),
        "forward_delay_us": 1000 * case.delay_ms + 8 * 1500 // case.rate_mbps,
        "reverse_delay_us": 1000 * case.delay_ms,
        "sender": case.sender.removeprefix("new"),
        "flow_count": case.flow_count,
        "warmup_s": WARMUP_S,
        "duration_s": DURATION_S,
    }
    return run_guest(package_directory, variables, files)


def average_runs(runs: Iterable[list[float]]) -> list[float]:
    return [mean(values) for values in zip(*runs)]


def compare_cases(name: str, measure_reference: Callable[[Case], list[float]]) -> bool:
    """Prints the table, and returns whether all differences are within the tolerance."""
    print(f"| link | queue | traffic | median delay, ms | {name} | goodput, Mbit/s | {name} |")
    print("|---" * 7 + "|")
    differences = []
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        reference_runs = [executor.map(measure_reference, case.list_runs()) for case in CASES]
        for case, expected_runs in zip(CASES, reference_runs):
            values = average_runs(map(measure_orbitwarp, case.list_runs()))
            cells = [f"{case.rate_mbps} Mbit/s, {case.delay_ms} ms", case.queue]
            cells.append(f"{case.flow_count} x {case.sender}" + ", ECN" * case.uses_ecn)
            for value, expected in zip(values, average_runs(expected_runs)):
                differences.append(value / expected - 1)
                cells += [f"{value:.2f} ({differences[-1]:+.1%})", f"{expected:.2f}"]
            print("|", " | ".join(cells), "|", flush=True)
    return all(abs(difference) <= TOLERANCE for difference in differences)


def main() -> int:
    parser = create_parser(__doc__, has_plot=False)
    references = parser.add_mutually_exclusive_group(required=True)
    references.add_argument(
        "--linux", type=Path, help="the unpacked Debian packages of a kernel and of busybox-static"
    )
    references.add_argument("--ns3", action="store_true", help="compare with ns-3 instead")
    arguments = parser.parse_args()
    if arguments.ns3:
        return int(not compare_cases("ns-3", measure_ns3))
    return int(not compare_cases("Linux", partial(measure_linux, arguments.linux)))


if __name__ == "__main__":
    sys.exit(main())
