#!/usr/bin/python3
"""Compares `bbr3` with the published measurements of Linux's BBRv3 by Gomez et al.

"Evaluating TCP BBRv3 performance in wired broadband networks", Computer Communications, 2024. The
argument is a checkout of github.com/gomezgaona/bbr3. It prints a Markdown table.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean
from typing import NamedTuple

from validation_runs import VALIDATION_DIRECTORY, create_parser, run_scenario

RTT_S = 0.02
# The authors' definition of one bandwidth-delay product (BDP).
BDP_BYTES = 1e9 * RTT_S * 1.024**2 / 8
# Of an Ethernet frame of 1,514 bytes, Linux has 1,448 for the payload, and OrbitWarp 1,474.
PAYLOAD_RATIO = 1448 / 1474
TOLERANCE = 0.25


class Case(NamedTuple):
    loss_percent: float = 0
    buffer_bdp: float = 1
    has_cubic_flow: bool = False

    def get_file_pattern(self) -> str:
        if self.has_cubic_flow:
            return f"experiments/inter-protocol/2_flows/h2_bbr_{self.buffer_bdp}BDP_out_*.json"
        return f"experiments/retrans_loss/json_files/h1_bbr_{RTT_S}_{self.loss_percent}out.json"


CASES = [
    *(Case(loss_percent=percent) for percent in (0.001, 0.01, 0.1, 0.5, 1, 2, 3, 5, 10, 20)),
    *(Case(buffer_bdp=size, has_cubic_flow=True) for size in (0.1, 0.5, 1, 2, 5, 10)),
]


def read_published_mbps(checkout: Path, case: Case) -> float:
    """The mean of the iperf3 runs that finished. The file of a failed one has trailing text."""
    paths = checkout.glob(case.get_file_pattern())
    ends = [json.JSONDecoder().raw_decode(path.read_text())[0]["end"] for path in paths]
    return mean(1e-6 * float(end["sum_received"]["bits_per_second"]) for end in ends if end)


def measure_mbps(case: Case, seed: int) -> float:
    settings = {
        "seed": seed,
        "terrestrial_links.bottleneck.loss_probability": case.loss_percent / 100,
        "terrestrial_links.bottleneck.queue_bytes": round(case.buffer_bdp * BDP_BYTES),
        "traffic.cubic.start_s": 0 if case.has_cubic_flow else 1000,
    }
    with run_scenario(VALIDATION_DIRECTORY / "bbr3-bottleneck.toml", settings) as directory:
        summary = json.loads((directory / "stats/summary.json").read_text())
    return 1e-6 * PAYLOAD_RATIO * float(summary["traffic"][0]["goodput_bps"])


def main() -> int:
    parser = create_parser(__doc__, has_plot=False)
    parser.add_argument("checkout", type=Path)
    checkout = parser.parse_args().checkout
    print("| loss, % | buffer, BDP | with CUBIC | OrbitWarp, Mbit/s | Linux | ratio |")
    print("|---" * 6 + "|")
    ratios = []
    with ThreadPoolExecutor() as pool:
        for case in CASES:
            own_mbps = mean(pool.map(partial(measure_mbps, case), (1, 2, 3)))
            published_mbps = read_published_mbps(checkout, case)
            ratios.append(own_mbps / published_mbps)
            cells = [*case, f"{own_mbps:.1f}", f"{published_mbps:.1f}", f"{ratios[-1]:.2f}"]
            print(f"| {' | '.join(map(str, cells))} |", flush=True)
    return int(any(abs(ratio - 1) > TOLERANCE for ratio in ratios))


if __name__ == "__main__":
    sys.exit(main())
