"""Runs the OrbitWarp simulator, and reads its results as pandas DataFrames.

Each function calls the ``orbitwarp`` program: the one that the environment variable
``ORBITWARP_PROGRAM`` names, or else the one on ``PATH``.
"""

from orbitwarp._cluster import Submission, list_statuses, submit, wait
from orbitwarp._environment import Environment
from orbitwarp._program import InputError, OrbitWarpError, SettingValue
from orbitwarp._runs import Run, replay, run
from orbitwarp._studies import Sweep, compare, sweep
from orbitwarp._tables import TableName

__all__ = [
    "Environment",
    "InputError",
    "OrbitWarpError",
    "Run",
    "SettingValue",
    "Submission",
    "Sweep",
    "TableName",
    "compare",
    "list_statuses",
    "replay",
    "run",
    "submit",
    "sweep",
    "wait",
]
