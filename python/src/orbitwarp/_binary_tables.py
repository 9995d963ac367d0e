"""Reads the output of ``export --binary`` into the column types of the CSV tables."""

from collections.abc import Iterator
from typing import IO

import numpy
import pandas  # type: ignore[import]

from orbitwarp._program import OrbitWarpError
from orbitwarp._tables import get_column_type

BINARY_TABLES = frozenset(["packets", "hops", "rtt", "tcp", "transfers"])

_SIGNATURE = "OrbitWarp table 1"
_FIELD_BYTES = 8
# A block is transposed while it is in the processor's cache.
_BLOCK_ROWS = 4096


def _read_columns(stream: IO[bytes], names: list[str], max_row_count: int) -> dict[str, bytearray]:
    """Returns the values of each column. A large bytearray grows without being copied."""
    columns = {name: bytearray() for name in names}
    row_bytes = _FIELD_BYTES * len(names)
    while block := stream.read(row_bytes * min(_BLOCK_ROWS, max_row_count)):
        # A partial row means that the program failed, which its exit status reports.
        row_count = len(block) // row_bytes
        fields = numpy.frombuffer(block, numpy.uint64, row_count * len(names))
        for name, values in zip(names, fields.reshape(row_count, len(names)).T):
            columns[name] += values.astype("uint8" if name == "outcome" else "uint64").data
        max_row_count -= row_count
    return columns


def parse_binary_chunks(stream: IO[bytes], chunk_rows: int) -> Iterator[pandas.DataFrame]:
    """Yields at least one DataFrame, unless ``stream`` lacks even the header."""
    signature, header, outcomes = (stream.readline().decode().strip() for _ in range(3))
    if not signature:
        return
    if signature != _SIGNATURE:
        raise OrbitWarpError(f"the export has the format {signature!r}, expected {_SIGNATURE!r}")
    outcome_names = pandas.Index(outcomes.split(","), dtype=get_column_type("outcome"))
    first_row = 0
    while True:
        arrays = {
            name: outcome_names.take(numpy.frombuffer(values, numpy.uint8))
            if name == "outcome"
            else numpy.frombuffer(values, get_column_type(name))
            for name, values in _read_columns(stream, header.split(","), chunk_rows).items()
        }
        index = pandas.RangeIndex(first_row, first_row + len(arrays["flow"]))
        if len(index) > 0 or first_row == 0:
            yield pandas.DataFrame(arrays, index=index, copy=False)
        if len(index) < chunk_rows:
            return
        first_row = index.stop
