#!/usr/bin/env python3
"""Times the planner with each built-in scheme, by default with a million terminals.

Example, after `scripts/build release bench_planner`:
  bench/scheme_planning.py build/release/bin --threads 8 --match handover

The first epoch includes the steady start. A later epoch is the median of the others. Equal hashes
show that two builds, or two thread counts, give the same plans and states.
"""

import argparse
import re
import subprocess
from pathlib import Path

DEFAULT_SCENARIO = Path(__file__).resolve().parents[1] / "scenarios/subscribers.toml"
SCHEME_KEYS = {
    "handover": "handover.scheme",
    "routing": "routing.scheme",
    "topology": "lasers.topology",
}
# Options that take another path through the planner.
OPTION_VARIANTS = [
    "beams=none",
    "handover.max_terminals_per_satellite=400",
    "terminals.antennas=2",
    "terminals.gso_avoidance_deg=10",
    "terminals.rate_by_elevation=[{elevation_deg=25,fraction=0.5},{elevation_deg=50,fraction=1}]",
]


def list_variants(program: Path) -> list[str]:
    listing = subprocess.check_output([program, "schemes"], text=True)
    schemes = re.findall(r"^(\w+) (\w+) \(", listing, re.MULTILINE)
    # `replay` needs the stored actions of a policy.
    settings = [f"{SCHEME_KEYS[kind]}={name}" for kind, name in schemes if name != "replay"]
    return settings + OPTION_VARIANTS


def measure_variant(variant: str, arguments: argparse.Namespace) -> str:
    """Returns a row of the table."""
    command = [arguments.binary_directory / "bench_planner", arguments.scenario]
    command += [str(arguments.threads), "duration_s=75", *arguments.set, variant]
    output = subprocess.check_output(command, text=True)
    rows = [
        map(float, re.findall(r"[\d.]+", line))
        for line in output.splitlines()
        if line.startswith(("links:", "routes:"))
    ]
    times_s = [f"{sum(times_ms) / 1000:.2f}" for times_ms in zip(*rows)]
    return f"| `{variant}` | {' | '.join(times_s)} | {output.split()[-1]} |"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("--scenario", type=Path, default=DEFAULT_SCENARIO)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--match", default="", help="a regular expression for the settings")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    print("| setting | first epoch: CPU s | wall s | later epoch: CPU s | wall s | hash |")
    print("|---" * 6 + "|")
    for variant in list_variants(arguments.binary_directory / "orbitwarp"):
        if re.search(arguments.match, variant):
            print(measure_variant(variant, arguments), flush=True)


if __name__ == "__main__":
    main()
