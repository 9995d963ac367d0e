"""Sweeps and comparisons."""

import json
from collections.abc import Iterable, Mapping
from pathlib import Path

import pandas  # type: ignore[import]

from orbitwarp._parents import Parent, format_source
from orbitwarp._program import (
    InputError,
    PathLike,
    Settings,
    SettingValue,
    call_program,
    format_options,
    format_settings,
    format_value,
    read_json_file,
)
from orbitwarp._runs import Run


class Sweep:
    """A directory that ``sweep`` wrote."""

    def __init__(self, directory: PathLike) -> None:
        self.directory = Path(directory).absolute()
        self.report = self.directory / "report.html"

    def __repr__(self) -> str:
        return f"Sweep({str(self.directory)!r})"

    def list_runs(self) -> pandas.DataFrame:
        """Returns one row per run: a column per varied key, ``seed``, and the Run as ``run``."""
        runs = read_json_file(self.directory / "sweep.json")["runs"]
        return pandas.DataFrame(
            {**run["settings"], "seed": run["seed"], "run": Run(self.directory / run["name"])}
            for run in runs
        )


def _format_axis(key: str, values: Iterable[SettingValue]) -> str:
    if isinstance(values, (str, bytes, Mapping)) or not isinstance(values, Iterable):
        raise InputError(f"vary[{key!r}]: expected a list of values, found {values!r}")
    return f"--vary={key}={','.join(map(format_value, values))}"


def sweep(
    scenario: Parent | PathLike,
    output: PathLike,
    *,
    at_s: float | None = None,
    vary: Mapping[str, Iterable[SettingValue]] | None = None,
    seeds: int = 1,
    settings: Settings | None = None,
    cluster: PathLike | None = None,
    processes: int | None = None,
    time_ranges: int | str | None = None,
    machines: int | None = None,
    mirrors: bool = False,
    jobs: int | None = None,
    user: str | None = None,
    label: str | None = None,
    priority: int | None = None,
    quiet: bool = False,
) -> Sweep:
    """Runs each combination of the values in ``vary`` with ``seeds`` consecutive seeds.

    Runs that ``output`` already holds are not repeated. With ``at_s``, the values act from that
    time on, and each seed simulates the time before it once. ``scenario`` can then also be a
    ``Run`` or a ``Submission``.
    """
    axes = [_format_axis(key, values) for key, values in (vary or {}).items()]
    options = format_options(
        output=output,
        seeds=seeds,
        processes=processes,
        time_ranges=time_ranges,
        machines=machines,
        mirrors=mirrors,
        jobs=jobs,
    )
    options += format_options(user=user, label=label, priority=priority)
    source = format_source(scenario, at_s, cluster)
    call_program("sweep", *source, *axes, *options, *format_settings(settings), quiet=quiet)
    return Sweep(output)


def compare(
    *sources: Run | Sweep | PathLike,
    baseline: str | Iterable[str] = (),
    report: PathLike | None = None,
    allow_unfinished: bool = False,
    from_s: float | None = None,
    to_s: float | None = None,
    regions: Mapping[str, tuple[float, float, float]] | None = None,
    metrics: PathLike | None = None,
) -> pandas.DataFrame:
    """Returns one row per traffic table, metric and variant, with a column per varied setting.

    ``baseline`` holds variant ids or ``KEY=VALUE`` strings. ``report`` is the path of an HTML
    report to write. ``regions`` maps names to a latitude, a longitude and a radius in km, and
    ``metrics`` is the path of a CSV file of your own metrics. Warnings go to ``sys.stderr``.
    """
    directories = [item.directory if isinstance(item, (Run, Sweep)) else item for item in sources]
    selectors = [baseline] if isinstance(baseline, str) else baseline
    options = [f"--baseline={selector}" for selector in selectors]
    options += format_options(format="json", output=report, allow_unfinished=allow_unfinished)
    options += format_options(from_s=from_s, to_s=to_s, metrics=metrics)
    for name, circle in (regions or {}).items():
        options.append(f"--region={name}={','.join(map(str, circle))}")
    comparison = json.loads(call_program("compare", *directories, *options, quiet=False))
    settings = {variant["id"]: variant["settings"] for variant in comparison["variants"]}
    return pandas.DataFrame({**row, **settings[row["variant"]]} for row in comparison["results"])
