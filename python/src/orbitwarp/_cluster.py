"""Runs a scenario on a cluster."""

import dataclasses
import json
import math
import subprocess
import time
from typing import Any

from orbitwarp._parents import Parent, format_source, locate_parent
from orbitwarp._program import (
    OrbitWarpError,
    PathLike,
    Settings,
    call_program,
    call_program_with_timeout,
    format_options,
    format_settings,
)
from orbitwarp._runs import Run

_POLL_INTERVAL_S = 0.5
# A status request gets this long even at the deadline, so that timeout_s=0 finds a finished run.
_MIN_STATUS_TIMEOUT_S = 10
# Far above the time after which the program reports an unreachable cluster.
_MAX_STATUS_TIMEOUT_S = 86_400


@dataclasses.dataclass(frozen=True)
class Submission(Parent):
    """A run on the cluster that the file ``cluster``, or else ``ORBITWARP_CLUSTER``, describes."""

    run_id: str
    cluster: PathLike | None = None

    def get_status(self) -> dict[str, Any]:
        """Returns the output of ``status --json``."""
        return self._request_status(None)

    def profile(self) -> dict[str, Any]:
        """Returns where the wall time went so far, by phase and by machine."""
        return dict(json.loads(self._call_command("profile", "--json")))

    def fetch(self, output: PathLike, *, checkpoints: bool = False) -> Run:
        """Copies all that is saved so far to ``output``, and with ``checkpoints`` the kept ones."""
        self._call_command("fetch", *format_options(output=output, checkpoints=checkpoints))
        return Run(output)

    def cancel(self) -> None:
        """Stops the run, and keeps its saved output."""
        self._call_command("cancel")

    def delete(self) -> None:
        """Removes the run and its output from the cluster."""
        self._call_command("delete")

    def _locate_run(self) -> tuple[str, PathLike | None]:
        return self.run_id, self.cluster

    def _call_command(self, command: str, *options: str) -> str:
        return call_program(command, self.run_id, *format_options(cluster=self.cluster), *options)

    def _request_status(self, timeout_s: float | None) -> dict[str, Any]:
        arguments = ["status", self.run_id, *format_options(cluster=self.cluster, json=True)]
        return dict(json.loads(call_program_with_timeout(*arguments, timeout_s=timeout_s)))


def submit(
    scenario: Parent | PathLike,
    *,
    at_s: float | None = None,
    cluster: PathLike | None = None,
    settings: Settings | None = None,
    processes: int | None = None,
    time_ranges: int | str | None = None,
    machines: int | None = None,
    mirrors: bool = False,
    sync: str | None = None,
    partition: str | None = None,
    keep_interval_s: float | None = None,
    user: str | None = None,
    label: str | None = None,
    priority: int | None = None,
) -> Submission:
    """Queues ``scenario``, and returns once the cluster has accepted it.

    If ``scenario`` is a ``Submission`` or a ``Run``, the result is its branch, and ``settings`` act
    from ``at_s`` on.
    """
    cluster = locate_parent(scenario, cluster)[1]
    options = format_options(
        keep_interval_s=keep_interval_s,
        processes=processes,
        time_ranges=time_ranges,
        machines=machines,
        mirrors=mirrors,
        sync=sync,
        partition=partition,
    )
    options += format_options(user=user, label=label, priority=priority)
    source = format_source(scenario, at_s, cluster)
    run_id = call_program("submit", *source, *options, *format_settings(settings)).strip()
    return Submission(run_id, cluster)


def list_statuses(
    *,
    cluster: PathLike | None = None,
    user: str | None = None,
    label: str | None = None,
    state: str | None = None,
) -> list[dict[str, Any]]:
    """Returns the output of ``status --all --json`` for the runs that match all given filters."""
    options = format_options(cluster=cluster, user=user, label=label, state=state)
    return list(json.loads(call_program("status", "--all", "--json", *options)))


def wait(submission: Submission, *, timeout_s: float = math.inf) -> dict[str, Any]:
    """Returns the status of ``submission`` once it has finished.

    Raises OrbitWarpError if it fails or is cancelled, and TimeoutError after ``timeout_s``.
    """
    deadline = time.monotonic() + timeout_s
    while True:
        remaining_s = min(deadline - time.monotonic(), _MAX_STATUS_TIMEOUT_S)
        try:
            status = submission._request_status(max(_MIN_STATUS_TIMEOUT_S, remaining_s))
        except subprocess.TimeoutExpired:
            raise TimeoutError(
                f"the cluster returned no status of run {submission.run_id} "
                f"within timeout_s={timeout_s}"
            ) from None
        if status["state"] == "finished":
            return status
        description = f"run {submission.run_id} is {status['state']}"
        if status["state"] in ("failed", "cancelled"):
            raise OrbitWarpError(f"{description}: {status['reason']}")
        if time.monotonic() >= deadline:
            raise TimeoutError(f"{description} after timeout_s={timeout_s}")
        time.sleep(_POLL_INTERVAL_S)
