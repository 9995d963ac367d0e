"""Measures an imported catalog: its distance from SGP4, its mesh, and the delivery of its traffic.

Run it with the Python package and the program on the search paths.
"""

import argparse
import tempfile
from datetime import datetime
from pathlib import Path

import numpy as np
import pandas as pd  # type: ignore[import]
from sgp4.api import SatrecArray  # type: ignore[import]
from sgp4.propagation import gstime  # type: ignore[import]

import orbitwarp
from orbitwarp._catalog.importer import import_catalog
from orbitwarp._catalog.orbit_fit import EARTH_RADIUS_KM, FloatArray
from orbitwarp._catalog.reader import convert_to_julian_date, parse_utc_time, read_catalog

SQUARED_EARTH_ECCENTRICITY = 6.69437999e-3
DURATIONS_S = (1200, 86_400)


def compute_errors_km(
    positions: pd.DataFrame, models: SatrecArray, julian_date: tuple[float, float]
) -> FloatArray:
    """The distance of each row of `export positions` from its model's position at that date."""
    latitude, longitude = np.radians([positions.latitude_deg, positions.longitude_deg])
    altitude_km = positions.altitude_km.to_numpy()
    normal_km = EARTH_RADIUS_KM / np.sqrt(1 - SQUARED_EARTH_ECCENTRICITY * np.sin(latitude) ** 2)
    axis_distance_km = (normal_km + altitude_km) * np.cos(latitude)
    right_ascension = longitude + gstime(sum(julian_date))
    simulated_km = [
        axis_distance_km * np.cos(right_ascension),
        axis_distance_km * np.sin(right_ascension),
        (normal_km * (1 - SQUARED_EARTH_ECCENTRICITY) + altitude_km) * np.sin(latitude),
    ]
    expected_km = models.sgp4(np.array(julian_date[:1]), np.array(julian_date[1:]))[1][:, 0]
    return np.asarray(np.linalg.norm(np.transpose(simulated_km) - expected_km, axis=1))


def print_orbit_error(catalog: Path, start_time: datetime, directory: Path, time_s: int) -> None:
    settings: dict[str, orbitwarp.SettingValue] = {
        "epoch_s": time_s,
        "duration_s": time_s + 1,
        "lasers.topology": "none",
        "gateways.count": 0,
        "terminals.count": 0,
        "traffic": [],
    }
    run = orbitwarp.run(directory / "scenario.toml", directory / str(time_s), settings=settings)
    models = {entry.name: entry.model for entry in read_catalog(catalog)}
    date, day_fraction = convert_to_julian_date(start_time)
    errors_km = compute_errors_km(
        run.read_table("positions").query("epoch == 1"),
        SatrecArray([models[name] for name in run.read_table("nodes").name]),
        (date, day_fraction + time_s / 86_400),
    )
    percentiles = np.nanpercentile(errors_km, [50, 99, 100]).round(1)
    print(f"Error in km at {time_s} s (median, 99th percentile, maximum): {percentiles}")


def print_delivery(directory: Path) -> None:
    run = orbitwarp.run(directory / "scenario.toml", directory / "traffic")
    summary = run.read_summary()
    print(f"Delivered {summary['packets_delivered']} of {summary['packets_created']} packets")
    satellite_count = (run.read_table("nodes").kind == "satellite").sum()
    lasers = run.read_table("links").query(f"node_b < {satellite_count}")
    epoch_counts = lasers.groupby(["node_a", "node_b"]).size()
    print(
        f"Laser links: {(lasers.epoch == 0).sum()} at first, {len(epoch_counts)} in all, "
        f"{(epoch_counts == lasers.epoch.nunique()).sum()} in every epoch"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("catalog", type=Path)
    parser.add_argument("time", type=parse_utc_time)
    arguments = parser.parse_args()
    for duration_s in DURATIONS_S:
        print(f"With --duration-s {duration_s}:")
        with tempfile.TemporaryDirectory() as name:
            inputs = (arguments.catalog, arguments.time, Path(name))
            import_catalog(*inputs, duration_s=duration_s, keep_all=False)
            for time_s in DURATIONS_S:
                print_orbit_error(*inputs, time_s)
            if duration_s == DURATIONS_S[0]:
                print_delivery(Path(name))


if __name__ == "__main__":
    main()
