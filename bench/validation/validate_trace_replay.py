#!/usr/bin/python3
"""Compares TCP goodput with the running kernel's, over a terminal that replays a measured trace.

It prints a Markdown table. It needs root, and the kernel's flows run in real time.
"""

import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from validate_linux_tcp import (
    DURATION_S,
    TOLERANCE,
    check_relay,
    measure_linux,
    measure_orbitwarp,
)
from validation_runs import VALIDATION_DIRECTORY

# One epoch, because the relay loses a queue at a handover, where OrbitWarp keeps that of a trace.
SCENARIO = """
duration_s = {duration_s}
epoch_s = {duration_s}
shells = [{{ altitude_km = 550, inclination_deg = 53, planes = 72, satellites_per_plane = 22 }}]
lasers.rate_mbps = 10000
gateways = {{ file = {gateway_file}, uplink_mbps = 1000, downlink_mbps = 1000 }}
terminals = {{ file = {terminal_file}, queue_bytes = 750000, loss_probability = {loss} }}
output = {{ packet_sample = 0, hop_sample = 0 }}

[[traces]]
terminal = "Enschede"
rate_file = {rate_file}
delay_file = {delay_file}
path_delay_ms = 2
offset_s = {offset_s}

[[traffic]]
name = "upload"
protocol = "tcp"
congestion_control = "{algorithm}"
pattern = "pairs"
pairs = [["Enschede", "Aerzen"]]
"""


def compare_case(arguments: argparse.Namespace, algorithm: str, loss: float, offset_s: int) -> bool:
    files = {
        "gateway_file": VALIDATION_DIRECTORY / "access-link-gateway.csv",
        "terminal_file": VALIDATION_DIRECTORY / "access-link-terminal.csv",
        "rate_file": arguments.leocc / "bw_example.txt",
        "delay_file": arguments.leocc / "delay_example.txt",
    }
    paths = {key: json.dumps(str(path.resolve())) for key, path in files.items()}
    scenario = arguments.output / f"{algorithm}-{loss}-{offset_s}.toml"
    scenario.write_text(
        SCENARIO.format(
            duration_s=DURATION_S, algorithm=algorithm, loss=loss, offset_s=offset_s, **paths
        )
    )
    simulated = measure_orbitwarp(scenario)
    check_relay(scenario, simulated)
    linux = measure_linux(scenario)
    sizes_bytes = simulated[0].goodput_bytes, linux["flows"][0]["goodput_bytes"]
    difference: float = sizes_bytes[0] / sizes_bytes[1] - 1
    rates = " | ".join(f"{8e-6 * size_bytes / DURATION_S:.2f}" for size_bytes in sizes_bytes)
    stall_count = len(linux["stalls_ns"])
    print(f"| {algorithm} | {loss} | {offset_s} | {rates} | {difference:+.1%} | {stall_count} |")
    return abs(difference) <= TOLERANCE


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leocc", type=Path, required=True, help="the directory of the traces")
    parser.add_argument(
        "--output", type=Path, required=True, help="keeps the kernel's results, and reuses them"
    )
    parser.add_argument("--jobs", type=int, default=4, help="cases that run at once")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    print("| algorithm | loss | offset, s | OrbitWarp | Linux | difference | stalls |")
    print("|---" * 7 + "|")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        futures = [
            pool.submit(compare_case, arguments, algorithm, loss, offset_s)
            for algorithm in ("cubic", "bbr")
            for loss in (0, 0.002)
            for offset_s in (0, DURATION_S)
        ]
    return int(not all(future.result() for future in futures))


if __name__ == "__main__":
    sys.exit(main())
