"""The Gymnasium spaces of an environment. Only this module requires Gymnasium."""

import copy
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from gymnasium import spaces  # type: ignore[import]
from gymnasium.vector.utils import batch_space  # type: ignore[import]
from numpy.typing import NDArray

from orbitwarp._controls import (
    MAX_WEIGHT,
    MIN_WEIGHT,
    NO_LINK,
    RANDOM_CANDIDATE,
    ArrayFormat,
    HandoverControl,
    RoutingControl,
)
from orbitwarp._path_control import ACTION_KEYS, PathControl


class CandidateSpace(spaces.MultiDiscrete):  # type: ignore[misc]
    """Columns of candidates, and the special actions below 0."""

    def sample(self, mask: Any = None, **options: Any) -> NDArray[Any]:
        """Draws from the columns of ``observation["mask"]``, if that is ``mask``.

        Without arguments it returns RANDOM_CANDIDATE for all, which is valid in every state.
        """
        if isinstance(mask, np.ndarray):
            counts = np.maximum(np.count_nonzero(mask, axis=-1), 1)
            primary = self.np_random.integers(counts)
            if primary.shape == self.shape:
                return np.asarray(primary)
            secondary = (primary + self.np_random.integers(1, np.maximum(counts, 2))) % counts
            return np.stack([primary, np.where(counts > 1, secondary, NO_LINK)], axis=-1)
        if mask is None and not any(options.values()):
            return np.full(self.shape, RANDOM_CANDIDATE, self.dtype)
        return np.asarray(super().sample(mask, **options))


def _batch_candidate_space(space: CandidateSpace, n: int = 1) -> CandidateSpace:
    """Gymnasium's own batch is a Box, whose samples include the columns of padding."""
    return CandidateSpace(
        np.stack([space.nvec] * n),
        start=np.stack([space.start] * n),
        seed=copy.deepcopy(space.np_random),
    )


batch_space.register(CandidateSpace, _batch_candidate_space)


class PathActionSpace(spaces.Dict):  # type: ignore[misc]
    """Which paths are valid depends on the epoch, so a sample has only link weights."""

    def contains(self, action: Any) -> bool:
        return (
            isinstance(action, Mapping)
            and set(action) <= set(ACTION_KEYS)
            and all(action[key] in space for key, space in self.spaces.items() if key in action)
        )


def create_observation_space(formats: Mapping[str, ArrayFormat]) -> Any:
    return spaces.Dict(
        {
            name: spaces.Box(array.low, array.high, array.shape, array.dtype)
            for name, array in formats.items()
        }
    )


def create_action_space(control: HandoverControl | RoutingControl) -> Any:
    shape = control.action_shape
    if isinstance(control, RoutingControl):
        weights = spaces.Box(MIN_WEIGHT, MAX_WEIGHT, shape, np.float64)
        has_paths = isinstance(control, PathControl)
        return PathActionSpace({"link_weights": weights}) if has_paths else weights
    if control.wrap_actions:
        # stable-baselines3 accepts only one dimension.
        return spaces.MultiDiscrete(np.full(math.prod(shape), control.padded_length))
    return CandidateSpace(
        np.full(shape, control.padded_length - RANDOM_CANDIDATE),
        start=np.full(shape, RANDOM_CANDIDATE),
    )
