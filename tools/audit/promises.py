"""Checks the record of one run against the cluster's promises. Each check yields its violations."""

import re
from collections.abc import Iterator

from history import Fault, Operation, RunHistory, group_by_run

EXIT_UNKNOWN_RUN = 2
MISSING_COPY_MESSAGE = "no node that is up has a copy"
DIGEST_MISMATCH_MESSAGE = "has the digest"
RECOMPUTATION_REASON = "both copies are lost"
# Progress made before a worker stopped has reached the status within this time.
PROGRESS_DELAY_S = 3
# A stopped machine reports nothing more, and its runs replay after 3 s.
MACHINE_PROGRESS_DELAY_S = 0.5
# Twice the target, so that a loaded machine does not fail a check of correctness.
HALT_TIMEOUT_S = 6
# An unresponsive process counts as lost after at most 11 s.
REPLACEMENT_TIMEOUT_S = 14
# By a pattern in the workload: the mode that it forces. The first match applies.
FORCED_MODES = {
    r"--time-ranges[ =](?!1\b)": "time_ranges",
    r"--halo-ms[ =]all": "replicated",
    r"--halo-ms[ =]": "partitioned",
}


def find_forced_mode(run: RunHistory) -> str | None:
    for pattern, mode in FORCED_MODES.items():
        if re.search(pattern, run.submission.workload):
            return mode
    return None


def check_run_is_kept(run: RunHistory) -> Iterator[str]:
    for operation in run.operations:
        is_repeated = operation.key != "" and operation.key == run.submission.key
        if operation.command == "submit" and operation is not run.submission and not is_repeated:
            yield "duplicate id: two submissions received it"
        if operation.exit_status == EXIT_UNKNOWN_RUN:
            yield f"vanished at {operation.start_s:.3f}: {operation.error}"
    statuses = run.list_successes("status")
    last_status = statuses[-1].result if statuses else {"state": "unknown", "reason": "no status"}
    if last_status["state"] != "finished":
        yield f"not finished: the last state is {last_status['state']} ({last_status['reason']})"


def check_key_creates_one_run(run: RunHistory, runs: list[RunHistory]) -> Iterator[str]:
    for other in runs:
        if other is not run and run.submission.key and other.submission.key == run.submission.key:
            yield f"duplicate run: its key also created {other.submission.run_id}"


def check_committed_time_increases(run: RunHistory) -> Iterator[str]:
    """Concurrent operations are unordered. Any other pair must agree with real time."""
    observations = run.list_successes("status", "fetch")
    pending = sorted(observations, key=lambda operation: operation.end_s, reverse=True)
    floor_ns = 0
    for operation in observations:
        while pending[-1].end_s < operation.start_s:
            floor_ns = max(floor_ns, pending.pop().result["committed_ns"])
        if operation.result["committed_ns"] < floor_ns:
            yield (
                f"committed time fell from {floor_ns} to {operation.result['committed_ns']} "
                f"in the {operation.command} at {operation.start_s:.3f}"
            )


def list_statuses_with_stopped_worker(run: RunHistory, fault: Fault) -> list[Operation]:
    delay_s = PROGRESS_DELAY_S if fault.pid else MACHINE_PROGRESS_DELAY_S
    return [
        status
        for status in run.list_successes("status")
        if fault.stops_workers
        and fault.start_s + delay_s < status.start_s
        and status.end_s < fault.end_s
        and fault.affects_run(status.result)
    ]


def check_stopped_worker_halts_run(run: RunHistory, fault: Fault) -> Iterator[str]:
    """While a run lists a stopped worker, it is halted at the time that the worker reached.

    A later time range halts nothing, but must be replaced.
    """
    statuses = list_statuses_with_stopped_worker(run, fault)
    for status in statuses:
        if find_forced_mode(run) == "time_ranges":
            if status.start_s > fault.start_s + REPLACEMENT_TIMEOUT_S:
                yield f"range not replaced at {status.start_s:.3f}, during {fault.kind}"
            continue
        reached_ns = statuses[0].result["simulated_ns"]
        if status.result["committed_ns"] > reached_ns:
            yield (
                f"committed time passed a stopped worker: {status.result['committed_ns']} is after "
                f"{reached_ns} at {status.start_s:.3f}, during {fault.kind}"
            )
        if status.result["state"] == "running" and status.start_s > fault.start_s + HALT_TIMEOUT_S:
            yield f"not halted {status.start_s - fault.start_s:.1f} s after {fault.kind}"


