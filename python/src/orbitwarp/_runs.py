"""Runs a scenario on this machine, and reads run directories."""

import io
import json
import sys
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import IO, Any

import pandas  # type: ignore[import]

from orbitwarp._binary_tables import BINARY_TABLES, parse_binary_chunks
from orbitwarp._parents import Parent, format_source, locate_parent
from orbitwarp._program import (
    InputError,
    PathLike,
    Settings,
    call_program,
    format_options,
    format_settings,
    open_output,
    open_result_file,
    read_json_file,
)
from orbitwarp._tables import StatisticsName, TableName, parse_chunks

_DEFAULT_CHUNK_ROWS = 1_000_000
_SUMMARY_PATH = "stats/summary.json"


class Run(Parent):
    """A directory that ``run``, ``replay``, ``fetch`` or ``sweep`` wrote."""

    def __init__(self, directory: PathLike) -> None:
        self.directory = Path(directory).absolute()

    def __repr__(self) -> str:
        return f"Run({str(self.directory)!r})"

    def _locate_run(self) -> tuple[PathLike, None]:
        return self.directory, None

    def read_summary(self) -> dict[str, Any]:
        """Returns ``stats/summary.json``."""
        return self._read_derived_json(_SUMMARY_PATH)

    def read_execution(self) -> dict[str, Any]:
        """Returns ``run.json``."""
        return self._read_derived_json("run.json")

    def explain(
        self,
        *,
        flow: int | None = None,
        top: int | None = None,
        from_s: float | None = None,
        to_s: float | None = None,
    ) -> dict[str, Any]:
        """Returns where and why the packets of one or all flows were dropped or queued."""
        options = format_options(flow=flow, top=top, from_s=from_s, to_s=to_s, json=True)
        return dict(json.loads(call_program("explain", self.directory, *options)))

    def profile(self) -> dict[str, Any]:
        """Returns where the wall time went, by phase and by machine."""
        return dict(json.loads(call_program("profile", self.directory, "--json")))

    def read_statistics(self, name: StatisticsName) -> pandas.DataFrame:
        """Returns ``stats/<name>.csv``."""
        is_stale = self._has_stale_statistics()
        with self._open_derived_file(f"stats/{name}.csv", is_stale) as stream:
            names = [] if is_stale else self._list_unescaped_names()
            return pandas.concat(parse_chunks(stream, _DEFAULT_CHUNK_ROWS, names))

    def _has_stale_statistics(self) -> bool:
        """A run writes ``stats/`` only when its process ends, which SIGKILL prevents."""
        manifest_path = self.directory / "manifest.json"
        summary_path = self.directory / _SUMMARY_PATH
        if not manifest_path.exists():
            return False
        summary = read_json_file(summary_path) if summary_path.exists() else {}
        return summary.get("simulated_ns") != read_json_file(manifest_path).get("committed_ns")

    def _open_derived_file(self, path: str, is_stale: bool) -> AbstractContextManager[IO[bytes]]:
        if is_stale:
            return io.BytesIO(call_program("derive", self.directory, path).encode())
        return open_result_file(self.directory / path)

    def _read_derived_json(self, path: str) -> dict[str, Any]:
        with self._open_derived_file(path, self._has_stale_statistics()) as stream:
            return dict(json.load(stream))

    def _list_unescaped_names(self) -> list[str]:
        """Before format version 4, ``stats/`` did not escape a name's leading apostrophe."""
        if not (self.directory / _SUMMARY_PATH).exists():
            return []
        summary = read_json_file(self.directory / _SUMMARY_PATH)
        tables = summary["traffic"] if summary["format_version"] < 4 else []
        return [table["name"] for table in tables]

    def read_table(
        self,
        name: TableName,
        *,
        from_s: float | None = None,
        to_s: float | None = None,
        flow: int | None = None,
    ) -> pandas.DataFrame:
        """Returns the rows of an ``export`` table in ``[from_s, to_s)``, of one or all flows."""
        # One binary chunk needs half the memory of concatenated ones.
        row_count = sys.maxsize if name in BINARY_TABLES else _DEFAULT_CHUNK_ROWS
        first_chunk, *other_chunks = self.read_chunks(
            name, from_s=from_s, to_s=to_s, flow=flow, chunk_rows=row_count
        )
        return pandas.concat([first_chunk, *other_chunks]) if other_chunks else first_chunk

    def read_chunks(
        self,
        name: TableName,
        *,
        from_s: float | None = None,
        to_s: float | None = None,
        flow: int | None = None,
        chunk_rows: int = _DEFAULT_CHUNK_ROWS,
    ) -> Iterator[pandas.DataFrame]:
        """Yields the rows of ``read_table`` in DataFrames of at most ``chunk_rows`` rows."""
        if chunk_rows < 1:
            raise InputError(f"chunk_rows is {chunk_rows}, expected at least 1")
        is_binary = name in BINARY_TABLES
        options = format_options(from_s=from_s, to_s=to_s, flow=flow, binary=is_binary)
        with open_output("export", self.directory, name, *options) as stream:
            if is_binary:
                yield from parse_binary_chunks(stream, chunk_rows)
            else:
                yield from parse_chunks(stream, chunk_rows)


def run(
    scenario: Parent | PathLike,
    output: PathLike,
    *,
    at_s: float | None = None,
    settings: Settings | None = None,
    processes: int | None = None,
    time_ranges: int | str | None = None,
    sync: str | None = None,
    partition: str | None = None,
    keep_interval_s: float | None = None,
    resume: bool = False,
    quiet: bool = False,
) -> Run:
    """Simulates ``scenario`` on this machine. ``settings`` maps dotted keys to new values.

    If ``scenario`` is a ``Run`` or a ``Submission``, the result is its branch, and ``settings`` act
    from ``at_s`` on.
    """
    options = format_options(
        output=output,
        processes=processes,
        time_ranges=time_ranges,
        sync=sync,
        partition=partition,
        keep_interval_s=keep_interval_s,
        resume=resume,
    )
    source = format_source(scenario, at_s, None)
    call_program("run", *source, *options, *format_settings(settings), quiet=quiet)
    return Run(output)


def replay(
    parent: Parent | PathLike,
    output: PathLike,
    *,
    from_s: float,
    to_s: float,
    flows: Iterable[int] = (),
    traffic: str | Iterable[str] = (),
    nodes: Iterable[int] = (),
    region: tuple[float, float, float] | None = None,
    cluster: PathLike | None = None,
    locally: bool = False,
    processes: int | None = None,
    machines: int | None = None,
    quiet: bool = False,
) -> Run:
    """Recomputes ``[from_s, to_s)`` of ``parent``, with every packet and hop.

    ``region`` is a latitude, a longitude and a radius in km. A ``Submission`` is replayed on its
    cluster, unless ``locally`` is set.
    """
    name, cluster = locate_parent(parent, cluster)
    options = format_options(output=output, from_s=from_s, to_s=to_s)
    options += format_options(cluster=cluster, locally=locally)
    options += format_options(processes=processes, machines=machines)
    options += format_options(region=",".join(map(str, region)) if region else None)
    options += [f"--flow={flow}" for flow in flows] + [f"--node={node}" for node in nodes]
    table_names = [traffic] if isinstance(traffic, str) else traffic
    options += [f"--traffic={table_name}" for table_name in table_names]
    call_program("replay", name, *options, quiet=quiet)
    return Run(output)
