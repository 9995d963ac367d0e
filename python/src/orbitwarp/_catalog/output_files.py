"""Formats the files of an imported scenario."""

import csv
import io
import math
import re
from collections.abc import Iterable, Sequence
from datetime import datetime

from sgp4.propagation import gstime  # type: ignore[import]

from orbitwarp._catalog.orbit_fit import EARTH_RADIUS_KM, ELEMENT_COLUMNS
from orbitwarp._catalog.reader import CatalogEntry, convert_to_julian_date
from orbitwarp._catalog.satellites import Exclusion
from orbitwarp._catalog.shells import Shell
from orbitwarp._program import format_value

SCENARIO_FILE = "scenario.toml"
EXCLUSIONS_FILE = "excluded.csv"

# At four bytes a character, this is within the simulator's limit on a name.
_MAX_NAME_LENGTH = 60
# The program refuses a row with such a name as the summary row of a spreadsheet.
_SUMMARY_LABEL = re.compile(
    "((grand|sub)?total|sum|average|avg|mean|median|minimum|maximum)s?", re.IGNORECASE
)
_MIN_VISIBLE_SATELLITES = 3

_SHELL_TEMPLATE = """
[[shells]]  # {satellite_count} satellites
name = "{name}"
elements_file = "{name}.csv"
"""

_SCENARIO_TEMPLATE = """\
# Time 0 is {start_time}. The orbits come from a satellite catalog.
# The links, sites and traffic are placeholders, not the operator's.
name = {name}
duration_s = {duration_s:.15g}  # For a longer run, import again with --duration-s.
epoch_s = 15

[earth]
rotation_angle_deg = {rotation_angle_deg:.7f}
j2 = true  # The elements are fitted with this drift.
{shells}
[lasers]
topology = "mesh"

[lasers.mesh]
across_shells = true

[gateways]
count = 100
min_elevation_deg = {min_elevation_deg}

[terminals]
count = 1000
min_elevation_deg = {min_elevation_deg}

[[traffic]]
name = "download"
pattern = "from_gateway"
flows = 1000
rate_pps = 2

[[traffic]]
name = "probe"
protocol = "ping"
pattern = "terminal_pairs"
flows = 100
rate_pps = 2
"""


def _choose_min_elevation_deg(shells: Sequence[Shell]) -> int:
    """Lowers the usual 25 degrees until an average site sees enough satellites."""
    for elevation_deg in (25, 15, 10):
        elevation = math.radians(elevation_deg)
        visible_count = 0.0
        for shell in shells:
            radius_ratio = EARTH_RADIUS_KM / (EARTH_RADIUS_KM + shell.altitude_km)
            footprint_angle = math.acos(radius_ratio * math.cos(elevation)) - elevation
            visible_count += len(shell.satellites) * (1 - math.cos(footprint_angle)) / 2
        if visible_count >= _MIN_VISIBLE_SATELLITES:
            return elevation_deg
    return 5


def _sanitize_name(name: str) -> str:
    return "".join(char if char.isprintable() else "_" for char in name[:_MAX_NAME_LENGTH])


def _format_csv(
    columns: Sequence[str], rows: Iterable[tuple[CatalogEntry, Sequence[object]]]
) -> str:
    """Each row ends with the name and the catalog number of its entry."""
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow([*columns, "name", "catalog_number"])
    for entry, fields in rows:
        # The apostrophe keeps a spreadsheet from evaluating the name as a formula.
        prefix = "'" if entry.name.startswith(("=", "+", "-", "@")) else ""
        name = prefix + _sanitize_name(entry.name)
        if _SUMMARY_LABEL.fullmatch(re.sub(r"(?<=.)\(.*|[\W_]", "", name)):
            name = f"{entry.catalog_number} {name}"
        writer.writerow([*fields, name, entry.catalog_number])
    return text.getvalue()


def _format_elements(shell: Shell) -> str:
    rows = (
        (satellite.entry, [f"{value:.9f}" for value in satellite.elements])
        for satellite in shell.satellites
    )
    return _format_csv(ELEMENT_COLUMNS, rows)


def _format_exclusions(exclusions: Sequence[Exclusion]) -> str:
    ordered = sorted(exclusions, key=lambda exclusion: exclusion.entry.catalog_number)
    rows = ((exclusion.entry, [exclusion.reason, exclusion.detail]) for exclusion in ordered)
    return _format_csv(["reason", "detail"], rows)


def format_files(
    name: str,
    start_time: datetime,
    duration_s: float,
    shells: Sequence[Shell],
    exclusions: Sequence[Exclusion],
) -> dict[str, str]:
    """Returns the content of each file, by file name. The scenario is the last."""
    scenario = _SCENARIO_TEMPLATE.format(
        start_time=start_time.isoformat(),
        name=format_value(_sanitize_name(name)),
        duration_s=duration_s,
        # SGP4's frame turns into the Earth's by the Greenwich mean sidereal time.
        rotation_angle_deg=math.degrees(gstime(sum(convert_to_julian_date(start_time)))),
        shells="".join(
            _SHELL_TEMPLATE.format(name=shell.name, satellite_count=len(shell.satellites))
            for shell in shells
        ),
        min_elevation_deg=_choose_min_elevation_deg(shells),
    )
    files = {f"{shell.name}.csv": _format_elements(shell) for shell in shells}
    return files | {EXCLUSIONS_FILE: _format_exclusions(exclusions), SCENARIO_FILE: scenario}
