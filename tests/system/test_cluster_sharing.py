"""Several users in one queue: tags, filters, fair shares, preemption and resizing."""

import getpass
import json

import pytest
from inspection import read_files, read_json
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from program import PROGRAM, run_orbitwarp, wait_until
from studies import write_scenario

import orbitwarp

# Takes all slots of the cluster.
WHOLE_CLUSTER = ["--processes=4", "--machines=2"]


@pytest.fixture(scope="module")
def started_cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("cluster"), 2) as cluster:
        yield cluster


@pytest.fixture
def cluster(started_cluster):
    yield started_cluster
    if run_ids := list_ids(started_cluster):
        started_cluster.run_command("delete", *run_ids)


def list_statuses(cluster, *filters):
    return json.loads(cluster.run_command("status", "--json", *filters).stdout)


def list_ids(cluster, *filters):
    return [status["id"] for status in list_statuses(cluster, *filters)]


def test_status_distinguishes_runs(cluster):
    running_id = cluster.submit_run(*LONG_RUN, *WHOLE_CLUSTER)
    tags = ["--user=ada", "--label=trial\x1b[2J", "--priority=-010", "--set=seed=7"]
    queued_id = cluster.submit_run(*SHORT_RUN, *tags)
    cluster.wait_for_commit(running_id)
    wait_until(lambda: cluster.get_run_status(queued_id)["queue_position"] == 1)
    running, queued = list_statuses(cluster)
    assert (running["user"], running["label"], running["priority"]) == (getpass.getuser(), "", 0)
    assert running["size_bytes"] > 0 and running["cores"] >= 2 and running["queue_position"] is None
    assert (queued["user"], queued["priority"], queued["seed"]) == ("ada", -10, 7)
    assert queued["settings"] == {"duration_s": "4", "epoch_s": "1"}
    assert 0 <= queued["age_s"] <= running["age_s"] < 3600
    row = cluster.run_command("status").stdout.splitlines()[2]
    expected = f"{queued_id} ada trial [2J -10 small 7 duration_s=4 epoch_s=1"
    assert " ".join(row.split()).startswith(expected)


def test_filters_select_runs_to_show_cancel_and_delete(cluster):
    first, second, third = (
        cluster.submit_run(*LONG_RUN, *WHOLE_CLUSTER, f"--user={user}", f"--label={label}")
        for user, label in [("ada", "x"), ("ada", "y"), ("bob", "x")]
    )
    assert list_ids(cluster, "--label=x") == [first, third]
    cluster.run_command("cancel", "--user=ada", "--label=x")
    assert list_ids(cluster, "--state=failed,cancelled") == [first]
    cluster.run_command("delete", "--state=cancelled", "--all-users")
    assert list_ids(cluster) == [second, third]
    result = cluster.run_command("cancel", second, "run-unknown", third, expected_status=2)
    assert "run-unknown" in result.stderr
    assert list_ids(cluster, "--state=cancelled") == [second, third]
    cluster.run_command("delete", second, third, "--user=bob")
    for arguments in [[], ["--label", ""], ["--state=done"], ["--state", ""], ["--state=,"]]:
        cluster.run_command("delete", *arguments, expected_status=2)
    assert list_ids(cluster) == [second]


def test_filters_of_cancel_and_delete_cover_only_the_callers_runs(cluster):
    own, other = (
        cluster.submit_run(*LONG_RUN, *WHOLE_CLUSTER, "--label=x", *user)
        for user in [[], ["--user=ada"]]
    )
    assert "unchanged: 1" in cluster.run_command("cancel", "--label=x").stderr
    assert list_ids(cluster, "--state=cancelled") == [own]
    cluster.run_command("cancel", "--label=x", "--all-users")
    cluster.run_command("delete", "--state=cancelled")
    cluster.run_command("delete", other, "--state=cancelled")
    for arguments in [["--all-users"], ["--all-users", "--user=ada"]]:
        cluster.run_command("delete", *arguments, expected_status=2)
    assert list_ids(cluster) == list_ids(cluster, "--state=cancelled") == [other]


def test_second_user_passes_a_backlog_of_single_processes(cluster):
    for _ in range(6):
        cluster.submit_run(*LONG_RUN, "--processes=1", "--user=ada")
    cluster.submit_run(*SHORT_RUN, "--user=bob", "--wait")
    statuses = list_statuses(cluster, "--user=ada")
    core_count = sum(node["cores"] for node in cluster.get_cluster_status()["nodes"])
    assert sum(status["cores"] for status in statuses) <= core_count
    assert sum(status["suspensions"] for status in statuses) >= 1


def test_preempted_run_resumes_with_the_same_result(cluster, tmp_path):
    run_id = cluster.submit_run(*LONG_RUN, "--processes=1")
    cluster.wait_for_commit(run_id)
    urgent_id = cluster.submit_run(*LONG_RUN, *WHOLE_CLUSTER, "--priority=1")
    cluster.wait_for_commit(urgent_id)
    preempted = cluster.get_run_status(run_id)
    assert (preempted["state"], preempted["workers"]) == ("queued", [])
    assert f"preempted by {urgent_id}" in cluster.run_command("logs", run_id).stdout
    cluster.run_command("cancel", urgent_id)
    cluster.wait_for_commit(run_id, preempted["committed_ns"])
    cluster.run_command("cancel", run_id)

    status = cluster.get_run_status(run_id)
    assert (status["restarts"], status["suspensions"]) == (0, 1)
    cluster.run_command("fetch", run_id, "--output", tmp_path / "fetched")
    duration = f"--set=duration_s={status['committed_ns'] // 10**9}"
    run_orbitwarp("run", *LONG_RUN, duration, "--processes=1", "--output", tmp_path / "local")
    for name in ["fetched", "local"]:  # It states the duration of the scenario.
        (tmp_path / name / "stats/summary.json").unlink()
    assert read_files(tmp_path / "fetched/stats") == read_files(tmp_path / "local/stats")


def test_sweep_tags_its_runs_and_records_their_ids(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITWARP_PROGRAM", str(PROGRAM))
    options = {"vary": {"epoch_s": [5, 10]}, "cluster": cluster.file, "user": "ada", "label": "x"}
    for _ in range(2):  # The repetition submits nothing, and must keep the ids.
        orbitwarp.sweep(write_scenario(tmp_path), tmp_path / "sweep", priority=2, **options)
    statuses = orbitwarp.list_statuses(cluster=cluster.file, user="ada", label="x")
    assert [(status["id"], status["settings"], status["priority"]) for status in statuses] == [
        (run["run_id"], run["settings"], 2)
        for run in read_json(tmp_path / "sweep/sweep.json")["runs"]
    ]
    assert orbitwarp.list_statuses(cluster=cluster.file, state="queued") == []
