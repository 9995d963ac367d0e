"""Calls the orbitwarp program."""

import collections
import contextlib
import errno
import json
import os
import subprocess
import sys
import threading
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO, Any, TypeAlias

import numpy

PathLike: TypeAlias = str | os.PathLike[str]
SettingValue: TypeAlias = (
    bool | int | float | PathLike | Sequence["SettingValue"] | Mapping[str, "SettingValue"]
)
Settings: TypeAlias = Mapping[str, SettingValue]

_BAD_INPUT_STATUS = 2
_ERROR_LINE_COUNT = 20


class OrbitWarpError(RuntimeError):
    """The program or a run failed."""


class InputError(OrbitWarpError, ValueError):
    """The program refused its arguments or a scenario."""


def format_value(value: SettingValue) -> str:
    """Returns ``value`` in TOML syntax."""
    if isinstance(value, (str, os.PathLike)):
        return json.dumps(os.fspath(value), ensure_ascii=False)
    if isinstance(value, Mapping):
        entries = (f"{format_value(key)} = {format_value(item)}" for key, item in value.items())
        return "{" + ", ".join(entries) + "}"
    if getattr(value, "ndim", 0) > 0:
        # Not tolist(), which would widen the float32 0.1 to 0.10000000149011612.
        value = list(numpy.asarray(value))
    if isinstance(value, Sequence):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return str(value).lower()


def format_settings(settings: Settings | None) -> list[str]:
    """Returns one ``--set`` argument per entry."""
    return [f"--set={key}={format_value(value)}" for key, value in (settings or {}).items()]


def format_options(**options: PathLike | float | None) -> list[str]:
    """Returns the arguments for ``options``. True gives a flag; None and False give nothing."""
    arguments = []
    for name, value in options.items():
        if value is not None and value is not False:
            text = os.fspath(value) if isinstance(value, os.PathLike) else value
            arguments.append("--" + name.replace("_", "-") + ("" if value is True else f"={text}"))
    return arguments


@contextlib.contextmanager
def open_result_file(path: Path) -> Iterator[IO[bytes]]:
    """Yields the open file, and translates the errors of reading and parsing it."""
    try:
        with path.open("rb") as stream:
            yield stream
    except (FileNotFoundError, NotADirectoryError) as error:
        raise InputError(f"cannot open {path}: {error.strerror}") from error
    except (OSError, ValueError) as error:
        raise OrbitWarpError(f"cannot read {path}: {error}") from error


def read_json_file(path: Path) -> dict[str, Any]:
    with open_result_file(path) as stream:
        return dict(json.load(stream))


def _collect_lines(stream: IO[bytes], lines: collections.deque[str], is_quiet: bool) -> None:
    for line in stream:
        lines.append(line.decode(errors="replace"))
        if not is_quiet:
            # The program blocks unless its pipe is drained, even if sys.stderr is closed or None.
            with contextlib.suppress(Exception):
                sys.stderr.write(lines[-1])


def start_program(arguments: Sequence[PathLike], **options: Any) -> subprocess.Popen[bytes]:
    """``options`` are those of ``subprocess.Popen``."""
    program = os.environ.get("ORBITWARP_PROGRAM", "orbitwarp")
    try:
        return subprocess.Popen([program, *arguments], **options)
    except FileNotFoundError as error:
        raise OrbitWarpError(
            f"cannot find the program {program!r}: add it to PATH or set ORBITWARP_PROGRAM"
        ) from error
    except OSError as error:
        if error.errno == errno.E2BIG:
            raise InputError(
                "the arguments exceed the system's limit of 128 KiB each, or its limit for their "
                "total size; put large settings in the scenario file"
            ) from error
        raise OrbitWarpError(f"cannot start the program {program!r}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"invalid argument for {arguments[0]}: {error}") from error


def create_exit_error(command: PathLike, status: int, message: str) -> OrbitWarpError:
    error_type = InputError if status == _BAD_INPUT_STATUS else OrbitWarpError
    return error_type(f"{command} exited with status {status}:\n{message.strip()}")


@contextlib.contextmanager
def open_output(*arguments: PathLike, quiet: bool = True) -> Iterator[IO[bytes]]:
    """Starts the program, and yields its standard output, which the caller reads to the end.

    If the caller raises an exception instead, the program is terminated. Unless ``quiet`` is set,
    the program's standard error is copied to ``sys.stderr``.
    """
    process = start_program(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert process.stdout is not None
    error_lines: collections.deque[str] = collections.deque(maxlen=_ERROR_LINE_COUNT)
    collector = threading.Thread(
        target=_collect_lines, args=(process.stderr, error_lines, quiet), daemon=True
    )
    with process:
        collector.start()
        try:
            yield process.stdout
            process.wait()
        finally:
            process.terminate()
            process.stdout.close()
            collector.join()
    if process.returncode != 0:
        raise create_exit_error(arguments[0], process.returncode, "".join(error_lines))


def call_program(*arguments: PathLike, quiet: bool = True) -> str:
    """Runs the program to its end, and returns its standard output."""
    with open_output(*arguments, quiet=quiet) as output:
        return output.read().decode()


def call_program_with_timeout(*arguments: PathLike, timeout_s: float | None) -> str:
    """Returns the standard output, or raises TimeoutExpired after ``timeout_s``."""
    with start_program(arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            output, message = process.communicate(timeout=timeout_s)
        finally:
            process.kill()
    if process.returncode != 0:
        raise create_exit_error(arguments[0], process.returncode, message.decode(errors="replace"))
    return output.decode()
