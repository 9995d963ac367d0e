"""A reinforcement learning environment, in which a policy plans each epoch."""

import functools
import importlib.util
import json
import os
import secrets
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final, Literal

import numpy as np

from orbitwarp import _controls
from orbitwarp._controls import ArrayFormat, HandoverControl, RoutingControl
from orbitwarp._episode import Arrays, Episode
from orbitwarp._observation_memory import ObservationMemory
from orbitwarp._path_control import PathControl
from orbitwarp._program import (
    InputError,
    OrbitWarpError,
    PathLike,
    Settings,
    call_program,
    format_options,
    format_settings,
)
from orbitwarp._runs import Run

# Gymnasium is optional, but its functions accept only subclasses of its Env.
_BaseClass: Any = (
    importlib.import_module("gymnasium").Env if importlib.util.find_spec("gymnasium") else object
)

# A C++ scheme plans epoch k with the link counters of epoch k - 2.
_SCHEME_LOAD_AGE: Final = 2


def _is_occupied(path: Path) -> bool:
    return os.path.lexists(path) and (path.is_symlink() or not path.is_dir() or any(path.iterdir()))


class Environment(_BaseClass):  # type: ignore[misc]
    """Simulates ``scenario`` one epoch per step. docs/policies.md defines the arrays.

    ``reward`` maps the ``info`` of a step to its reward, which is otherwise 0. Finished episodes
    are saved as runs in ``output``, ``output-2`` and so on, and ``compare`` labels them ``name``.
    The observation for epoch ``k`` has the load of epoch ``k - load_age``.
    """

    NO_LINK = _controls.NO_LINK
    RANDOM_CANDIDATE = _controls.RANDOM_CANDIDATE

    def __init__(
        self,
        scenario: PathLike,
        control: Literal["handover", "routing", "paths"] = "handover",
        output: PathLike | None = None,
        settings: Settings | None = None,
        *,
        reward: Callable[[dict[str, Any]], float] | None = None,
        name: str | None = None,
        max_candidates: int | None = None,
        wrap_actions: bool = False,
        load_age: Literal[1, 2] = _SCHEME_LOAD_AGE,
        processes: int | None = None,
        render_mode: str | None = None,
    ) -> None:
        self._episode: Episode | None = None
        if render_mode is not None:
            # Libraries such as stable-baselines3 ask for "rgb_array" even if they never render.
            warnings.warn(f"render_mode={render_mode!r} is not supported", stacklevel=2)
        if load_age not in (1, _SCHEME_LOAD_AGE):
            raise InputError(f"load_age: expected 1 or {_SCHEME_LOAD_AGE}, found {load_age!r}")
        self._load_age = load_age
        self._output = None if output is None else Path(os.path.abspath(output))
        if self._output is not None and _is_occupied(self._output):
            raise InputError(f"{output} already exists; choose another output")
        self._compute_reward = reward
        policy_name = name or None
        if not name and self._output is not None:
            policy_name = os.fsencode(self._output).decode(errors="backslashreplace")
        if policy_name and load_age != _SCHEME_LOAD_AGE:
            policy_name += f" (load_age={load_age})"
        self._arguments: list[PathLike] = [
            "episode",
            Path(scenario).absolute(),
            *format_options(control=control, processes=processes, policy=policy_name),
            *format_settings(settings),
        ]
        description = json.loads(
            call_program(*self._arguments, *format_options(describe=True, output=self._output))
        )
        self._arguments += format_options(input_hash=description["input_hash"])
        for warning in description["warnings"]:
            warnings.warn(warning, stacklevel=2)
        self._control: HandoverControl | RoutingControl
        if control == "handover":
            self._control = HandoverControl(description, max_candidates, wrap_actions)
        else:
            self._control = (PathControl if control == "paths" else RoutingControl)(description)
        self.epoch_count: int = description["epoch_count"]
        self.first_terminal: int = description["first_terminal"]
        self.runs: list[Run] = []
        self._formats = self._control.formats | {
            "remaining_epochs": ArrayFormat((1,), np.int32, high=self.epoch_count)
        }
        self._first_seed: int | None = description["seed"] if "seed" in (settings or {}) else None
        self._np_random: np.random.Generator | None = None
        self._identifiers: Arrays = {}
        self._memory = ObservationMemory(self._control.shared_bytes)

    @functools.cached_property
    def observation_space(self) -> Any:
        from orbitwarp._spaces import create_observation_space

        return create_observation_space(self._formats)

    @functools.cached_property
    def action_space(self) -> Any:
        from orbitwarp._spaces import create_action_space

        return create_action_space(self._control)

    def reset(
        self, *, seed: int | None = None, options: dict[str, Any] | None = None
    ) -> tuple[Arrays, dict[str, Any]]:
        """Starts an episode whose scenario has ``seed``, and discards an unfinished one.

        By default the seed follows from the last one given here or in ``settings``. If none was
        given, it is random, so that the copies in a vector environment differ.
        """
        if options:
            raise InputError(f"reset has no options, found {options}")
        self.close()
        # Reading Gymnasium's np_random also creates _np_random, so it does not imply a reset.
        if seed is None:
            seed = self._first_seed
        if seed is None and self._np_random is not None:
            seed = int(self._np_random.integers(2**31))
        else:
            if seed is None:
                seed = secrets.randbits(31)
            if not 0 <= seed < 2**63:
                raise InputError(f"seed: expected an integer from 0 to 2**63 - 1, found {seed}")
            self._np_random, self._np_random_seed = np.random.default_rng(seed), seed
            self._first_seed = None
        # Its own stream, so that the seeds of later episodes do not depend on the actions.
        self._action_generator = np.random.default_rng([seed, 1])
        if isinstance(self._control, PathControl):
            self._control.begin_episode()
        if self._memory.is_forked:
            self._memory = ObservationMemory(self._control.shared_bytes)
        arguments = [*format_settings({"seed": seed}), *format_options(output=self._output)]
        self._episode = Episode([*self._arguments, *arguments])
        with self._close_on_error():
            self._episode.send_descriptor(self._memory.descriptor, self._control.padded_length)
            self._episode.send_array(np.array(self._load_age, np.uint64))
            observation, info = self._receive_observation(self._episode, self.epoch_count)
        return observation, {"seed": seed, **info}

    def step(self, action: Any) -> tuple[Arrays, float, bool, bool, dict[str, Any]]:
        """Simulates one epoch. An invalid action raises InputError, and can be corrected."""
        if self._episode is None:
            raise OrbitWarpError("no episode is in progress; call reset before step")
        values = self._control.encode_action(action, self._identifiers, self._action_generator)
        with self._close_on_error():
            self._episode.send_array(values)
            info, flows = self._episode.receive_message()
            info["flows"] = flows
            remaining_epochs = self.epoch_count - info["epoch"] - 1
            if remaining_epochs > 0:
                observation, more_info = self._receive_observation(self._episode, remaining_epochs)
                info |= more_info
            else:
                observation = self._finish_episode(self._episode)
        reward = float(self._compute_reward(info)) if self._compute_reward else 0.0
        return observation, reward, remaining_epochs == 0, False, info

    def close(self) -> None:
        """Ends the processes of an unfinished episode, and discards it."""
        if self._episode is not None:
            self._episode.close()
            self._episode = None

    def __enter__(self) -> "Environment":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @contextmanager
    def _close_on_error(self) -> Iterator[None]:
        """An interrupted exchange leaves the socket in the middle of a message."""
        try:
            yield
        except BaseException:
            self.close()
            raise

    def _receive_observation(
        self, episode: Episode, remaining_epochs: int
    ) -> tuple[Arrays, dict[str, Any]]:
        slot = self._memory.acquire_slot()
        episode.send_array(np.array(slot.offset, np.uint64))
        info, arrays = episode.receive_message(slot.memory)
        if slot.is_temporary:
            arrays = {name: array.copy() for name, array in arrays.items()}
        self._identifiers = self._control.copy_identifiers(arrays)
        arrays["remaining_epochs"] = np.array([remaining_epochs], np.int32)
        formats = self._formats.items()
        return {name: arrays[name].reshape(array.shape) for name, array in formats}, info

    def _finish_episode(self, episode: Episode) -> Arrays:
        """Returns the final observation, which is all padding."""
        if self._output is not None:
            self.runs.append(Run(Path(f"{self._output}{episode.wait_until_saved()}")))
        self.close()
        return {name: array.create_padding() for name, array in self._formats.items()}