def check_halt_states_its_cause(run: RunHistory) -> Iterator[str]:
    for status in run.list_successes("status"):
        if status.result["state"] == "halted" and status.result["reason"] in ("", "starting"):
            yield f"halted without a cause at {status.start_s:.3f}"
            return


def check_status_is_consistent(run: RunHistory) -> Iterator[str]:
    mode = find_forced_mode(run)
    for status in run.list_successes("status"):
        result = status.result
        if result["committed_ns"] > result["simulated_ns"]:
            yield f"committed time is after simulated time at {status.start_s:.3f}"
        if result["state"] == "finished" and result["committed_ns"] != result["duration_ns"]:
            yield f"finished before its end at {status.start_s:.3f}"
        if mode and result["simulated_ns"] > 0 and result["mode"] != mode:
            yield f"wrong mode at {status.start_s:.3f}: {result['mode']}, expected {mode}"


def check_output_is_immutable(run: RunHistory) -> Iterator[str]:
    first_hashes: dict[str, str] = {}
    for fetch in run.list_successes("fetch"):
        hashes = {f"object {name}": value for name, value in fetch.result["objects"].items()}
        for table, blocks in fetch.result["blocks"].items():
            hashes |= {f"block {index} of {table}": value for index, value in enumerate(blocks)}
        for name, value in hashes.items():
            if first_hashes.setdefault(name, value) != value:
                yield f"output changed: {name} in the fetch at {fetch.start_s:.3f}"
                break


def check_output_equals_reference(run: RunHistory, reference: Operation | None) -> Iterator[str]:
    """Every fetch is a prefix of the fault-free output, and the last one is all of it."""
    if reference is None:
        yield f"no reference: no fault-free run of '{run.submission.workload}' succeeded"
        return
    fetches = run.list_successes("fetch")
    for fetch in fetches:
        for table, blocks in fetch.result["blocks"].items():
            if blocks != reference.result["blocks"][table][:len(blocks)]:
                yield f"wrong result: {table} in the fetch at {fetch.start_s:.3f}"
    if not fetches or fetches[-1].result["totals"] != reference.result["totals"]:
        yield "wrong result: the last fetch differs from the fault-free run"


def check_output_survives_one_node(run: RunHistory, faults: list[Fault]) -> Iterator[str]:
    """Recomputation restores lost output, so a loss shows only in the answers meanwhile."""
    first_double_fault_s = min(
        (
            fault.start_s
            for fault in faults
            if fault.affects_both_copies and fault.end_s > run.submission.start_s
        ),
        default=float("inf"),
    )
    for operation in run.operations:
        message = operation.error or operation.result.get("reason", "")
        is_loss = MISSING_COPY_MESSAGE in message or RECOMPUTATION_REASON in message
        if is_loss and operation.end_s < first_double_fault_s:
            yield f"saved output lost at {operation.start_s:.3f}: {message}"
            return


def check_replays_equal_reference(operations: list[Operation]) -> Iterator[str]:
    """A replay may fail, because its parent is deleted meanwhile, but not with other digests."""
    references = {
        operation.workload: operation.result
        for operation in operations
        if operation.command == "replay-reference"
    }
    for replay in operations:
        if replay.command == "replay" and (
            DIGEST_MISMATCH_MESSAGE in replay.error
            or (replay.exit_status == 0 and replay.result != references.get(replay.workload))
        ):
            yield f"wrong result: the replay at {replay.start_s:.3f}"


def find_violations(operations: list[Operation], faults: list[Fault]) -> list[str]:
    references = {
        operation.workload: operation
        for operation in operations
        if operation.command == "reference" and operation.exit_status == 0
    }
    runs = group_by_run(operations)
    if not runs:
        return ["empty record: no submission was accepted"]
    return list(check_replays_equal_reference(operations)) + [
        f"run {run.submission.run_id}: {violation}"
        for run in runs
        for check in [
            check_run_is_kept(run),
            check_key_creates_one_run(run, runs),
            check_committed_time_increases(run),
            *(check_stopped_worker_halts_run(run, fault) for fault in faults),
            check_halt_states_its_cause(run),
            check_status_is_consistent(run),
            check_output_is_immutable(run),
            check_output_equals_reference(run, references.get(run.submission.workload)),
            check_output_survives_one_node(run, faults),
        ]
        for violation in check
    ]
