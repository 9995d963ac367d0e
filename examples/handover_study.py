"""A worked study: what does keeping a satellite for longer cost, and who pays?

    python3 examples/handover_study.py scenarios/small.toml handover-study
"""

import argparse
from pathlib import Path

import pandas  # type: ignore[import]

import orbitwarp

BASELINE = "highest_elevation"
CANDIDATE = "longest_visibility"


def print_differences(sweep: orbitwarp.Sweep) -> None:
    results = orbitwarp.compare(sweep, baseline=f"handover.scheme={BASELINE}")
    selected = results[
        (results["handover.scheme"] == CANDIDATE)
        & results["metric"].isin(["delay_p50_ms", "delay_p99_ms", "loss_percent", "handovers"])
    ]
    columns = ["traffic", "metric", "difference", "difference_low", "difference_high", "verdict"]
    print(f"{CANDIDATE} minus {BASELINE}:")
    print(selected[columns].to_string(index=False, float_format="{:.3f}".format))


def read_flow_delays_ms(runs: pandas.DataFrame, scheme: str) -> pandas.Series:
    """Returns the mean delay by seed and flow. A flow has the same sites under every scheme."""
    selected = runs[runs["handover.scheme"] == scheme]
    return pandas.concat(
        {
            seed: run.read_statistics("flows").set_index("flow")["mean_delay_ns"] / 1e6
            for seed, run in zip(selected["seed"], selected["run"])
        }
    ).astype(float)


def print_changes_by_flow(sweep: orbitwarp.Sweep) -> None:
    runs = sweep.list_runs()
    baseline_ms = read_flow_delays_ms(runs, BASELINE)
    change_ms = read_flow_delays_ms(runs, CANDIDATE) - baseline_ms
    quartiles = pandas.qcut(baseline_ms, 4, precision=1).rename("baseline delay (ms)")
    print("\nChange of a flow's mean delay (ms):")
    print(change_ms.groupby(quartiles).describe(percentiles=[0.1, 0.5, 0.9]).round(1))


def main() -> None:
    parser = argparse.ArgumentParser(description="Compares two handover schemes.")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()

    sweep = orbitwarp.sweep(
        arguments.scenario,
        arguments.output_directory,
        vary={"handover.scheme": [BASELINE, CANDIDATE]},
        seeds=5,
    )
    print_differences(sweep)
    print_changes_by_flow(sweep)


if __name__ == "__main__":
    main()
