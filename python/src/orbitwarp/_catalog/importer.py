"""The import-catalog command."""

import collections
import os
import re
import statistics
import sys
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from pathlib import Path

from orbitwarp._catalog.output_files import EXCLUSIONS_FILE, SCENARIO_FILE, format_files
from orbitwarp._catalog.reader import CatalogEntry, read_catalog
from orbitwarp._catalog.satellites import (
    DIRECT_TO_CELL_NAME,
    Exclusion,
    fit_satellites,
    select_entries,
)
from orbitwarp._catalog.shells import Shell, group_shells
from orbitwarp._program import InputError

_MAX_CATALOG_AGE = timedelta(days=7)


def _warn_about_catalog_age(entries: Sequence[CatalogEntry], start_time: datetime) -> None:
    median_epoch = sorted(entry.epoch for entry in entries)[len(entries) // 2]
    if (age := abs(start_time - median_epoch)) > _MAX_CATALOG_AGE:
        print(
            f"warning: --time is {age.days} days from the catalog's median epoch, "
            f"{median_epoch:%Y-%m-%dT%H:%MZ}; SGP4 predicts real positions for only a few days",
            file=sys.stderr,
        )


def _format_exclusions(exclusions: Sequence[Exclusion]) -> str:
    """One line for each reason, with its count and an example."""
    lines = []
    for reason, count in collections.Counter(item.reason for item in exclusions).most_common():
        example = next(item for item in exclusions if item.reason == reason)
        lines.append(
            f"  {reason:<20}{count:>6}  such as {example.entry.name!a:.62}: {example.detail}"
        )
    return "\n".join(lines)


def _write_files(output_directory: Path, files: Mapping[str, str]) -> None:
    if output_directory.exists() and not output_directory.is_dir():
        raise InputError(f"--output {output_directory} is not a directory")
    for name in reversed(list(files)):
        if os.path.lexists(output_directory / name):
            raise InputError(f"{output_directory / name} already exists; choose another --output")
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        with open(output_directory / name, "x", encoding="utf-8") as file:
            file.write(text)


def _print_summary(
    output_directory: Path, shells: Sequence[Shell], exclusions: Sequence[Exclusion]
) -> None:
    errors_km = [satellite.error_km for shell in shells for satellite in shell.satellites]
    print(f"Wrote {output_directory / SCENARIO_FILE} with {len(errors_km)} satellites:")
    for shell in shells:
        print(f"  {shell.name:<20}{len(shell.satellites):>6}")
    if exclusions:
        print(f"Left out {len(exclusions)}, listed in {output_directory / EXCLUSIONS_FILE}:")
        print(_format_exclusions(exclusions))
    print(
        f"Distance from SGP4 during the run: up to {statistics.median(errors_km):.1f} km for the "
        f"median satellite, and {max(errors_km):.1f} km for the worst."
    )


def import_catalog(
    path: Path,
    start_time: datetime,
    output_directory: Path,
    *,
    duration_s: float,
    keep_all: bool,
    keep_direct_to_cell: bool = False,
    excluded_names: Sequence[re.Pattern[str]] = (),
) -> None:
    """Writes a scenario that starts at ``start_time``, and prints a summary."""
    entries = read_catalog(path)
    _warn_about_catalog_age(entries, start_time)
    exclusions: list[Exclusion] = []
    if not keep_direct_to_cell:
        excluded_names = [*excluded_names, DIRECT_TO_CELL_NAME]
    entries = select_entries(entries, start_time, excluded_names, exclusions)
    satellites = fit_satellites(entries, start_time, duration_s, exclusions)
    if not satellites:
        raise InputError(
            f"{path}: no satellite is usable at {start_time.isoformat()}:\n"
            + _format_exclusions(exclusions)
        )
    shells = group_shells(satellites, keep_all, exclusions)
    files = format_files(path.stem, start_time, duration_s, shells, exclusions)
    _write_files(output_directory, files)
    _print_summary(output_directory, shells, exclusions)
