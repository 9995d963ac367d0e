"""Parses the program's CSV tables with fixed column types."""

from collections.abc import Collection, Iterator
from typing import IO, Literal, TypeAlias

import pandas  # type: ignore[import]

TableName: TypeAlias = Literal[
    "nodes",
    "links",
    "transmitters",
    "beams",
    "handovers",
    "positions",
    "packets",
    "hops",
    "rtt",
    "tcp",
    "transfers",
    "series",
]
StatisticsName: TypeAlias = Literal["epochs", "flows", "delay_histogram", "flow_metrics"]

# Every other column is int64. Type inference would turn a column with an empty field into floats,
# and would give the chunks of one table different types.
_COLUMNS_BY_TYPE = {
    "uint64": ["packet"],
    "Int64": [
        "cell",
        "from_satellite",
        "to_satellite",
        "min_delay_ns",
        "mean_delay_ns",
        "max_delay_ns",
        "jitter_ns",
    ],
    "float64": [
        "latitude_deg",
        "longitude_deg",
        "altitude_m",
        "altitude_km",
        "stretch",
        "utilization",
        "peak_link_utilization",
    ],
    "str": ["kind", "name", "outcome", "traffic", "digest"],
}
_COLUMN_TYPES = {name: dtype for dtype, names in _COLUMNS_BY_TYPE.items() for name in names}

# The apostrophe that keeps a name from being a formula in a spreadsheet.
_FORMULA_ESCAPE = r"^'(?='*[=+\-@\t\r])"


def get_column_type(name: str) -> str:
    """Returns the pandas type of the column ``name``."""
    return _COLUMN_TYPES.get(name, "int64")


def parse_chunks(
    stream: IO[bytes], chunk_rows: int, unescaped_names: Collection[str] = ()
) -> Iterator[pandas.DataFrame]:
    """Yields at least one DataFrame, unless ``stream`` lacks even the header row.

    A field that is among ``unescaped_names`` keeps its leading apostrophe.
    """
    header = stream.readline().decode().strip()
    if not header:
        return
    types = {name: get_column_type(name) for name in header.split(",")}
    if {"to_node", "rate_bps"} <= types.keys():
        types["to_node"] = "Int64"  # Empty for a shared downlink.
    chunks = pandas.read_csv(
        stream,
        names=list(types),
        dtype=types,
        chunksize=chunk_rows,
        float_precision="round_trip",
        keep_default_na=False,
        na_values={name: [""] for name, dtype in types.items() if dtype in ("Int64", "float64")},
    )
    for chunk in chunks:
        for name in {"name", "traffic"} & set(types):
            values = chunk[name].str.replace(_FORMULA_ESCAPE, "", regex=True)
            chunk[name] = chunk[name].where(chunk[name].isin(unescaped_names), values)
        yield chunk
