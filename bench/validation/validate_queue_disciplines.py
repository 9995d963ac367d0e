#!/usr/bin/python3
"""Compares the median delay and the goodput of `codel` and `fq_codel` with those of ns-3.

It needs the programs of bench/ns3, and prints a Markdown table.
"""

import csv
import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import NamedTuple

from validation_runs import ORBITWARP, REPOSITORY, create_parser, run_command, run_scenario

TOLERANCE = 0.10
# The rate in Mbit/s and the one-way delay in milliseconds.
PATHS = [(20, 10), (50, 20)]
# The offered load of the Poisson flows.
UDP_LOAD = 1.032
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

    def compute_rate_pps(self) -> float:
        return UDP_LOAD * self.rate_mbps * 1e6 / (8 * 1500 * self.flow_count)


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


def measure_orbitwarp(case: Case) -> list[float]:
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory) / "bottleneck.toml"
        scenario.write_text(format_scenario(case))
        with run_scenario(scenario, {}) as output:
            total = json.loads((output / "stats/summary.json").read_text())["total"]
            rows = csv.DictReader(run_command(ORBITWARP, "export", output, "packets").splitlines())
    delays_ns = [
        int(row["ended_ns"]) - int(row["created_ns"])
        for row in rows
        if row["outcome"] == "delivered"
        and int(row["packet"]) % 2 == 0
        and int(row["ended_ns"]) >= WARMUP_S * 10**9
    ]
    return [median(delays_ns) / 1e6, total["goodput_bps"] / 1e6]


def measure_ns3(case: Case) -> list[float]:
    sender = NS3_NAMES.get(case.sender, case.compute_rate_pps())
    arguments = [NS3_NAMES[case.queue], sender, case.flow_count, int(case.uses_ecn)]
    arguments += [case.rate_mbps, case.delay_ms, WARMUP_S, DURATION_S]
    text = run_command(REPOSITORY / "build/ns3/ns3_bottleneck", *arguments)
    return [float(value) for value in text.split()]


def main() -> int:
    create_parser(__doc__, has_plot=False).parse_args()
    print("| link | queue | traffic | median delay, ms | ns-3 | goodput, Mbit/s | ns-3 |")
    print("|---" * 7 + "|")
    differences = []
    with ThreadPoolExecutor(3) as executor:
        for case, expected_values in zip(CASES, executor.map(measure_ns3, CASES)):
            cells = [f"{case.rate_mbps} Mbit/s, {case.delay_ms} ms", case.queue]
            cells.append(f"{case.flow_count} x {case.sender}" + ", ECN" * case.uses_ecn)
            for value, expected in zip(measure_orbitwarp(case), expected_values):
                differences.append(value / expected - 1)
                cells += [f"{value:.2f} ({differences[-1]:+.1%})", f"{expected:.2f}"]
            print("|", " | ".join(cells), "|")
    return int(any(abs(difference) > TOLERANCE for difference in differences))


if __name__ == "__main__":
    sys.exit(main())
