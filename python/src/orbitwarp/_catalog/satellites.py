"""Turns catalog entries into satellites with fitted orbits, or into exclusions."""

import math
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta

import numpy as np
from sgp4.api import SGP4_ERRORS, SatrecArray  # type: ignore[import]

from orbitwarp._catalog import orbit_fit
from orbitwarp._catalog.orbit_fit import EARTH_RADIUS_KM, GRAVITATIONAL_PARAMETER, FloatArray
from orbitwarp._catalog.reader import CatalogEntry, convert_to_julian_date

# About one low orbit. A fit to a shorter arc is far off if the run is extended later.
_MIN_FIT_INTERVAL_S = 6000
# Multiples of the golden ratio modulo 1, which no orbital period can alias. The first is 0.
_FIT_FRACTIONS = np.arange(21) * (1 + math.sqrt(5)) / 2 % 1
_CHECK_FRACTIONS = np.linspace(0, 1, 5)
_MIN_ALTITUDE_KM = 100
_MAX_ALTITUDE_KM = 100_000
_MAX_ALTITUDE_CHANGE_KM = 50
_DEBRIS_NAME = re.compile(r"\b(DEB|DEBRIS|R/B|AKM|PKM|COOLANT)\b", re.IGNORECASE)
_MAX_EPOCH_LAG = timedelta(days=30)
# Starlink's direct-to-cell satellites serve phones, not terminals.
DIRECT_TO_CELL_NAME = re.compile(r"\[DTC\]")


@dataclass(frozen=True, eq=False)
class Satellite:
    entry: CatalogEntry
    # The values of orbit_fit.ELEMENT_COLUMNS at the start of the run.
    elements: list[float]
    # The greatest sampled distance from the SGP4 position during the run.
    error_km: float

    @property
    def altitude_km(self) -> float:
        """The mean altitude at the entry's epoch, free of any extrapolated drag."""
        mean_motion_rad_per_s = self.entry.model.no_kozai / 60
        return math.cbrt(GRAVITATIONAL_PARAMETER / mean_motion_rad_per_s**2) - EARTH_RADIUS_KM

    @property
    def inclination_deg(self) -> float:
        return self.elements[2]

    @property
    def raan_deg(self) -> float:
        return self.elements[3]


@dataclass(frozen=True)
class Exclusion:
    entry: CatalogEntry
    reason: str
    detail: str


def _find_entry_exclusion(
    entry: CatalogEntry, decay_time: datetime | None, excluded_names: Sequence[re.Pattern[str]]
) -> Exclusion | None:
    if entry.defect:
        return Exclusion(entry, *entry.defect)
    if _DEBRIS_NAME.search(entry.name):
        return Exclusion(entry, "debris", "named as debris or a rocket body")
    if decay_time:
        return Exclusion(entry, "decayed", f"DECAY_DATE is {decay_time:%Y-%m-%d}")
    for pattern in excluded_names:
        if pattern.search(entry.name):
            reason = "direct_to_cell" if pattern is DIRECT_TO_CELL_NAME else "excluded_name"
            return Exclusion(entry, reason, f"the name matches {pattern.pattern}")
    return None


