#!/usr/bin/python3
"""Compares the pages of `web`, and their load times, with ns-3's 3GPP HTTP model.

It needs the programs of bench/ns3, and prints a Markdown table.
"""

import json
import sys
import tempfile
from pathlib import Path
from statistics import mean, quantiles

from validation_runs import REPOSITORY, create_parser, run_command, run_scenario

TOLERANCE = 0.10
RATE_MBPS = 20
DURATION_S = 1_000_000
# A terrestrial link carries all packets. As in ns-3, there is one request at a time, and an idle
# connection keeps its window.
SCENARIO = f"""
duration_s = {DURATION_S}
epoch_s = 50000
shells = [{{ planes = 1, satellites_per_plane = 1, altitude_km = 100, inclination_deg = 0 }}]
gateways.count = 2
output = {{ packet_sample = 0, hop_sample = 0, series_flows = 0 }}
[[terrestrial_links]]
pairs = [["gateway-0", "gateway-1"]]
rate_mbps = {RATE_MBPS}
queue_bytes = 10000000
[[traffic]]
name = "reader"
application = "web"
pattern = "pairs"
pairs = [["gateway-0", "gateway-1"]]
packet_bytes = 1500
slow_start_after_idle = false
web.max_requests = 1
"""
QUANTITIES = ["pages", "kB per page", "mean ms", "p50 ms", "p95 ms", "p99 ms"]


def measure_ns3(delay_ms: float) -> list[float]:
    text = run_command(REPOSITORY / "build/ns3/ns3_web", delay_ms, RATE_MBPS, DURATION_S)
    times_ms, sizes_bytes = zip(*(map(float, line.split()) for line in text.splitlines()))
    percentiles_ms = [quantiles(times_ms, n=100)[percent - 1] for percent in (50, 95, 99)]
    return [len(times_ms), mean(sizes_bytes) / 1000, mean(times_ms), *percentiles_ms]


def measure_orbitwarp(scenario: Path, delay_ms: float) -> list[float]:
    with run_scenario(scenario, {"terrestrial_links.0.delay_ms": delay_ms}) as directory:
        traffic = json.loads((directory / "stats/summary.json").read_text())["traffic"][0]
    values = {metric["name"]: metric["value"] for metric in traffic["application"]["metrics"]}
    times_ms = [values[f"page_load_{name}_ms"] for name in ("mean", "p50", "p95", "p99")]
    return [values["pages"], traffic["goodput_bytes"] / values["pages"] / 1000, *times_ms]


def main() -> int:
    create_parser(__doc__, has_plot=False).parse_args()
    print("| one-way delay | quantity | OrbitWarp | ns-3 | difference |\n" + "|---" * 5 + "|")
    differences = []
    with tempfile.TemporaryDirectory() as directory:
        scenario = Path(directory) / "web.toml"
        scenario.write_text(SCENARIO)
        for delay_ms in (10, 50):
            values = zip(QUANTITIES, measure_orbitwarp(scenario, delay_ms), measure_ns3(delay_ms))
            for name, own, other in values:
                differences.append(own / other - 1)
                print(f"| {delay_ms} | {name} | {own:.5g} | {other:.5g} | {differences[-1]:+.1%} |")
    return int(any(abs(difference) > TOLERANCE for difference in differences))


if __name__ == "__main__":
    sys.exit(main())
