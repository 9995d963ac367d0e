#!/usr/bin/env python3
"""Measures the cost of refusing input past each limit, and the growth of a run with its input.

    bench/input_limits.py refusals
    bench/input_limits.py growth

Each refusal exceeds one limit of a scenario that has the most satellites, sites, flows and outages
allowed, so a check that comes after their generation takes seconds and gigabytes.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import tempfile
import tomllib
from collections.abc import Iterable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
MIB = 1 << 20
LARGEST_SCENARIO = """duration_s = 100
shells = [{planes = 500, satellites_per_plane = 400, altitude_km = 550, inclination_deg = 53}]
gateways = {count = 60_000, placement = "uniform"}
terminals = {count = 16_000_000}
outages = [{satellite_fraction = 1}]
traffic = [
  {name = "large", pattern = "terminal_pairs", flows = 19_999_990, rate_pps = 1, rate_skew = 0.5},
  {name = "last", pattern = "terminal_pairs", flows = 10, rate_pps = 1},
]
"""
SITE_HEADER = "name,latitude_deg,longitude_deg,altitude_m,speed_kmh\n"
MATRIX_HEADER = "source,destination,rate_pps,start_s\n"
MATRIX_ROW = "gateway-0,gateway-1,1\n"
ELEMENTS_HEADER = (
    "semi_major_axis_km,eccentricity,inclination_deg,raan_deg,argument_of_perigee_deg,"
    "mean_anomaly_deg\n"
)
ELEMENTS = "shells.0.elements_file=input.csv"
TERMINALS = "terminals.file=input.csv"
MATRIX = "traffic.last.pattern=file traffic.last.file=input.csv"


def format_tables(key: str, fields: str, table_count: int) -> str:
    """An override with `table_count` tables. INDEX in `fields` stands for the table's index."""
    tables = ("{" + fields.replace("INDEX", str(index)) + "}" for index in range(table_count))
    return f"{key}=[{','.join(tables)}]"


def repeat_text(prefix: str, text: str, count: int, suffix: str = "") -> Iterable[str]:
    return itertools.chain([prefix], itertools.repeat(text, count), [suffix])


def format_sites(site_count: int, last_row: str) -> Iterable[str]:
    rows = (f"{index},1.5,2.5\n" for index in range(site_count - 1))
    return itertools.chain([SITE_HEADER], rows, [last_row])


OVERRIDE_CASES = {
    "satellites": "shells.0.planes=501",
    "gateways": "gateways.count=60001",
    "terminals": "terminals.count=16000001",
    "antennas": "gateways.antennas=1025",
    "flows": "traffic.last.flows=11",
    **{key: format_tables(key, "", 1001) for key in ("shells", "traffic", "outages", "failures")},
    "duration_s": "duration_s=1000001",
    "detection_s": format_tables("failures", "satellite_fraction=1", 1000)
    + " failures.999.detection_s=1000001",
    "traffic stop_s": "traffic.last.stop_s=2e9",
    "outage start_s": "outages.0.start_s=2e9",
    "epoch_s": "epoch_s=0.009",
    "epochs": "duration_s=10001 epoch_s=0.01",
    "link rate": "terminals.uplink_mbps=2e7",
    "queue_bytes": "terminals.queue_bytes=1000000000001",
    "queue time": "terminals.queue_bytes=1000000000 terminals.uplink_mbps=1e-6",
    "transfer_bytes": "traffic.last.transfer_bytes=1000000000000001",
    "rate_pps": "traffic.last.rate_pps=2e9",
    "rate after rate_skew": "traffic.large.rate_pps=1e6",
    "altitude_km": "shells.0.altitude_km=100001",
    "name": "traffic.last.name=" + "n" * 257,
}
# The overrides, and the content of input.csv.
CSV_CASES = {
    "satellites in a file": (ELEMENTS, repeat_text(ELEMENTS_HEADER, "7000,0,0,0,0,0\n", 200_001)),
    "altitude in a file": (ELEMENTS, [ELEMENTS_HEADER, "7000,0.5,0,0,0,0"]),
    "gateways in a file": ("gateways.file=input.csv", format_sites(9_999_999, "a,0,0")),
    "site altitude": (TERMINALS, format_sites(1, "a,0,0,60001")),
    "site speed": (TERMINALS, format_sites(1, "a,0,0,0,10001")),
    "site speed in row 10^6": (TERMINALS, format_sites(1_000_000, "a,0,0,0,10001")),
    "site speed in row 10^7": (TERMINALS, format_sites(9_999_999, "a,0,0,0,10001")),
    "site name of 159 MiB": (TERMINALS, repeat_text(SITE_HEADER, "n" * MIB, 159, ",0,0")),
    "flows in a file": (MATRIX, repeat_text(MATRIX_HEADER, MATRIX_ROW, 7_600_000)),
    "flows in 1,000 files": (
        format_tables("traffic", "name='tINDEX',pattern='file',file='input.csv'", 1000),
        repeat_text(MATRIX_HEADER, MATRIX_ROW, 7_600_000),
    ),
    "rate_pps in a file": (MATRIX, [MATRIX_HEADER, "gateway-0,gateway-1,2e9"]),
    "start_s in a file": (MATRIX, [MATRIX_HEADER, "gateway-0,gateway-1,1,2e9"]),
    "CSV lines": (MATRIX, repeat_text(MATRIX_HEADER, "\n", 10_000_000)),
    "input bytes": (TERMINALS, repeat_text("", " " * MIB, 160)),
    "plugin bytes": ("plugins=['input.csv']", repeat_text("", " " * MIB, 160)),
}
# Text that is appended to the scenario.
SCENARIO_CASES = {
    "scenario bytes": "#" * MIB,
    "scenario periods": "a" + ".a" * 20_000 + " = 1",
    "scenario nesting": "a = " + "[" * 500_000,
    "last id of a 1 MB list": "failures = [{nodes = [" + "0," * 500_000 + "20_000_000]}]",
}


