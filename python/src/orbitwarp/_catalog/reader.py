"""Reads two-line element sets (TLE) and orbit mean-elements messages (OMM)."""

import contextlib
import csv
import io
import json
import math
import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from xml.etree import ElementTree

from sgp4.api import WGS72, Satrec  # type: ignore[import]
from sgp4.io import verify_checksum  # type: ignore[import]

from orbitwarp._program import InputError

_SGP4_TIME_ORIGIN = datetime(1949, 12, 31, tzinfo=UTC)
_SGP4_ORIGIN_JULIAN_DATE = 2433281.5
_DAY = timedelta(days=1)
_TLE_LINE_LENGTH = 69
# The start of line 1 or 2, which a name such as "1 IRIDIUM 102" lacks: the catalog number, then
# the classification and the launch, or the inclination.
_TLE_LINE_START = re.compile(r"1 [\w ]{4}\d[A-Z ] .{8} [\d ]{5}\.|2 [\w ]{4}\d [\d ]{3}\.")
# The first character of a TLE's catalog number. The letters stand for 10 to 33.
_ALPHA5_DIGITS = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZ"
# SGP4 divides by the mean motion, in revolutions per day.
_MIN_MEAN_MOTION = 0.001
# The sign, the digits after an implied decimal point, and the exponent, which may take two digits.
_BSTAR_FORMS = [r"([ +\-0])([\d ]{5})([ +\-0]\d)", r"([ +-]?)(\d{4,5})(-\d\d)", r"( )( {5})(  )"]
# The fields that SGP4 reads, by line. The checksum covers only digits and minus signs.
_DECIMAL = r" *[+-]?\d*\.\d+ *"
_TLE_FIELDS = {
    1: [("epoch", 18, 32, r"[\d ]{4}\d\.\d+ *"), ("BSTAR", 53, 61, "|".join(_BSTAR_FORMS))],
    2: [
        ("inclination", 8, 16, _DECIMAL),
        ("right ascension", 17, 25, _DECIMAL),
        ("eccentricity", 26, 33, r" *\d+"),
        ("argument of perigee", 34, 42, _DECIMAL),
        ("mean anomaly", 43, 51, _DECIMAL),
        ("mean motion", 52, 63, _DECIMAL),
    ],
}
_OMM_CSV_HEADER = re.compile(r"^.*\bMEAN_MOTION\b.*", re.IGNORECASE | re.MULTILINE)
# The values that mean SGP4 elements, if the field is present. The type 4 is SGP4-XP.
_SGP4_METADATA = {
    "EPHEMERIS_TYPE": ["0", "2", "3", "SGP4", "SDP4"],
    "MEAN_ELEMENT_THEORY": ["SGP4", "SGP/SGP4", "SDP4", "TLE"],
    "REF_FRAME": ["TEME"],
    "CENTER_NAME": ["EARTH"],
    "TIME_SYSTEM": ["UTC"],
}


@dataclass(frozen=True, eq=False)
class CatalogEntry:
    name: str
    catalog_number: int
    model: Satrec
    # The reason and the detail, if the entry's own metadata rules it out.
    defect: tuple[str, str] | None = None
    decay_time: datetime | None = None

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
    except (ValueError, ArithmeticError, OSError, RecursionError, SyntaxError, csv.Error) as error:
        raise InputError(f"{location}: {error}") from error


def _find_defect(fields: Mapping[str, str]) -> tuple[str, str] | None:
    for key, supported_values in _SGP4_METADATA.items():
        if key in fields and fields[key].upper().removesuffix(".0") not in supported_values:
            return "not_sgp4", f"{key} is {fields[key]!a:.40}, not {supported_values[0]}"
    object_type = fields.get("OBJECT_TYPE", "").upper()
    if object_type in ("DEBRIS", "DEB", "ROCKET BODY", "R/B"):
        return "debris", f"OBJECT_TYPE is {object_type}"
    return None


def _find_mean_motion_defect(mean_motion: float) -> tuple[str, str] | None:
    if mean_motion < _MIN_MEAN_MOTION:
        return "too_high", f"the mean motion is {mean_motion:g} revolutions per day"
    return None


