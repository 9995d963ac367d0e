"""Reads two-line element sets (TLE) and orbit mean-elements messages (OMM)."""

import contextlib
import csv
import io
import json
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from sgp4.api import WGS72, Satrec  # type: ignore[import]
from sgp4.io import verify_checksum  # type: ignore[import]

from orbitwarp._program import InputError

_SGP4_TIME_ORIGIN = datetime(1949, 12, 31, tzinfo=UTC)
_SGP4_ORIGIN_JULIAN_DATE = 2433281.5
_DAY = timedelta(days=1)
_TLE_LINE_LENGTH = 69


@dataclass(frozen=True, eq=False)
class CatalogEntry:
    name: str
    catalog_number: int
    model: Satrec

    @property
    def epoch(self) -> datetime:
        """The time at which the elements were determined."""
        days = self.model.jdsatepoch - _SGP4_ORIGIN_JULIAN_DATE + self.model.jdsatepochF
        return _SGP4_TIME_ORIGIN + timedelta(days=days)


def parse_utc_time(text: str) -> datetime:
    """Parses ISO 8601. A time without an offset is UTC."""
    time = datetime.fromisoformat(text)
    return time.astimezone(UTC) if time.tzinfo else time.replace(tzinfo=UTC)


def convert_to_julian_date(time: datetime) -> tuple[float, float]:
    """Returns the date of the preceding midnight and the fraction of the day."""
    days, remainder = divmod(time - _SGP4_TIME_ORIGIN, _DAY)
    return _SGP4_ORIGIN_JULIAN_DATE + days, remainder / _DAY


@contextlib.contextmanager
def _locate_errors(location: str) -> Iterator[None]:
    try:
        yield
    except InputError:
        raise
    except (ValueError, ArithmeticError, OSError, RecursionError, csv.Error) as error:
        raise InputError(f"{location}: {error}") from error


def _parse_omm_record(record: object) -> CatalogEntry:
    if not isinstance(record, Mapping):
        raise ValueError(f"expected an object with OMM fields, found {record!r:.40}")
    fields = record

    def get_text(key: str) -> str:
        if fields.get(key) in (None, ""):
            raise ValueError(f"{key} is missing")
        return str(fields[key]).strip()

    def parse_number(key: str, minimum: float = -1e9, maximum: float = 1e9) -> float:
        text = get_text(key)
        with contextlib.suppress(ValueError):
            if minimum <= float(text) <= maximum:
                return float(text)
        raise ValueError(f"{key}: expected {minimum:g} to {maximum:g}, found {text!r}")

    # sgp4.omm limits the catalog number and the format of EPOCH. SGP4 itself reads neither that
    # number nor the derivatives of the mean motion, so they are 0 here.
    model = Satrec()
    model.sgp4init(
        WGS72,
        "i",
        0,
        (parse_utc_time(get_text("EPOCH")) - _SGP4_TIME_ORIGIN) / _DAY,
        parse_number("BSTAR"),
        0.0,
        0.0,
        parse_number("ECCENTRICITY", 0, 0.999),
        math.radians(parse_number("ARG_OF_PERICENTER")),
        math.radians(parse_number("INCLINATION", 0, 180)),
        math.radians(parse_number("MEAN_ANOMALY")),
        parse_number("MEAN_MOTION", 0.001, 20) * math.tau / 1440,
        math.radians(parse_number("RA_OF_ASC_NODE")),
    )
    number = int(parse_number("NORAD_CAT_ID", 0))
    return CatalogEntry(str(fields.get("OBJECT_NAME") or "").strip() or str(number), number, model)


def _read_omm_json(path: Path, text: str) -> Iterator[CatalogEntry]:
    document = json.loads(text)
    for index, record in enumerate(document if isinstance(document, list) else [document], 1):
        with _locate_errors(f"{path}: record {index}"):
            yield _parse_omm_record(record)


def _read_omm_csv(path: Path, text: str) -> Iterator[CatalogEntry]:
    reader = csv.DictReader(io.StringIO(text))
    for record in reader:
        with _locate_errors(f"{path}:{reader.line_num}"):
            yield _parse_omm_record(record)


def _read_tle(path: Path, text: str) -> Iterator[CatalogEntry]:
    all_lines = text.splitlines()
    lines = ((number, line.rstrip()) for number, line in enumerate(all_lines, 1) if line.strip())
    end_of_file = (len(all_lines) + 1, "")

    def validate_line(index: int, line_number: int, line: str) -> str:
        with _locate_errors(f"{path}:{line_number}"):
            if not line.startswith(f"{index} ") or len(line) != _TLE_LINE_LENGTH:
                raise ValueError(
                    f"expected line {index} of a TLE, with {_TLE_LINE_LENGTH} characters, "
                    f"found {line!r:.80}. A catalog is TLE, or OMM as CSV or JSON"
                )
            verify_checksum(line)
        return line

    for line_number, line in lines:
        name = ""
        if not line.startswith(("1 ", "2 ")):
            name = line.removeprefix("0 ").strip()
            line_number, line = next(lines, end_of_file)
        first_line = validate_line(1, line_number, line)
        second_line = validate_line(2, *next(lines, end_of_file))
        with _locate_errors(f"{path}:{line_number}"):
            if first_line[2:7] != second_line[2:7]:
                raise ValueError(f"line 1 is of {first_line[2:7]}, line 2 of {second_line[2:7]}")
            model = Satrec.twoline2rv(first_line, second_line)
        yield CatalogEntry(name or str(model.satnum), model.satnum, model)


def read_catalog(path: Path) -> list[CatalogEntry]:
    """Returns at least one entry. The content of the file determines its format."""
    with _locate_errors(str(path)):
        text = path.read_text(encoding="utf-8-sig")
        if text.lstrip().startswith(("[", "{")):
            entries = list(_read_omm_json(path, text))
        elif "MEAN_MOTION" in text.partition("\n")[0]:
            entries = list(_read_omm_csv(path, text))
        else:
            entries = list(_read_tle(path, text))
        if not entries:
            raise ValueError("the catalog is empty")
    return entries
