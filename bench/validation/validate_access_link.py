#!/usr/bin/python3
"""Fits the access link to the first half of public Starlink traces, and tests it on the second.

It prints a Markdown table. docs/validation.md names the files.
"""

import argparse
import csv
import io
import json
import math
import sys
import tomllib
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import probe_series
from probe_series import MIN_SPIKE_MS, PROBE_INTERVAL_MS, Array, PingSeries, ProbeSeries
from validation_runs import ORBITWARP, VALIDATION_DIRECTORY, run_command, run_scenario

SCENARIO = VALIDATION_DIRECTORY / "access-link.toml"
FITTED_QUANTILES = [0.02, 0.1, 0.25, 0.5, 0.75, 0.9, 0.98]
REPORTED_QUANTILES = [0.1, 0.25, 0.5, 0.75, 0.9]
FIT_ROUND_COUNT = 8
BEAM_MBPS = 417
TOLERANCE = 0.2
SHARE_TOLERANCE_POINTS = 10
DIRECTIONS = ("uplink", "downlink")

Table = dict[str, Any]


class Row(NamedTuple):
    name: str
    fitted: float
    measured: float
    simulated: float
    # True for a percentage whose tolerance is in points.
    is_share: bool = False

    def is_within_tolerance(self) -> bool:
        limit = SHARE_TOLERANCE_POINTS if self.is_share else TOLERANCE * self.measured
        return abs(self.simulated - self.measured) <= limit

    def format_row(self) -> str:
        difference = f"{self.simulated / self.measured - 1:+.0%}"
        if self.is_share:
            difference = f"{self.simulated - self.measured:+.1f} points"
        if not self.is_within_tolerance():
            difference = f"**{difference}**"
        values = f"{self.fitted:.3g} | {self.measured:.3g} | {self.simulated:.3g}"
        return f"| {self.name} | {values} | {difference} |"


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml(x)}" for key, x in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return f"{value:.4g}" if isinstance(value, float) else json.dumps(value)


def export_rows(terminals: Table, table: str, overrides: Table) -> list[dict[str, str]]:
    settings = {f"terminals.{key}": format_toml(value) for key, value in terminals.items()}
    with run_scenario(SCENARIO, settings | overrides) as directory:
        return list(csv.DictReader(io.StringIO(run_command(ORBITWARP, "export", directory, table))))


