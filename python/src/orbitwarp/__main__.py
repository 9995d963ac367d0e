"""The command line of the package: ``python3 -m orbitwarp``."""

import argparse
import re
import sys
from datetime import datetime
from pathlib import Path

from orbitwarp._catalog.importer import import_catalog
from orbitwarp._catalog.reader import parse_utc_time
from orbitwarp._program import InputError

_MAX_DURATION_S = 1_000_000


def _parse_time(text: str) -> datetime:
    try:
        return parse_utc_time(text)
    except ValueError:
        raise argparse.ArgumentTypeError(
            f"expected an ISO 8601 time such as 2027-01-02T12:00:00Z, found {text!r}"
        ) from None


def _parse_pattern(text: str) -> re.Pattern[str]:
    try:
        return re.compile(text)
    except re.error as error:
        raise argparse.ArgumentTypeError(f"invalid regular expression {text!r}: {error}") from None


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m orbitwarp")
    summary = "Write a scenario for the satellites of a TLE or OMM catalog"
    command = parser.add_subparsers(dest="command", required=True).add_parser(
        "import-catalog", help=summary, description=summary
    )
    command.add_argument("file", type=Path, metavar="FILE", help="TLE, or OMM as CSV, JSON or XML")
    command.add_argument(
        "--time",
        type=_parse_time,
        required=True,
        metavar="ISO8601",
        help="the start of the run; UTC unless it has an offset",
    )
    command.add_argument(
        "--output", type=Path, required=True, metavar="DIR", help="receives scenario.toml"
    )
    command.add_argument(
        "--duration-s",
        type=float,
        default=300,
        metavar="SECONDS",
        help="the length of the run, over which the orbits are fitted (default: %(default)s)",
    )
    command.add_argument(
        "--keep-all",
        action="store_true",
        help='keep the satellites that belong to no shell, as the shell "other"',
    )
    command.add_argument(
        "--exclude-name",
        type=_parse_pattern,
        action="append",
        default=[],
        metavar="REGEX",
        help="also leave out each object whose name contains a match; may be repeated",
    )
    command.add_argument(
        "--keep-direct-to-cell",
        action="store_true",
        help="keep the satellites marked [DTC], which serve phones and not terminals",
    )
    arguments = parser.parse_args()
    if not 0 < arguments.duration_s <= _MAX_DURATION_S:
        command.error(
            f"--duration-s must be above 0 and at most {_MAX_DURATION_S}, "
            f"found {arguments.duration_s}"
        )
    return arguments


def main() -> int:
    arguments = _parse_arguments()
    try:
        import_catalog(
            arguments.file,
            arguments.time,
            arguments.output,
            duration_s=arguments.duration_s,
            keep_all=arguments.keep_all,
            keep_direct_to_cell=arguments.keep_direct_to_cell,
            excluded_names=arguments.exclude_name,
        )
    except (InputError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2 if isinstance(error, InputError) else 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
