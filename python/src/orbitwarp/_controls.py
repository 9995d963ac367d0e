"""The observations and actions of each kind of control."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from orbitwarp._episode import Arrays
from orbitwarp._program import InputError

NO_LINK = -1
RANDOM_CANDIDATE = -2

MIN_WEIGHT = 1e-6
MAX_WEIGHT = 1e9
_UNITS_PER_WEIGHT = 1e6
_MAX_CELL = 2**31 - 2
_MAX_FLOAT = float(np.finfo(np.float32).max)


class ArrayFormat(NamedTuple):
    """``low`` is also the value of the padding."""

    shape: tuple[int, ...]
    dtype: type[Any] = np.float32
    low: float = 0
    high: float = _MAX_FLOAT

    def create_padding(self) -> NDArray[Any]:
        if self.low == 0:
            # Unlike np.full, this writes no memory.
            return np.zeros(self.shape, self.dtype)
        return np.full(self.shape, self.low, self.dtype)


def _convert_to_array(action: ArrayLike) -> NDArray[Any]:
    try:
        return np.asarray(action)
    except ValueError as error:
        raise InputError(f"invalid action: {error}") from error


def convert_action(action: ArrayLike, shape: tuple[int, ...], dtype_kinds: str) -> NDArray[Any]:
    values = _convert_to_array(action)
    if values.shape != shape or values.dtype.kind not in dtype_kinds:
        element_name = "numbers" if "f" in dtype_kinds else "integers"
        raise InputError(
            f"invalid action: expected {element_name} of shape {shape}, "
            f"found {values.dtype} of shape {values.shape}"
        )
    return values


class HandoverControl:
    def __init__(
        self, description: Mapping[str, Any], max_candidates: int | None, wrap_actions: bool
    ) -> None:
        if max_candidates is None:
            max_candidates = description["max_candidates"]
        if max_candidates not in range(1, description["satellite_count"] + 1):
            raise InputError(
                f"max_candidates: expected an integer from 1 to {description['satellite_count']}, "
                f"the number of satellites, found {max_candidates!r}"
            )
        self.padded_length = int(max_candidates)
        self.wrap_actions = wrap_actions
        self._first_terminal: int = description["first_terminal"]
        self._max_terminal_count: int = description["max_terminals_per_satellite"]
        terminals, satellites = description["terminal_count"], description["satellite_count"]
        antennas = description["antenna_count"]
        self.action_shape = (terminals,) if antennas == 1 else (terminals, antennas)
        candidates = (terminals, self.padded_length)
        self.formats = {
            "mask": ArrayFormat(candidates, np.bool_, high=1),
            "satellite": ArrayFormat(candidates, np.int32, -1, satellites - 1),
            "elevation_deg": ArrayFormat(candidates, high=90),
            "range_km": ArrayFormat(candidates),
            "remaining_visibility_s": ArrayFormat(candidates),
            "load": ArrayFormat(candidates, high=1),
            "rate_mbps": ArrayFormat(candidates),
            "candidate_count": ArrayFormat((terminals,), np.int32, high=self.padded_length),
            "current": ArrayFormat((terminals,), np.int32, -1, self.padded_length - 1),
            "terminal_bytes": ArrayFormat((terminals,)),
            "terminal_count": ArrayFormat((satellites,), np.int32, high=terminals),
            "gateway_count": ArrayFormat((satellites,), np.int32, high=self._first_terminal),
        }
        if description["has_beams"]:
            self.formats |= {
                "cell": ArrayFormat((terminals,), np.int32, high=_MAX_CELL),
                "cell_count": ArrayFormat((satellites,), np.int32, high=terminals),
                "beam_count": ArrayFormat((satellites,), high=terminals),
            }
        # The arrays by terminal and column, and a private copy of "satellite".
        dtypes = [array.dtype for array in self.formats.values() if array.shape == candidates]
        cell_bytes = sum(np.dtype(dtype).itemsize for dtype in [*dtypes, np.int32])
        self.shared_bytes: int = terminals * self.padded_length * cell_bytes

    def copy_identifiers(self, arrays: Arrays) -> Arrays:
        """Returns what ``encode_action`` needs of an observation, which the policy may change."""
        return {
            "candidates": arrays["private_satellite"].reshape(-1, self.padded_length),
            "counts": arrays["candidate_count"].reshape(-1, 1).copy(),
        }

    def encode_action(
        self, action: ArrayLike, identifiers: Arrays, generator: np.random.Generator
    ) -> NDArray[Any]:
        """Returns the satellite of each antenna. Raises InputError if ``action`` is invalid."""
        candidates, counts = identifiers["candidates"], identifiers["counts"]
        values = _convert_to_array(action)
        is_flat = values.shape == (math.prod(self.action_shape),)
        shape = values.shape if is_flat else self.action_shape
        columns = convert_action(values, shape, "iu").reshape(len(candidates), -1)
        if self.wrap_actions:
            self._check_range(columns, 0, np.full_like(counts, self.padded_length), "columns")
            is_optional = np.full(columns.shape, True)
            resolved = columns.astype(np.int64) % np.maximum(counts, 1)
        else:
            advice = "a policy that ignores the mask needs wrap_actions=True"
            self._check_range(columns, RANDOM_CANDIDATE, counts, f"candidates; {advice}")
            is_optional = columns == RANDOM_CANDIDATE
            resolved = columns.astype(np.int64)
            draw_counts = np.broadcast_to(np.maximum(counts, 1), columns.shape)[is_optional]
            resolved[is_optional] = generator.integers(draw_counts)
        satellites = np.take_along_axis(candidates, resolved, axis=1)
        satellites[resolved == NO_LINK] = NO_LINK
        self._remove_duplicates(satellites, is_optional)
        self._apply_terminal_limit(satellites, is_optional)
        return satellites

    def _check_range(
        self, columns: NDArray[Any], minimum: int, counts: NDArray[Any], suffix: str
    ) -> None:
        # Column 0 is valid without candidates, because argmax returns it for an empty row.
        for row, antenna in np.argwhere((columns < minimum) | (columns >= np.maximum(counts, 1))):
            raise InputError(
                f"invalid action {columns[row, antenna]} for {self._format_terminal(row)}, "
                f"which has {counts[row, 0]} {suffix}"
            )

    def _remove_duplicates(self, satellites: NDArray[Any], is_optional: NDArray[Any]) -> None:
        if satellites.shape[1] == 1:
            return
        is_duplicate = (satellites[:, 0] == satellites[:, 1]) & (satellites[:, 0] != NO_LINK)
        for row in np.flatnonzero(is_duplicate & ~is_optional.any(axis=1)):
            raise InputError(
                f"invalid action for {self._format_terminal(row)}: "
                f"both antennas choose satellite {satellites[row, 0]}"
            )
        satellites[is_duplicate, 1] = NO_LINK

    def _apply_terminal_limit(self, satellites: NDArray[Any], is_optional: NDArray[Any]) -> None:
        """Removes the optional choices that exceed the limit, those of the last terminals first."""
        if self._max_terminal_count >= len(satellites):
            return
        order = np.lexsort((is_optional.ravel(), satellites.ravel()))
        chosen = satellites.ravel()[order]
        ranks = np.arange(len(order)) - np.searchsorted(chosen, chosen)
        excess = order[(ranks >= self._max_terminal_count) & (chosen != NO_LINK)]
        for index in excess[~is_optional.ravel()[excess]]:
            raise InputError(
                f"invalid action for {self._format_terminal(index // satellites.shape[1])}: "
                f"satellite {satellites.flat[index]} has reached "
                f"handover.max_terminals_per_satellite = {self._max_terminal_count}"
            )
        satellites.flat[excess] = NO_LINK

    def _format_terminal(self, row: int) -> str:
        return f"terminal {row} (node {self._first_terminal + row})"


class RoutingControl:
    def __init__(self, description: Mapping[str, Any]) -> None:
        self.padded_length: int = description["max_links"]
        links = self.action_shape = (self.padded_length,)
        node_format = ArrayFormat(links, np.int32, -1, description["first_terminal"] - 1)
        self.formats = {
            "mask": ArrayFormat(links, np.bool_, high=1),
            "from_node": node_format,
            "to_node": node_format,
            "delay_ms": ArrayFormat(links, np.float64),
            "rate_mbps": ArrayFormat(links),
            "is_new": ArrayFormat(links, np.bool_, high=1),
            "utilization": ArrayFormat(links, high=1),
            "drops": ArrayFormat(links),
            "max_queue_ms": ArrayFormat(links),
        }
        self.shared_bytes = 0

    def copy_identifiers(self, arrays: Arrays) -> Arrays:
        return {name: arrays[name].copy() for name in ("from_node", "to_node")}

    def encode_action(
        self, action: ArrayLike, identifiers: Arrays, generator: np.random.Generator
    ) -> NDArray[Any]:
        """Returns the integer weight of each link. Raises InputError if ``action`` is invalid."""
        from_nodes, to_nodes = identifiers["from_node"], identifiers["to_node"]
        weights = convert_action(action, self.action_shape, "iuf")[from_nodes >= 0]
        units: NDArray[Any] = np.rint(weights.astype(np.float64) * _UNITS_PER_WEIGHT)
        for row in np.flatnonzero(~((units >= 1) & (weights <= MAX_WEIGHT))):
            raise InputError(
                f"invalid action {weights[row]} for link {row} (from node {from_nodes[row]} to "
                f"node {to_nodes[row]}): expected a weight from {MIN_WEIGHT:g} to {MAX_WEIGHT:g}"
            )
        return units.astype(np.int64)
