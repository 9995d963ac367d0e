"""The checker of cluster histories accepts a correct record, and detects each kind of violation."""

from dataclasses import replace

import pytest
from history import Fault, Operation, group_by_run
from promises import find_violations
from recovery_times import measure_reaction

PAUSE = Fault("pause", start_s=11, end_s=30, nodes=["a"], pid=7, stops_workers=True)


def make_operation(command, start_s, result):
    return Operation(command, "workload --halo-ms 0", "run-1", start_s, start_s + 0.5, result)


def make_status(start_s, state, committed_ns, simulated_ns, restarts=0):
    fields = {
        "state": state,
        "reason": "a: worker process 7 is silent" if state == "halted" else "",
        "committed_ns": committed_ns,
        "simulated_ns": simulated_ns,
        "duration_ns": 9,
        "mode": "partitioned",
        "restarts": restarts,
        "workers": [{"node": "a", "pid": 7 + restarts}],
    }
    return make_operation("status", start_s, fields)


def make_output(command, start_s, epoch_count):
    fields = {
        "committed_ns": epoch_count,
        "totals": {"stats/summary.json": f"summary {epoch_count}"},
        "blocks": {"packets": [f"block {epoch}" for epoch in range(epoch_count)]},
        "objects": {f"trace-{epoch}": f"hash {epoch}" for epoch in range(epoch_count)},
    }
    return make_operation(command, start_s, fields)


@pytest.fixture
def record():
    """A correct history, by start time."""
    operations = [
        make_operation("submit", 0, {}),
        make_status(10, "running", 2, 3),
        make_output("fetch", 12, 2),
        make_status(15, "halted", 3, 4),
        make_status(20, "halted", 4, 4),
        make_status(22, "running", 4, 4, restarts=1),
        make_status(23, "running", 5, 6, restarts=1),
        make_status(40, "finished", 9, 9, restarts=1),
        make_output("fetch", 41, 9),
        make_output("reference", 50, 9),
    ]
    return {operation.start_s: operation for operation in operations}


def test_correct_history_passes(record):
    assert find_violations(list(record.values()), [PAUSE]) == []


@pytest.mark.parametrize(
    "fields, violation_count",
    [
        ({"result": {"hops": "a"}}, 0),
        ({"result": {"hops": "b"}}, 1),
        ({"exit_status": 2, "error": "unknown run"}, 0),
        ({"exit_status": 1, "error": "epoch 3 has the digest 0"}, 1),
    ],
)
def test_replay_with_other_rows_is_detected(record, fields, violation_count):
    reference = Operation("replay-reference", "workload", result={"hops": "a"})
    operations = [*record.values(), reference, Operation("replay", "workload", **fields)]
    assert len(find_violations(operations, [])) == violation_count


def test_concurrent_operations_may_disagree(record):
    record[12].end_s = 25
    record[12].result["committed_ns"] = 5
    assert find_violations(list(record.values()), [PAUSE]) == []


@pytest.mark.parametrize(
    "start_s, changed_fields, expected_violation",
    [
        (15, {"committed_ns": 1}, "committed time fell"),
        (12, {"committed_ns": 1}, "committed time fell"),
        (20, {"committed_ns": 5, "simulated_ns": 5}, "passed a stopped worker"),
        (20, {"state": "running"}, "not halted"),
        (20, {"reason": "starting"}, "halted without a cause"),
        (10, {"simulated_ns": 1}, "after simulated time"),
        (40, {"duration_ns": 10}, "finished before its end"),
        (23, {"mode": "replicated"}, "wrong mode"),
        (10, {"mode": "replicated", "committed_ns": 0}, "wrong mode"),
        (12, {"objects": {"trace-0": "other"}}, "output changed"),
        (12, {"blocks": {"packets": ["other"]}}, "output changed"),
        (50, {"blocks": {"packets": ["other"]}}, "wrong result"),
        (41, {"totals": {"stats/summary.json": "other"}}, "wrong result"),
        (22, {"reason": "both copies are lost"}, "saved output lost"),
        (40, {"state": "failed"}, "not finished"),
    ],
)
def test_wrong_answer_is_detected(record, start_s, changed_fields, expected_violation):
    record[start_s].result |= changed_fields
    assert expected_violation in "\n".join(find_violations(list(record.values()), [PAUSE]))


def test_stopped_machine_is_checked_before_its_replay(record):
    record[11.7] = make_status(11.7, "running", 2, 3)
    record[13] = make_status(13, "halted", 4, 4)
    del record[15], record[20]
    (violation,) = find_violations(
        [record[start_s] for start_s in sorted(record)], [replace(PAUSE, pid=0, end_s=20)]
    )
    assert "passed a stopped worker" in violation


def test_submissions_share_a_run_exactly_if_they_share_a_key(record):
    def check_second_submission(key, run_id):
        second = replace(record[0], key=key, run_id=run_id)
        return "\n".join(find_violations([second, *record.values()], [PAUSE]))

    record[0].key = "key"
    assert check_second_submission("key", "run-1") == ""
    assert "duplicate run" in check_second_submission("key", "run-2")
    assert "duplicate id" in check_second_submission("other", "run-1")


def test_stopped_time_range_need_not_halt_the_run_but_must_be_replaced(record):
    for operation in record.values():
        operation.workload = "workload --time-ranges 3"
        operation.result["mode"] = "time_ranges"
    record[20].result["state"] = "running"
    assert find_violations(list(record.values()), [PAUSE]) == []
    (violation,) = find_violations(list(record.values()), [replace(PAUSE, start_s=5)])
    assert "range not replaced" in violation


def test_run_must_halt_only_if_both_copies_of_a_machine_have_stopped(record):
    for operation in record.values():
        if operation.command == "status" and operation.result["restarts"] == 0:
            operation.result["workers"].append({"node": "b", "pid": 1})
            operation.result["mirrors"] = [{"node": "b", "mirror_node": "a"}]
    record[20].result["state"] = "running"
    assert find_violations(list(record.values()), [PAUSE]) == []
    both_copies = replace(PAUSE, nodes=["a", "b"], pid=0, end_s=21)
    (violation,) = find_violations(list(record.values()), [both_copies])
    assert "not halted" in violation


def test_temporarily_unknown_run_is_detected(record):
    record[15].exit_status = 2
    (violation,) = find_violations(list(record.values()), [PAUSE])
    assert "vanished" in violation


@pytest.mark.parametrize("start_s", [0, 40, 41, 50])
def test_incomplete_history_fails(record, start_s):
    del record[start_s]
    assert find_violations(list(record.values()), [PAUSE])


def test_reaction_times_count_from_the_fault(record):
    (run,) = group_by_run(list(record.values()))
    reaction = measure_reaction(run, PAUSE)
    assert (reaction.halt_s, reaction.recovery_s) == (4.5, 12.5)
    assert measure_reaction(run, Fault("pause", start_s=11, nodes=["b"])) is None
