"""Runs programs and saves plots for the validation scripts."""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

VALIDATION_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = VALIDATION_DIRECTORY.parents[1]
ORBITWARP = REPOSITORY / "build/release/bin/orbitwarp"


def create_parser(description: str, has_plot: bool = True) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    if has_plot:
        parser.add_argument("--plot", type=Path, help="image file to write")
    return parser


def run_command(*arguments: object) -> str:
    """Returns the standard output. A failure raises RuntimeError with the standard error."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


@contextmanager
def run_scenario(scenario: Path, settings: Mapping[str, object]) -> Iterator[Path]:
    """Yields the temporary output directory of a run on one process."""
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory) / "output"
        overrides = [f"--set={key}={value}" for key, value in settings.items()]
        run_command(
            ORBITWARP, "run", scenario, "--processes=1", "--output", output_directory, *overrides
        )
        yield output_directory


def measure_totals(scenario: Path, settings: Mapping[str, object]) -> Any:
    """Returns the `total` object of a run's summary."""
    with run_scenario(scenario, settings) as output_directory:
        return json.loads((output_directory / "stats/summary.json").read_text())["total"]