def _create_model(epoch: datetime, elements: Mapping[str, float]) -> Satrec:
    """``elements`` has the keys and units of an OMM."""
    # The parsers of sgp4 refuse some forms of real catalogs. SGP4 itself reads neither the catalog
    # number nor the derivatives of the mean motion, so they are 0 here.
    model = Satrec()
    model.sgp4init(
        WGS72,
        "i",
        0,
        (epoch - _SGP4_TIME_ORIGIN) / _DAY,
        elements["BSTAR"],
        0.0,
        0.0,
        elements["ECCENTRICITY"],
        math.radians(elements["ARG_OF_PERICENTER"]),
        math.radians(elements["INCLINATION"]),
        math.radians(elements["MEAN_ANOMALY"]),
        max(elements["MEAN_MOTION"], _MIN_MEAN_MOTION) * math.tau / 1440,
        math.radians(elements["RA_OF_ASC_NODE"]),
    )
    return model


def _parse_omm_record(record: object) -> CatalogEntry:
    if not isinstance(record, Mapping):
        raise ValueError(f"expected an object with OMM fields, found {record!r:.40}")
    fields = {
        str(key).strip().upper(): text
        for key, value in record.items()
        if value is not None and (text := str(value).strip())
    }
    defect = _find_defect(fields)
    if defect:
        # Other theories replace this term.
        fields.setdefault("BSTAR", "0")

    def get_text(key: str) -> str:
        if key not in fields:
            raise ValueError(f"{key} is missing")
        return fields[key]

    def parse_time(key: str) -> datetime:
        text = get_text(key)
        with contextlib.suppress(ValueError):
            return parse_utc_time(text)
        raise ValueError(f"{key}: expected an ISO 8601 time, found {text!r:.40}")

    def parse_number(key: str, minimum: float = -1e9, maximum: float = 1e9) -> float:
        text = get_text(key)
        with contextlib.suppress(ValueError):
            if minimum <= float(text) <= maximum:
                return float(text)
        raise ValueError(f"{key}: expected {minimum:g} to {maximum:g}, found {text!r}")

    epoch = parse_time("EPOCH")
    elements = {
        "BSTAR": parse_number("BSTAR"),
        "ECCENTRICITY": parse_number("ECCENTRICITY", 0, 0.999),
        "ARG_OF_PERICENTER": parse_number("ARG_OF_PERICENTER"),
        "INCLINATION": parse_number("INCLINATION", 0, 180),
        "MEAN_ANOMALY": parse_number("MEAN_ANOMALY"),
        "MEAN_MOTION": parse_number("MEAN_MOTION", 0, 20),
        "RA_OF_ASC_NODE": parse_number("RA_OF_ASC_NODE"),
    }
    model = _create_model(epoch, elements)
    defect = defect or _find_mean_motion_defect(elements["MEAN_MOTION"])
    number = int(parse_number("NORAD_CAT_ID", 0))
    decay_time = parse_time("DECAY_DATE") if "DECAY_DATE" in fields else None
    return CatalogEntry(fields.get("OBJECT_NAME", str(number)), number, model, defect, decay_time)


def _read_omm_json(path: Path, text: str) -> Iterator[CatalogEntry]:
    document = json.loads(text)
    for index, record in enumerate(document if isinstance(document, list) else [document], 1):
        with _locate_errors(f"{path}: record {index}"):
            yield _parse_omm_record(record)


def _read_omm_xml(path: Path, text: str) -> Iterator[CatalogEntry]:
    for index, segment in enumerate(ElementTree.XML(text.lstrip()).iterfind(".//{*}segment"), 1):
        record = {element.tag.rpartition("}")[2]: element.text for element in segment.iter()}
        for element in segment.iterfind(".//{*}USER_DEFINED"):
            record.setdefault(element.get("parameter", ""), element.text)
        with _locate_errors(f"{path}: record {index}"):
            yield _parse_omm_record(record)


def _read_omm_csv(path: Path, text: str, header: re.Match[str]) -> Iterator[CatalogEntry]:
    title_line_count = text.count("\n", 0, header.start())
    delimiter = max(",;\t|", key=header[0].count)
    stream = io.StringIO(text)
    stream.seek(header.start())
    reader = csv.DictReader(stream, delimiter=delimiter, skipinitialspace=True)
    for record in reader:
        if any("".join(value or "").strip() for value in record.values()):
            with _locate_errors(f"{path}:{title_line_count + reader.line_num}"):
                yield _parse_omm_record(record)


def _validate_tle_line(index: int, line: str) -> None:
    if not line.startswith(f"{index} ") or len(line) != _TLE_LINE_LENGTH or not line.isascii():
        raise ValueError(
            f"expected line {index} of a TLE, with {_TLE_LINE_LENGTH} ASCII characters, "
            f"found {line!a:.90}. A catalog is TLE, or OMM as CSV, JSON or XML"
        )
    verify_checksum(line)
    for name, start, end, pattern in _TLE_FIELDS[index]:
        if not re.fullmatch(pattern, line[start:end]):
            raise ValueError(f"columns {start + 1} to {end}: invalid {name} {line[start:end]!r}")


