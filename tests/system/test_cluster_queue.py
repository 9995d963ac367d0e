"""Submitting, queueing, fetching, cancelling and deleting runs."""

import shutil

import pytest
from inspection import is_running, read_files, read_json
from loopback_cluster import LONG_RUN, SHORT_RUN, FailpointCluster, LoopbackCluster
from program import run_orbitwarp, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("cluster"), 3) as started_cluster:
        yield started_cluster


def test_fetched_output_equals_that_of_a_local_run(cluster, tmp_path):
    run_id = cluster.submit_run(*SHORT_RUN, "--processes=5", "--machines=3", "--wait")
    cluster.run_command("fetch", run_id, "--output", tmp_path / "fetched")
    run_orbitwarp("run", *SHORT_RUN, "--output", tmp_path / "local")
    assert read_files(tmp_path / "fetched/stats") == read_files(tmp_path / "local/stats")
    execution = read_json(tmp_path / "fetched/run.json")
    assert (execution["processes"], execution["machines"], execution["restarts"]) == (5, 3, 0)
    assert "5 processes on 3 machines" in cluster.run_command("logs", run_id).stdout


def test_repeated_fetch_repairs_its_directory_and_keeps_another_run(cluster, tmp_path):
    run_id = cluster.submit_run(*SHORT_RUN, "--wait")
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    expected_files = read_files(tmp_path)
    next((tmp_path / "objects").iterdir()).write_bytes(b"corrupt")
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    other_id = cluster.submit_run(*SHORT_RUN, "--set=seed=2", "--wait")
    cluster.run_command("fetch", other_id, "--output", tmp_path, expected_status=2)
    assert read_files(tmp_path) == expected_files


def test_queued_run_states_its_reason_and_is_not_overtaken(cluster):
    first_id = cluster.submit_run(*LONG_RUN, "--processes=1")
    large_id = cluster.submit_run(*SHORT_RUN, "--processes=6")
    small_id = cluster.submit_run(*SHORT_RUN, "--processes=1")
    wait_until(lambda: large_id in cluster.get_run_status(small_id)["reason"])
    status = cluster.get_run_status(large_id)
    assert status["state"] == "queued" and "slots" in status["reason"]
    cluster.run_command("cancel", first_id)
    cluster.wait_for_state(large_id, "finished")
    cluster.wait_for_state(small_id, "finished")


def test_run_that_can_never_fit_is_refused(cluster):
    result = cluster.run_command("submit", *SHORT_RUN, "--processes=7", expected_status=2)
    assert "never fit" in result.stderr and "slots" in result.stderr


def test_submissions_with_one_key_create_one_run_until_it_is_deleted(cluster):
    arguments = [*SHORT_RUN, "--key=repeated", "--wait"]
    run_id = cluster.submit_run(*arguments)
    assert cluster.submit_run(*arguments) == run_id
    cluster.run_command("submit", *arguments, "--set=seed=2", expected_status=2)
    cluster.run_command("delete", run_id)
    assert cluster.submit_run(*arguments) != run_id


def test_cancel_keeps_saved_output_and_delete_removes_it(cluster, tmp_path):
    run_id = cluster.submit_run(*LONG_RUN)
    cluster.wait_for_commit(run_id)
    running = cluster.get_run_status(run_id)
    cluster.run_command("cancel", run_id)
    wait_until(lambda: not is_running(running["workers"][0]["pid"]))
    cancelled = cluster.get_run_status(run_id)
    assert cancelled["state"] == "cancelled"
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    fetched_ns = read_json(tmp_path / "stats/summary.json")["simulated_ns"]
    assert fetched_ns == cancelled["committed_ns"] >= running["committed_ns"]

    cluster.run_command("delete", run_id)
    cluster.run_command("status", run_id, expected_status=2)
    wait_until(lambda: not list(cluster.directory.glob(f"*/runs/{run_id}")))


def test_cluster_status_shows_disk_use(cluster):
    total_gb = shutil.disk_usage(cluster.directory).total / 1e9
    assert cluster.run_command("cluster", "status").stdout.count(f"/{total_gb:.1f} ") == 3


def test_submission_past_the_queue_limit_is_refused(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        cluster.stop_nodes()
        cluster.file.write_text(cluster.file.read_text().replace("runs = 2000", "runs = 2"))
        cluster.start_nodes()
        run_ids = [cluster.submit_run(*LONG_RUN, f"--key={key}") for key in "ab"]
        refusal = cluster.run_command("submit", *SHORT_RUN, expected_status=1)
        assert "limit of 2 unfinished runs" in refusal.stderr
        assert cluster.submit_run(*LONG_RUN, "--key=a") == run_ids[0]
        cluster.run_command("cancel", run_ids[0])
        cluster.submit_run(*SHORT_RUN, "--wait")


def test_run_stays_halted_while_only_one_node_is_up(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        run_id = cluster.submit_run(*LONG_RUN, "--machines=2")
        cluster.wait_for_commit(run_id)
        cluster.kill_nodes("local-1")
        wait_until(lambda: "fewer than two nodes" in cluster.get_run_status(run_id)["reason"])
        status = cluster.get_run_status(run_id)
        assert status["state"] == "halted"
        cluster.start_nodes()
        cluster.wait_for_commit(run_id, status["committed_ns"])


def test_status_and_fetch_answer_after_second_node_is_lost_during_commit(tmp_path):
    with FailpointCluster(tmp_path, 2) as cluster:
        run_id = cluster.submit_run(*LONG_RUN, "--machines=2")
        cluster.wait_for_commit(run_id)
        cluster.set_failpoints(["before_markers"])
        wait_until(lambda: "coordinator" in cluster.get_run_status(run_id)["reason"])
        cluster.kill_nodes("local-1")
        cluster.set_failpoints([])
        wait_until(lambda: "fewer than two nodes" in cluster.get_run_status(run_id)["reason"])
        status = cluster.get_run_status(run_id)
        assert status["state"] == "halted"
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
        assert read_json(tmp_path / "run/manifest.json")["committed_ns"] == status["committed_ns"]
        cluster.start_nodes()
        cluster.wait_for_commit(run_id, status["committed_ns"])
