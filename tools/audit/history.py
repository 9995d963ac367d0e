"""The record of what clients sent to a cluster and received, and of the injected faults.

Both are files of JSON objects, one per line, with the fields of the classes below. All times are
Unix times in seconds.
"""

import dataclasses
import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ENDED_STATES = ("finished", "failed", "cancelled")


@dataclass
class Operation:
    """One invocation of the program."""

    # submit, status, fetch, delete, or reference for a fault-free local run. record_branches.py
    # adds parent, replay and replay-reference.
    command: str
    # The scenario and options, as given to `submit`.
    workload: str
    run_id: str = ""
    start_s: float = 0
    end_s: float = 0
    # Zero exit status: the JSON of `status`, or the fingerprint of an output directory.
    result: dict[str, Any] = field(default_factory=dict)
    exit_status: int = 0
    error: str = ""
    # The --key of a submission.
    key: str = ""


@dataclass
class Fault:
    kind: str
    # When the fault was in effect, and when its repair began.
    start_s: float
    end_s: float = math.inf
    # The nodes whose workers the fault kills, pauses or cuts off.
    nodes: list[str] = field(default_factory=list)
    # If not 0, the fault affects only this worker.
    pid: int = 0
    # Whether those workers execute nothing until end_s, as after SIGSTOP or SIGKILL.
    stops_workers: bool = False
    # Whether two or more nodes may be unavailable or lose data, so that both copies may be gone.
    affects_both_copies: bool = False

    def affects_run(self, status: dict[str, Any]) -> bool:
        """Whether the fault reaches all copies of some machine."""
        affected_nodes = {
            worker["node"]
            for worker in status["workers"]
            if worker["node"] in self.nodes and self.pid in (0, worker["pid"])
        }
        for mirror in status.get("mirrors", []):
            copy_nodes = {mirror["node"], mirror["mirror_node"]}
            if not copy_nodes <= affected_nodes:
                affected_nodes -= copy_nodes
        return bool(affected_nodes)


@dataclass
class RunHistory:
    """The operations on one accepted run, ordered by start time."""

    submission: Operation
    operations: list[Operation]

    def list_successes(self, *commands: str) -> list[Operation]:
        return [
            operation
            for operation in self.operations
            if operation.command in commands and operation.exit_status == 0
        ]


def append_record(path: Path, record: Operation | Fault) -> None:
    """Safe for concurrent callers, because the line is one write in append mode."""
    with path.open("ab", buffering=0) as file:
        file.write(json.dumps(dataclasses.asdict(record)).encode() + b"\n")


def read_operations(path: Path) -> list[Operation]:
    operations = [Operation(**json.loads(line)) for line in path.read_text().splitlines()]
    return sorted(operations, key=lambda operation: operation.start_s)


def read_faults(path: Path) -> list[Fault]:
    return [Fault(**json.loads(line)) for line in path.read_text().splitlines()]


def group_by_run(operations: list[Operation]) -> list[RunHistory]:
    runs = {
        operation.run_id: RunHistory(operation, [])
        for operation in operations
        if operation.command == "submit" and operation.exit_status == 0
    }
    for operation in operations:
        if operation.run_id in runs:
            runs[operation.run_id].operations.append(operation)
    return list(runs.values())