def _parse_bstar(text: str) -> float:
    match = next(filter(None, (re.fullmatch(pattern, text) for pattern in _BSTAR_FORMS)))
    sign, digits, exponent = (group.replace(" ", "0") for group in match.groups())
    return float(f"{sign}.{digits}e{exponent}")


def _parse_tle_entry(name: str, first_line: str, second_line: str) -> CatalogEntry:
    """Both lines must have passed ``_validate_tle_line``."""
    if first_line[2:7] != second_line[2:7]:
        raise ValueError(f"line 1 is of {first_line[2:7]}, line 2 of {second_line[2:7]}")
    number_text = first_line[2:7].replace(" ", "0").upper()
    if number_text[0] not in _ALPHA5_DIGITS or not number_text[1:].isdigit():
        raise ValueError(f"columns 3 to 7: invalid catalog number {first_line[2:7]!r}")
    number = _ALPHA5_DIGITS.index(number_text[0]) * 10_000 + int(number_text[1:])
    year = 1957 + (int(first_line[18:20]) - 57) % 100
    epoch = datetime(year, 1, 1, tzinfo=UTC) + (float(first_line[20:32]) - 1) * _DAY
    elements = {
        "BSTAR": _parse_bstar(first_line[53:61]),
        "INCLINATION": float(second_line[8:16]),
        "RA_OF_ASC_NODE": float(second_line[17:25]),
        "ECCENTRICITY": int(second_line[26:33]) / 1e7,
        "ARG_OF_PERICENTER": float(second_line[34:42]),
        "MEAN_ANOMALY": float(second_line[43:51]),
        "MEAN_MOTION": float(second_line[52:63]),
    }
    defect = _find_defect({"EPHEMERIS_TYPE": first_line[62].strip() or "0"})
    defect = defect or _find_mean_motion_defect(elements["MEAN_MOTION"])
    return CatalogEntry(name or str(number), number, _create_model(epoch, elements), defect)


def _remove_count_line(lines: list[tuple[int, str]]) -> None:
    """Removes a first line with the number of satellites, or of planes and satellites per plane."""
    has_name_below = len(lines) > 1 and not _TLE_LINE_START.match(lines[1][1])
    if has_name_below and re.fullmatch(r"\d+( +\d+)?", lines[0][1]):
        del lines[0]


def _read_tle(path: Path, text: str) -> Iterator[CatalogEntry]:
    # Text from a web page has non-breaking spaces and typographic minus signs.
    all_lines = re.sub(r"[^\S\n]", " ", text).replace("\u2212", "-").splitlines()
    numbered_lines = [
        (number, line.strip()) for number, line in enumerate(all_lines, 1) if line.strip()
    ]
    _remove_count_line(numbered_lines)
    lines = iter(numbered_lines)
    end_of_file = (len(all_lines) + 1, "")

    def validate_line(index: int, line_number: int, line: str) -> str:
        with _locate_errors(f"{path}:{line_number}"):
            _validate_tle_line(index, line)
        return line

    for entry_index, (line_number, line) in enumerate(lines):
        name = ""
        if not _TLE_LINE_START.match(line):
            # The prefix is the line number 0, or the index of the entry.
            prefix, _, rest = line.partition(" ")
            name = rest.strip() if rest and prefix in ("0", str(entry_index)) else line
            line_number, line = next(lines, end_of_file)
        first_line = validate_line(1, line_number, line)
        second_line = validate_line(2, *next(lines, end_of_file))
        with _locate_errors(f"{path}:{line_number}"):
            yield _parse_tle_entry(name, first_line, second_line)


def read_catalog(path: Path) -> list[CatalogEntry]:
    """Returns at least one entry. The content of the file determines its format."""
    with _locate_errors(str(path)):
        text = path.read_text(encoding="utf-8-sig")
        if text.lstrip().startswith(("[", "{")):
            entries = list(_read_omm_json(path, text))
        elif text.lstrip().startswith("<"):
            entries = list(_read_omm_xml(path, text))
        elif header := _OMM_CSV_HEADER.search(text):
            entries = list(_read_omm_csv(path, text, header))
        else:
            entries = list(_read_tle(path, text))
        if not entries:
            raise ValueError("the catalog is empty")
    return entries