def simulate_pings(terminals: Table, **overrides: int) -> PingSeries:
    rows = export_rows(terminals, "packets", overrides)
    ids = np.array([int(row["packet"]) for row in rows])
    created_s, delays_ms = np.full((2, ids.max() // 2 * 2 + 2), np.nan)
    created_s[ids] = [int(row["created_ns"]) / 1e9 for row in rows]
    is_delivered = np.array([row["outcome"] == "delivered" for row in rows])
    ended_s = np.where(is_delivered, [int(row["ended_ns"]) / 1e9 for row in rows], np.nan)
    delays_ms[ids] = 1000 * (ended_s - created_s[ids])
    # The last probes may be in flight.
    end = -200
    return probe_series.make_ping_series(created_s[:end:2], delays_ms[:end:2], delays_ms[1:end:2])


def simulate_rates_mbps(terminals: Table) -> Array:
    """By epoch: the rate of the terminal's uplink."""
    rows = export_rows(terminals, "transmitters", {"seed": 2})
    terminal = max(int(row["from_node"]) for row in rows)
    rates_bps = [int(row["rate_bps"]) for row in rows if int(row["from_node"]) == terminal]
    return np.array(rates_bps) / 1e6


def fit_frame_ms(series: ProbeSeries) -> float:
    """Several lengths give the measured change. This one gives it for uneven probes as well."""
    change_ms = series.compute_mean_change_ms()
    frames_ms = np.arange(2 * change_ms, 4 * change_ms, 0.01)
    shifts_ms = PROBE_INTERVAL_MS % frames_ms
    errors_ms = np.abs(2 * shifts_ms * (frames_ms - shifts_ms) / frames_ms - change_ms)
    return float(frames_ms[np.argmin(errors_ms + 0.1 * np.abs(frames_ms / 3 - change_ms))])


def fit_burst_loss(series: ProbeSeries) -> Table:
    share = series.compute_loss(is_at_boundary=False)
    correlation = (series.compute_loss_persistence() - share) / (1 - share)
    length_ms = -PROBE_INTERVAL_MS / math.log(correlation) / (1 - share)
    return {"gap_ms": length_ms * (1 - share) / share, "length_ms": length_ms}


def make_quantile_rows(key: str, values: Array, quantiles: list[float]) -> list[Table]:
    return [{"quantile": q, key: float(value)} for q, value in zip(quantiles, values)]


def adjust_interruptions(table: Table, measured: ProbeSeries, simulated: ProbeSeries) -> None:
    """One damped step of a fixed-point iteration toward the measured spikes and loss."""
    lengths_ms = np.array([row["length_ms"] for row in table["interruption_quantiles"]])
    for series, sign in ((measured, 1), (simulated, -1)):
        lengths_ms += 0.7 * sign * np.quantile(series.list_spikes_ms(), FITTED_QUANTILES)
    lengths_ms = np.sort(lengths_ms.clip(0))
    table["interruption_quantiles"] = make_quantile_rows("length_ms", lengths_ms, FITTED_QUANTILES)
    missing_loss = measured.compute_loss(True) - simulated.compute_loss(True)
    mean_length_ms = np.interp(np.linspace(0, 1), FITTED_QUANTILES, lengths_ms).mean()
    step = missing_loss * 2000 * probe_series.BOUNDARY_WINDOW_S / mean_length_ms
    probability = table["interruption_loss_probability"] + step
    table["interruption_loss_probability"] = float(np.clip(probability, 0, 0.9))


def make_initial_direction(series: ProbeSeries) -> Table:
    spikes_ms = np.quantile(series.list_spikes_ms(), FITTED_QUANTILES).clip(0)
    return {
        "interruption_quantiles": make_quantile_rows("length_ms", spikes_ms, FITTED_QUANTILES),
        "interruption_loss_probability": 0.0,
    }


def fit_access_delay_ms(terminals: Table, measured: ProbeSeries) -> float:
    simulated = simulate_pings(terminals).round_trip
    return float(np.nanmedian(measured.delays_ms) - np.nanmedian(simulated.delays_ms)) / 2


def fit_irtt(measured: PingSeries) -> Table:
    terminals: Table = {}
    for direction in DIRECTIONS:
        series = getattr(measured, direction)
        terminals[direction] = make_initial_direction(series)
        terminals[direction]["burst_loss"] = fit_burst_loss(series)
    terminals["uplink"]["frame_ms"] = fit_frame_ms(measured.round_trip)
    terminals["access_delay_ms"] = fit_access_delay_ms(terminals, measured.round_trip)
    for _ in range(FIT_ROUND_COUNT):
        simulated = simulate_pings(terminals)
        adjust_interruptions(terminals["downlink"], measured.downlink, simulated.downlink)
        # The uplink takes what the downlink leaves of the round trip's spikes and loss.
        adjust_interruptions(terminals["uplink"], measured.round_trip, simulated.round_trip)
    return terminals


def fit_leocc(measured: ProbeSeries) -> Table:
    """The trace has no one-way delays, so the grant delay is taken to be one frame."""
    frame_ms = fit_frame_ms(measured)
    uplink = make_initial_direction(measured) | {"frame_ms": frame_ms, "grant_delay_ms": frame_ms}
    return {"uplink": uplink, "access_delay_ms": fit_access_delay_ms({"uplink": uplink}, measured)}


def fit_rates(rates_mbps: Array, nominal_mbps: float, quantiles: list[float]) -> Table:
    fractions = np.quantile(rates_mbps, quantiles) / nominal_mbps
    return {"rate_quantiles": make_quantile_rows("fraction", fractions, quantiles)}


def describe_quantiles(name: str, unit: str, values: Array) -> dict[str, float]:
    return {
        f"{name}, p{100 * quantile:.0f}, {unit}": float(np.quantile(values, quantile))
        for quantile in REPORTED_QUANTILES
    }


def describe_delays(series: ProbeSeries) -> dict[str, float]:
    spikes_ms = series.list_spikes_ms()
    is_spike = spikes_ms >= MIN_SPIKE_MS
    return {
        "boundaries with a spike, %": 100 * float(is_spike.mean()),
        **describe_quantiles("spike", "ms", spikes_ms[is_spike]),
        "change between RTTs, ms": series.compute_mean_change_ms(),
    }


def describe_leocc(series: ProbeSeries) -> dict[str, float]:
    return describe_delays(series) | {"median RTT, ms": float(np.nanmedian(series.delays_ms))}


def describe_irtt(series: ProbeSeries) -> dict[str, float]:
    return describe_delays(series) | {
        "loss at boundaries, %": 100 * series.compute_loss(is_at_boundary=True),
        "loss elsewhere, %": 100 * series.compute_loss(is_at_boundary=False),
    }


def make_rows(source: str, *columns: dict[str, float]) -> list[Row]:
    fitted, measured, simulated = columns
    return [
        Row(f"{source}: {name}", fitted[name], measured[name], simulated[name], "spike, %" in name)
        for name in fitted
    ]


def validate_irtt(measured: PingSeries) -> list[Row]:
    halves = [measured.get_half(index) for index in (0, 1)]
    series = [*halves, simulate_pings(fit_irtt(halves[0]), seed=2)]
    return make_rows("irtt", *(describe_irtt(pings.round_trip) for pings in series))


def validate_leocc(measured: ProbeSeries) -> list[Row]:
    halves = [measured.get_half(index) for index in (0, 1)]
    series = [*halves, simulate_pings(fit_leocc(halves[0]), seed=2).round_trip]
    return make_rows("LeoCC", *map(describe_leocc, series))


def validate_wetlinks(measured_mbps: Array) -> list[Row]:
    """The factors are applied to the uplink, since `transmitters` lists that link's own rate."""
    halves = np.array_split(measured_mbps, 2)
    table = fit_rates(halves[0], BEAM_MBPS, FITTED_QUANTILES)
    rates_mbps = simulate_rates_mbps({"uplink_mbps": BEAM_MBPS, "uplink": table})
    columns = [describe_quantiles("rate", "Mbit/s", values) for values in (*halves, rates_mbps)]
    return make_rows("WetLinks", *columns)


def describe_preset(**overrides: int) -> dict[str, float]:
    preset = tomllib.loads(run_command(ORBITWARP, "init", "starlink-measured", "--output", "-"))
    terminals = {key: value for key, value in preset["terminals"].items() if key != "count"}
    series = simulate_pings(terminals, seed=2, **overrides).round_trip
    return describe_leocc(series) | describe_irtt(series)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--irtt", type=Path, required=True, help="the CSV file of irtt")
    parser.add_argument("--leocc", type=Path, required=True, help="the directory of the traces")
    parser.add_argument("--wetlinks", type=Path, required=True, help="the CSV file of Enschede")
    parser.add_argument(
        "--fit", action="store_true", help="print the keys that fit the whole traces instead"
    )
    arguments = parser.parse_args()
    irtt = probe_series.read_irtt_trace(arguments.irtt)
    leocc = probe_series.read_leocc_delays(arguments.leocc / "delay_example.txt")
    downlinks_mbps = probe_series.read_wetlinks_rates_mbps(arguments.wetlinks)
    if arguments.fit:
        uplinks_mbps = probe_series.read_leocc_rates_mbps(arguments.leocc / "bw_example.txt")
        peak_mbps = float(uplinks_mbps.max())
        uplink = fit_rates(uplinks_mbps, peak_mbps, [0, 0.25, 0.5, 0.75, 1])
        print("irtt:", format_toml(fit_irtt(irtt)))
        print("LeoCC:", format_toml(fit_leocc(leocc)), format_toml({"peak": peak_mbps} | uplink))
        print("WetLinks:", format_toml(fit_rates(downlinks_mbps, BEAM_MBPS, FITTED_QUANTILES)))
        return 0
    rows = [*validate_irtt(irtt), *validate_leocc(leocc), *validate_wetlinks(downlinks_mbps)]
    print("| quantity | first half | second half | OrbitWarp | difference |\n" + "|---" * 5 + "|")
    print("\n".join(row.format_row() for row in rows), flush=True)
    print("starlink-measured:", format_toml(describe_preset()))
    return int(not all(row.is_within_tolerance() for row in rows))


if __name__ == "__main__":
    sys.exit(main())
