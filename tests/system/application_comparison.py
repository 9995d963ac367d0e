"""Compares the engine with the reference simulator on random applications and uneven demand.

Beyond the packets, it compares the metrics of each flow, the delivery gaps and the intervals.
"""

import csv
import io
import json
import math
import random
import sys
from collections import defaultdict

import reference_comparison
from program import run_orbitwarp

DISTRIBUTIONS = [None, "constant", "exponential", "lognormal", "pareto"]


def draw_application(generator, duration_s):
    """The sessions are short enough to end within the run, and have few packets."""
    name = generator.choice(["video", "web", "call"])
    segment_s = min(max(duration_s / 12, 0.1), 60)
    options = {
        "video": {
            "rule": generator.choice(["bola", "throughput"]),
            "ladder_mbps": " ".join(f"{0.07 * factor / segment_s:f}" for factor in (1, 2, 5)),
            "segment_s": segment_s,
            "buffer_s": generator.choice([2, 4]) * segment_s,
            "length_s": generator.choice([2, 20]) * segment_s,
        },
        "web": {
            "size_factor": generator.choice([0.01, 0.5]),
            "max_requests": generator.choice([1, 6]),
            "parse_s": generator.choice([0, 0.01]),
            "timeout_s": duration_s / 4,
        },
        "call": {
            "frame_ms": generator.choice([10, 33.3, 100]),
            "frame_bytes": generator.choice([12, 900]),
            "deadline_ms": generator.choice([30, 1000]),
            "length_s": min(max(duration_s / 3, 0.1), 3),
        },
    }
    return {
        "protocol": None,
        "transfer_bytes": None,
        "application": name,
        name: options[name],
        "think_s": duration_s / generator.choice([5, 20]),
        "slow_start_after_idle": generator.choice([None, False]),
    }


def add_applications(settings):
    generator = random.Random(f"applications {settings['seed']}")
    duration_s = settings["duration_s"]
    for index, table in enumerate(settings["traffic"]):
        is_small = table.get("flows", 0) <= 10
        if is_small and (index == 0 or generator.random() < 0.4):
            table |= dict.fromkeys(["arrivals", "rate_pps", "on_s", "off_s", "timing_noise"])
            table |= draw_application(generator, duration_s) | {"packet_bytes": 1000}
        if table["protocol"] in (None, "tcp"):
            table["transfer_distribution"] = generator.choice(DISTRIBUTIONS)
            table["think_distribution"] = generator.choice(DISTRIBUTIONS)
            table["rate_skew"] = generator.choice([None, 0.7])
        if table.get("arrivals") != "on_off" and generator.random() < 0.4:
            table["load"] = [
                {"start_s": duration_s * step / 6, "fraction": generator.choice([0, 0.1, 0.5, 1])}
                for step in range(6)
            ]
        table["delivery_gaps"] = generator.random() < 0.6


def read_rows(path):
    return list(csv.DictReader(io.StringIO(path.read_text()))) if path.exists() else []


def compare_flow_metrics(directory, rows):
    expected = {
        (flow, key): float(value)
        for flow, key, value in csv.reader((directory / "flow_metrics").read_text().splitlines())
    }
    for row in rows:
        for key, text in list(row.items())[3:]:
            value = expected.pop((row["flow"], key), None)
            message = f"flow {row['flow']} has {key} = {text}, expected {value}"
            assert math.isclose(float(text or 0), value or 0, abs_tol=1e-6), message
            assert text or value is None, message
    assert not expected


def compare_delivery_gaps(summary, settings, packet_rows, rows):
    arrivals = defaultdict(list)
    for flow, packet, *_, ended_ns, outcome, _, _ in csv.reader(packet_rows):
        if outcome == "delivered" and int(ended_ns) >= summary["warmup_ns"]:
            arrivals[flow, int(packet) % 2].append(int(ended_ns))
    tables = {table["name"]: table for table in settings["traffic"]}
    for row in rows:
        table = tables[row["traffic"]]
        start_ns = max(round(table.get("start_s", 0) * 1e9), summary["warmup_ns"])
        stop_ns = min(round(table.get("stop_s", 1e9) * 1e9), summary["simulated_ns"])
        is_two_way = table["protocol"] == "ping" or table.get("application") == "call"
        gaps_ns = []
        for direction in range(1 + is_two_way):
            times_ns = [start_ns, *sorted(arrivals[row["flow"], direction]), stop_ns]
            gaps_ns += [later - earlier for earlier, later in zip(times_ns, times_ns[1:])]
        expected = str(max(gaps_ns)) if table["delivery_gaps"] and start_ns < stop_ns else ""
        assert row["longest_gap_ns"] == expected, f"{row}, expected {expected}"


def read_metrics(output, *options):
    comparison = json.loads(run_orbitwarp("compare", output, "--json", *options).stdout)
    return {(row["traffic"], row["metric"]): row["mean"] for row in comparison["results"]}


def compare_whole_interval(output):
    """An interval that covers the run has the run's metrics, and percentiles within a bucket."""
    whole = read_metrics(output)
    for (traffic, metric), value in read_metrics(output, "--to-s=1e6").items():
        tolerance = 0.02 if any(f"_p{percent}_" in metric for percent in (50, 95, 99)) else 1e-12
        expected = whole.get((traffic, metric))
        assert expected is not None and math.isclose(
            value, expected, rel_tol=tolerance
        ), f"{metric} of {traffic} is {value}, expected {expected}"


def compare_random_applications(directory, seed, is_dense=False, cluster=None, **features):
    """Returns the rows of flow_metrics.csv."""
    edited = []

    def edit_settings(settings):
        add_applications(settings)
        edited.append(settings)

    tables = reference_comparison.compare_random_scenario(
        directory, seed, is_dense, cluster, edit_settings=edit_settings, **features
    )
    output = directory / "run"
    rows = read_rows(output / "stats/flow_metrics.csv")
    compare_flow_metrics(directory, rows)
    summary = json.loads((output / "stats/summary.json").read_text())
    compare_delivery_gaps(summary, edited[0], tables["packets"], rows)
    compare_whole_interval(output)
    return rows


if __name__ == "__main__":
    sys.exit(reference_comparison.main(compare_random_applications, __doc__))