def measure_command(
    command: list[str], overrides: str, expected_status: int
) -> tuple[float, float, str]:
    """Returns the CPU seconds, the peak megabytes of the largest process, and the output."""
    command = command + [f"--set={override}" for override in overrides.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        assert process.stdout is not None
        output = process.stdout.read().decode()
        _, status, usage = os.wait4(process.pid, 0)
    if os.waitstatus_to_exitcode(status) != expected_status:
        raise SystemExit(f"expected exit status {expected_status} with {overrides:.200}: {output}")
    return usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024 / 1e6, output


def measure_refusal(
    program: str, label: str, overrides: str = "", csv_text: Iterable[str] = (), suffix: str = ""
) -> None:
    Path("limits.toml").write_text(LARGEST_SCENARIO + suffix)
    with open("input.csv", "w") as file:
        file.writelines(csv_text)
    cpu_s, memory_mb, message = measure_command([program, "check", "limits.toml"], overrides, 2)
    print(f"{label:24}{cpu_s:6.2f} s {memory_mb:5.0f} MB  {message.splitlines()[0]:.140}")


def measure_refusals(program: str) -> None:
    for label, overrides in OVERRIDE_CASES.items():
        measure_refusal(program, label, overrides)
    for label, (overrides, csv_text) in CSV_CASES.items():
        measure_refusal(program, label, overrides, csv_text)
    for label, suffix in SCENARIO_CASES.items():
        measure_refusal(program, label, suffix=suffix)


def measure_growth(program: str) -> None:
    """Runs the first 30 s of the reference in one process."""
    scenario_file = REPOSITORY / "scenarios/reference.toml"
    scenario = tomllib.loads(scenario_file.read_text())

    def scale_traffic(key: str, factor: float) -> str:
        tables = scenario["traffic"]
        return "".join(f" traffic.{table['name']}.{key}={table[key] * factor}" for table in tables)

    cases = {
        "reference": "",
        "10x terminals": f"terminals.count={10 * scenario['terminals']['count']}",
        "10x flows, equal load": scale_traffic("flows", 10) + scale_traffic("rate_pps", 0.1),
        "10x flows, 10x load": scale_traffic("flows", 10),
    }
    for label, overrides in cases.items():
        with tempfile.TemporaryDirectory(dir=".") as output:
            command = [program, "run", str(scenario_file), "--processes=1", "--output", output]
            cpu_s, memory_mb, _ = measure_command(command, f"duration_s=30 {overrides}", 0)
            events = json.loads(Path(output, "stats/summary.json").read_text())["packet_events"]
        print(f"{label:24}{cpu_s:6.1f} s {memory_mb:5.0f} MB {events / 1e6:6.0f} M packet events")


def main() -> None:
    benchmarks = {"refusals": measure_refusals, "growth": measure_growth}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("benchmark", choices=benchmarks)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/orbitwarp")
    arguments = parser.parse_args()
    program = str(arguments.program.resolve())
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        benchmarks[arguments.benchmark](program)


if __name__ == "__main__":
    main()
