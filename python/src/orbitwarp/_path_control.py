"""The observations and actions of a policy that adds weighted paths."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitwarp._controls import ArrayFormat, RoutingControl, convert_action
from orbitwarp._episode import Arrays
from orbitwarp._program import InputError

# The limits of RoutingContext::add_path.
_MAX_PATH_WEIGHT = 1e18
_MAX_PATH_ROUTERS = 256
_MAX_TOTAL_PATH_ROUTERS = 2**25

ACTION_KEYS = ("link_weights", "paths", "path_weights")


def _flatten_paths(paths: Any) -> tuple[NDArray[Any], NDArray[Any]]:
    """Returns the routers of all paths, and the number of routers in each."""
    try:
        if isinstance(paths, np.ndarray) and paths.ndim == 2:
            # Only the -1 after the last router of a row is padding.
            is_router = np.logical_or.accumulate(paths[:, ::-1] != -1, axis=1)[:, ::-1]
            routers, lengths = paths[is_router], is_router.sum(axis=1)
        else:
            lengths = np.array([len(path) for path in paths], np.int64)
            routers = np.array([router for path in paths for router in path])
    except (TypeError, ValueError) as error:
        raise InputError(f"invalid action: paths must be sequences of node ids: {error}") from error
    if routers.size > 0 and (routers.dtype.kind not in "iu" or routers.ndim != 1):
        raise InputError(f"invalid action: expected integers in paths, found {routers.dtype}")
    return routers.astype(np.int64), lengths


def _check_paths(routers: NDArray[Any], lengths: NDArray[Any], identifiers: Arrays) -> None:
    for index in np.flatnonzero((lengths < 2) | (lengths > _MAX_PATH_ROUTERS)):
        raise InputError(
            f"invalid action: path {index} has {lengths[index]} routers, "
            f"expected 2 to {_MAX_PATH_ROUTERS}"
        )
    if len(routers) > _MAX_TOTAL_PATH_ROUTERS:
        raise InputError(
            f"invalid action: the paths have {len(routers)} routers in total, "
            f"expected at most {_MAX_TOTAL_PATH_ROUTERS}"
        )
    path_indices = np.repeat(np.arange(len(lengths)), lengths)

    def reject_routers(is_invalid: NDArray[Any], fault: str) -> None:
        for index in np.flatnonzero(is_invalid):
            raise InputError(
                f"invalid action: path {path_indices[index]} contains node {routers[index]}, "
                f"which {fault}"
            )

    can_relay = identifiers["can_relay"]
    reject_routers((routers < 0) | (routers >= len(can_relay)), "is not a router")
    is_first = np.diff(path_indices, prepend=-1) > 0
    is_last = np.roll(is_first, -1)
    is_target = routers == routers[is_last][path_indices]
    reject_routers(is_target & ~is_last, "is its target but not its last router")
    reject_routers(~is_first & ~is_last & ~can_relay[routers], "does not relay")
    link_keys = identifiers["from_node"].astype(np.int64) * len(can_relay) + identifiers["to_node"]
    has_link = np.isin(routers * len(can_relay) + np.roll(routers, -1), link_keys)
    reject_routers(~is_last & ~has_link, "has no link to the next node")


class PathControl(RoutingControl):
    def __init__(self, description: Mapping[str, Any]) -> None:
        super().__init__(description)
        demands, router_count = (description["max_demands"],), description["first_terminal"]
        router_format = ArrayFormat(demands, np.int32, -1, router_count - 1)
        self.formats |= {
            "demand_mask": ArrayFormat(demands, np.bool_, high=1),
            "demand_ingress": router_format,
            "demand_target": router_format,
            "demand_mbps": ArrayFormat(demands, np.float64),
            "demand_flow_count": ArrayFormat(demands, np.int32, high=2**31 - 2),
            "terminal_satellite": ArrayFormat(
                (description["terminal_count"],), np.int32, -1, description["satellite_count"] - 1
            ),
            "can_relay": ArrayFormat((router_count,), np.bool_, high=1),
        }
        self._max_path_bytes: int = description["max_path_bytes"]
        self._path_bytes = 0

    def begin_episode(self) -> None:
        self._path_bytes = 0

    def copy_identifiers(self, arrays: Arrays) -> Arrays:
        more_arrays = {name: arrays[name].copy() for name in ("delay_ms", "can_relay")}
        return super().copy_identifiers(arrays) | more_arrays

    def encode_action(
        self, action: Any, identifiers: Arrays, generator: np.random.Generator
    ) -> NDArray[Any]:
        """Returns the number of values, and the values that docs/formats.md defines."""
        if not isinstance(action, Mapping) or not set(action) <= set(ACTION_KEYS):
            found = list(action) if isinstance(action, Mapping) else type(action).__name__
            raise InputError(
                f"invalid action: expected a dict with keys among {ACTION_KEYS}, found {found}"
            )
        link_weights = super().encode_action(
            action.get("link_weights", identifiers["delay_ms"]), identifiers, generator
        )
        routers, lengths = _flatten_paths(action.get("paths", []))
        _check_paths(routers, lengths, identifiers)
        weights = action.get("path_weights", np.ones(len(lengths)))
        weights = convert_action(weights, lengths.shape, "iuf").astype(np.float64)
        for index in np.flatnonzero(~((weights >= 0) & (weights <= _MAX_PATH_WEIGHT))):
            raise InputError(
                f"invalid action {weights[index]} for path {index}: "
                f"expected a weight from 0 to {_MAX_PATH_WEIGHT:g}"
            )
        headers = np.column_stack([lengths, weights.view(np.int64)])
        paths = np.insert(routers, np.repeat(np.cumsum(lengths) - lengths, 2), headers.ravel())
        if self._path_bytes + paths.nbytes > self._max_path_bytes:
            raise InputError(
                f"invalid action: the paths of the episode would exceed the {self._max_path_bytes} "
                "bytes that a saved run has for them; add fewer paths, or save no output"
            )
        self._path_bytes += paths.nbytes
        return np.concatenate([np.array([len(link_weights) + len(paths)]), link_weights, paths])
