"""Runs the built program."""

import os
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("ORBITWARP_BUILD_DIRECTORY", REPOSITORY / "build/release"))
PROGRAM = BUILD_DIRECTORY / "bin/orbitwarp"
FAILPOINT_PROGRAM = BUILD_DIRECTORY / "bin/orbitwarp_failpoints"
SCENARIOS = REPOSITORY / "scenarios"


def run_orbitwarp(*arguments, expected_status=0, timeout_s=600, program=PROGRAM, **options):
    """Returns the completed process, after asserting its exit status."""
    result = subprocess.run(
        [program, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout_s,
        **options,
    )
    assert result.returncode == expected_status, result.stderr
    return result


def write_failpoints(directory, failpoints):
    """Activates each failpoint, which is `NAME` or `NAME=VALUE`, and returns their names."""
    values = dict(failpoint.partition("=")[::2] for failpoint in failpoints)
    for name, value in values.items():
        (Path(directory) / name).write_text(value)
    return list(values)


def wait_until(condition, timeout_s=120):
    """Polls `condition`, and returns its first true result."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(0.02)
    return result
