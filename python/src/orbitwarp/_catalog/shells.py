"""Groups satellites into shells by inclination and altitude."""

import bisect
import cmath
import math
import statistics
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from orbitwarp._catalog.satellites import Exclusion, Satellite

_MAX_INCLINATION_GAP_DEG = 0.5
# An altitude is occupied if enough satellites of one inclination are this close to it.
_STATION_KEEPING_KM = 1
_MIN_OCCUPANT_COUNT = 10
_MIN_OCCUPANT_SHARE = 0.02
# A shell extends this far beyond its occupied altitudes.
_SHELL_MARGIN_KM = 5
_MAX_LAUNCH_SPREAD_DEG = 10


@dataclass(frozen=True)
class Shell:
    name: str
    # Medians over the satellites.
    inclination_deg: float
    altitude_km: float
    # In ascending order of catalog number.
    satellites: list[Satellite]


def _make_shell(satellites: Sequence[Satellite], name: str | None = None) -> Shell:
    inclination_deg = statistics.median(satellite.inclination_deg for satellite in satellites)
    altitude_km = statistics.median(satellite.altitude_km for satellite in satellites)
    # A period would split the name in a `--set` key.
    default_name = f"{inclination_deg:.1f}deg-{altitude_km:.0f}km".replace(".", "_")
    ordered = sorted(satellites, key=lambda satellite: satellite.entry.catalog_number)
    return Shell(name or default_name, inclination_deg, altitude_km, ordered)


def _split_at_gaps(
    satellites: Sequence[Satellite], get_value: Callable[[Satellite], float], max_gap: float
) -> list[list[Satellite]]:
    groups: list[list[Satellite]] = []
    for satellite in sorted(satellites, key=get_value):
        if not groups or get_value(satellite) - get_value(groups[-1][-1]) > max_gap:
            groups.append([])
        groups[-1].append(satellite)
    return groups


def _split_by_altitude(satellites: Sequence[Satellite], min_count: float) -> Iterator[Shell]:
    ordered = sorted(satellites, key=lambda satellite: satellite.altitude_km)
    altitudes_km = [satellite.altitude_km for satellite in ordered]

    def find_indices(lowest: Satellite, highest: Satellite, margin_km: float) -> range:
        return range(
            bisect.bisect_left(altitudes_km, lowest.altitude_km - margin_km),
            bisect.bisect_right(altitudes_km, highest.altitude_km + margin_km),
        )

    occupants = [
        satellite
        for satellite in ordered
        if len(find_indices(satellite, satellite, _STATION_KEEPING_KM)) >= min_count
    ]
    for group in _split_at_gaps(occupants, lambda member: member.altitude_km, 2 * _SHELL_MARGIN_KM):
        indices = find_indices(group[0], group[-1], _SHELL_MARGIN_KM)
        yield _make_shell([ordered[index] for index in indices])


def _is_parking_orbit(shell: Shell, shells: Sequence[Shell]) -> bool:
    """True for a single orbital plane below a larger shell."""
    nodes = [cmath.rect(1, math.radians(satellite.raan_deg)) for satellite in shell.satellites]
    return abs(sum(nodes)) / len(nodes) > math.cos(math.radians(_MAX_LAUNCH_SPREAD_DEG)) and any(
        other.altitude_km > shell.altitude_km and len(other.satellites) > len(nodes)
        for other in shells
    )


def _explain_exclusion(satellite: Satellite, shells: Sequence[Shell]) -> Exclusion:
    """``shells`` are those of the satellite's inclination."""
    orbit = f"at {satellite.altitude_km:.0f} km and {satellite.inclination_deg:.1f} degrees"
    if not shells:
        return Exclusion(satellite.entry, "no_shell", f"too few satellites are {orbit}")
    shell = max(shells, key=lambda shell: len(shell.satellites))
    if satellite.altitude_km > shell.altitude_km:
        return Exclusion(satellite.entry, "above_shell", f"{orbit}, above shell {shell.name}")
    detail = f"{orbit}, below shell {shell.name}: still raising its orbit, a spare, or deorbiting"
    return Exclusion(satellite.entry, "below_shell", detail)


def group_shells(
    satellites: Sequence[Satellite], keep_all: bool, exclusions: list[Exclusion]
) -> list[Shell]:
    """Returns the shells, largest first, and appends the other satellites to ``exclusions``.

    With ``keep_all``, or if there is no shell, those satellites form a last shell instead.
    """
    min_count = min(_MIN_OCCUPANT_COUNT, len(satellites) / 2)
    shells: list[Shell] = []
    remainder: dict[Satellite, Exclusion] = {}
    for group in _split_at_gaps(
        satellites, lambda satellite: satellite.inclination_deg, _MAX_INCLINATION_GAP_DEG
    ):
        found = list(_split_by_altitude(group, max(min_count, _MIN_OCCUPANT_SHARE * len(group))))
        found = [shell for shell in found if not _is_parking_orbit(shell, found)]
        members = {satellite for shell in found for satellite in shell.satellites}
        for satellite in group:
            if satellite not in members:
                remainder[satellite] = _explain_exclusion(satellite, found)
        shells += found
    shells.sort(key=lambda shell: -len(shell.satellites))
    if remainder and (keep_all or not shells):
        return [*shells, _make_shell(list(remainder), "other")]
    exclusions.extend(remainder.values())
    return shells