def _remove_stale_entries(
    entries: Sequence[CatalogEntry], start_time: datetime, exclusions: list[Exclusion]
) -> list[CatalogEntry]:
    """The limit is relative to the median, since a synthetic catalog has an arbitrary epoch."""
    ages = [abs(entry.epoch - start_time) for entry in entries]
    max_age = sorted(ages)[(len(ages) - 1) // 2] + _MAX_EPOCH_LAG if ages else _MAX_EPOCH_LAG
    exclusions += (
        Exclusion(entry, "stale", f"its epoch is {entry.epoch:%Y-%m-%d}")
        for entry, age in zip(entries, ages)
        if age > max_age
    )
    return [entry for entry, age in zip(entries, ages) if age <= max_age]


def select_entries(
    entries: Sequence[CatalogEntry],
    start_time: datetime,
    excluded_names: Sequence[re.Pattern[str]],
    exclusions: list[Exclusion],
) -> list[CatalogEntry]:
    """Returns the entry of each usable payload that is nearest in time, and excludes the others."""
    # A decay date applies to the object, whichever of its entries states it.
    decay_times = {
        entry.catalog_number: entry.decay_time
        for entry in entries
        if entry.decay_time and entry.decay_time <= start_time
    }
    nearest_entries: dict[int, CatalogEntry] = {}
    selected = []
    for entry in sorted(entries, key=lambda entry: abs(entry.epoch - start_time)):
        number = entry.catalog_number
        if entry.defect and entry.defect[0] != "debris":
            # Only these elements are unusable, so another entry may stand for the object.
            exclusions.append(Exclusion(entry, *entry.defect))
        elif (nearest := nearest_entries.setdefault(number, entry)) is not entry:
            detail = f"the elements of {nearest.epoch:%Y-%m-%dT%H:%M:%SZ} take precedence"
            exclusions.append(Exclusion(entry, "duplicate", detail))
        elif exclusion := _find_entry_exclusion(entry, decay_times.get(number), excluded_names):
            exclusions.append(exclusion)
        else:
            selected.append(entry)
    return _remove_stale_entries(selected, start_time, exclusions)


def _find_orbit_exclusion(satellite: Satellite) -> Exclusion | None:
    axis_km, eccentricity = satellite.elements[:2]
    altitude_km = axis_km - EARTH_RADIUS_KM
    perigee_km = altitude_km - axis_km * eccentricity
    apogee_km = altitude_km + axis_km * eccentricity
    if perigee_km < _MIN_ALTITUDE_KM:
        return Exclusion(satellite.entry, "decayed", f"the perigee is at {perigee_km:.0f} km")
    if apogee_km > _MAX_ALTITUDE_KM:
        return Exclusion(satellite.entry, "too_high", f"the apogee is at {apogee_km:.0f} km")
    if abs(altitude_km - satellite.altitude_km) > _MAX_ALTITUDE_CHANGE_KM:
        detail = f"SGP4 moves it from {satellite.altitude_km:.0f} km to {altitude_km:.0f} km"
        return Exclusion(satellite.entry, "unstable_orbit", detail)
    return None


def fit_satellites(
    entries: Sequence[CatalogEntry],
    start_time: datetime,
    duration_s: float,
    exclusions: list[Exclusion],
) -> list[Satellite]:
    """Fits an orbit to the SGP4 positions of each entry, or appends it to ``exclusions``."""
    if not entries:
        return []
    fit_times_s = _FIT_FRACTIONS * max(duration_s, _MIN_FIT_INTERVAL_S)
    check_times_s = _CHECK_FRACTIONS * duration_s
    times_s: FloatArray = np.concatenate([fit_times_s, check_times_s])
    date, day_fraction = convert_to_julian_date(start_time)
    error_codes, positions_km, velocities = SatrecArray([entry.model for entry in entries]).sgp4(
        np.full_like(times_s, date), day_fraction + times_s / 86400
    )
    for entry, code in zip(entries, error_codes.max(axis=1)):
        if code != 0:
            exclusions.append(Exclusion(entry, "decayed", f"SGP4 reports: {SGP4_ERRORS[code]}"))
    indices = np.flatnonzero(~error_codes.any(axis=1))
    if len(indices) == 0:
        return []

    fit_km, check_km = np.split(positions_km[indices], [len(fit_times_s)], axis=1)
    initial_orbits = orbit_fit.compute_osculating_orbits(fit_km[:, 0], velocities[indices, 0])
    orbits = orbit_fit.fit_orbits(initial_orbits, fit_times_s, fit_km)
    offsets_km = orbit_fit.compute_positions(orbits, check_times_s) - check_km
    errors_km = np.linalg.norm(offsets_km, axis=2).max(axis=1)

    satellites = []
    for index, elements, error_km in zip(indices, orbit_fit.convert_to_elements(orbits), errors_km):
        satellite = Satellite(entries[index], elements.tolist(), error_km)
        if exclusion := _find_orbit_exclusion(satellite):
            exclusions.append(exclusion)
        else:
            satellites.append(satellite)
    return satellites
