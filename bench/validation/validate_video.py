#!/usr/bin/python3
"""Compares the client of `video` with the simulator Sabre, on the rate traces of its examples.

It needs a checkout of https://github.com/UMass-LIDS/sabre, and prints a Markdown table.
"""

import json
import re
import sys
import tempfile
from pathlib import Path
from statistics import mean
from typing import NamedTuple

from validation_runs import ORBITWARP, create_parser, run_command

LADDER_MBPS = [0.3, 0.75, 1.5, 3, 5]
SEGMENT_S = 4
SEGMENT_COUNT = 150
BUFFER_S = 24
STARTUP_TIMEOUT_S = 10
TOLERANCE = 0.01
# The load permits only the first video.
SCENARIO = f"""
duration_s = 1
shells = [{{ planes = 1, satellites_per_plane = 1, altitude_km = 1000, inclination_deg = 0 }}]
terminals.count = 2
[[traffic]]
name = "viewer"
application = "video"
pattern = "terminal_pairs"
flows = 1
think_s = 0
load = [{{ start_s = 0, fraction = 1 }}, {{ start_s = 1, fraction = 0 }}]
[traffic.video]
ladder_mbps = "{' '.join(map(str, LADDER_MBPS))}"
segment_s = {SEGMENT_S}
buffer_s = {BUFFER_S}
size_sigma = 0
length_s = {SEGMENT_S * SEGMENT_COUNT}
length_spread = 0
"""


class Session(NamedTuple):
    bitrate_mbps: float
    stall_s: float
    stall_count: float


def play_with_orbitwarp(scenario: Path, trace: Path) -> Session:
    sums = json.loads(run_command(ORBITWARP.with_name("trace_player"), scenario, trace))
    stall_s = sums["stall_percent"][0] / 100
    return Session(
        sums["bitrate_mbps"][0] / sums["bitrate_mbps"][1], stall_s, sums.get("stalls", [0])[0]
    )


def play_with_sabre(sabre: Path, movie: Path, rule: str, trace: Path) -> Session:
    options = ["-m", movie, "-n", trace, "-a", rule, "-b", BUFFER_S, "--no-abandon", "-v"]
    text = run_command(sys.executable, sabre / "src/sabre.py", *options)
    totals = {name: float(value) for name, value in re.findall(r"total (.*): (.*)", text)}
    # For each download: its milliseconds, and those that the buffer holds just before its end.
    downloads = re.findall(r" t=(\d+)=.* bl=\d+->(\d+)->", text)
    # Sabre's own count of stalls includes rounding errors of no length, and no long start-up.
    startup_stall_s = max(int(downloads[0][0]) / 1000 - STARTUP_TIMEOUT_S, 0)
    return Session(
        totals["played bitrate"] / SEGMENT_COUNT / 1000,
        totals["rebuffer"] + startup_stall_s,
        sum(level_ms == "0" for _, level_ms in downloads[1:]) + (startup_stall_s > 0),
    )


def write_movie(path: Path) -> Path:
    sizes_bits = [round(1e6 * mbps * SEGMENT_S) for mbps in LADDER_MBPS]
    movie = {
        "segment_duration_ms": 1000 * SEGMENT_S,
        "bitrates_kbps": [round(1000 * mbps) for mbps in LADDER_MBPS],
        "segment_sizes_bits": [sizes_bits] * SEGMENT_COUNT,
    }
    path.write_text(json.dumps(movie))
    return path


def compare_traces(sabre: Path, rule: str, traces: list[Path], directory: Path) -> bool:
    """Prints a row, and returns whether all means are within the tolerance."""
    scenario = directory / "video.toml"
    scenario.write_text(f'{SCENARIO}rule = "{rule}"\n')
    movie = write_movie(directory / "movie.json")
    own = [play_with_orbitwarp(scenario, trace) for trace in traces]
    expected = [play_with_sabre(sabre, movie, rule, trace) for trace in traces]
    equal_count = sum(
        all(abs(value - other) < 2e-3 for value, other in zip(*pair)) for pair in zip(own, expected)
    )
    means = [(mean(values), mean(others)) for values, others in zip(zip(*own), zip(*expected))]
    cells = [f"{value:.3f}, {other:.3f}" for value, other in means]
    print(f"| {traces[0].parent.name} | {rule} | {equal_count} of {len(traces)} | ", end="")
    print(f"{' | '.join(cells)} |", flush=True)
    return all(abs(value - other) <= TOLERANCE * other for value, other in means)


def main() -> int:
    parser = create_parser(__doc__, has_plot=False)
    parser.add_argument("sabre", type=Path, help="the checkout")
    sabre = parser.parse_args().sabre
    print("| traces | rule | equal | Mbit/s | stalled s | stalls |\n" + "|---" * 6 + "|")
    with tempfile.TemporaryDirectory() as directory:
        results = [
            compare_traces(sabre, rule, sorted(traces)[:100], Path(directory))
            for name in ("3Glogs", "4Glogs", "sd_fs")
            if (traces := list((sabre / "example/mmsys18" / name).glob("*.json")))
            for rule in ("bola", "throughput")
        ]
    return int(not results or not all(results))


if __name__ == "__main__":
    sys.exit(main())
