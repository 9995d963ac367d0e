"""`profile` accounts for a run's wall time, and names the causes that the tests inject."""

import json
import signal
import subprocess
import threading
import time
from contextlib import contextmanager

import pytest
from inspection import list_child_pids, read_json
from loopback_cluster import LoopbackCluster
from process_signals import send_signal
from program import PROGRAM, REPOSITORY, run_orbitwarp, wait_until
from small_runs import SMALL_SCENARIO, run_scenario

NO_TRACE = [f"--set=output.{key}=0" for key in ("packet_sample", "hop_sample", "series_flows")]
BUSY_TRAFFIC = [*NO_TRACE, "--set=traffic.peer.rate_pps=200", "--set=lasers.rate_mbps=1000"]
# Its first epoch outlasts every test, and has no checkpoint.
LONG_EPOCH = ["--set=duration_s=3600", "--set=epoch_s=300", "--set=traffic.peer.rate_pps=20000"]
LONG_EPOCH += ["--checkpoint-interval-s=3600"]
PHASES = ["planning", "execution", "handoff", "checkpoint", "commit"]
# Few sites are below it, so its satellites get almost no packets.
IDLE_SHELL = """
[[shells]]
name = "idle"
altitude_km = 300
inclination_deg = 0
planes = 1
satellites_per_plane = 288
"""


def read_profile(directory):
    return json.loads(run_orbitwarp("profile", directory, "--json").stdout)


def request_profile(cluster, run_id):
    return json.loads(cluster.run_command("profile", run_id, "--json").stdout)


def get_share(machine, category):
    return machine["worker_s"][category] / sum(machine["worker_s"].values())


@pytest.fixture
def cluster(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 4) as started_cluster:
        yield started_cluster


def submit_partitioned_run(cluster, machine_count, *options, scenario=SMALL_SCENARIO):
    layout = [f"--machines={machine_count}", f"--processes={machine_count}", "--halo-ms=0"]
    run_id = cluster.submit_run(scenario, *BUSY_TRAFFIC, *layout, *options)
    wait_until(lambda: cluster.get_run_status(run_id)["simulated_ns"] > 0)
    return run_id


def select_follower(cluster, run_id):
    """A node that executes the run and is not the leader."""
    status = cluster.get_cluster_status()
    names = {worker["node"] for worker in cluster.get_run_status(run_id)["workers"]}
    return next(node for node in status["nodes"] if node["name"] in names - {status["leader"]})


@contextmanager
def stop_periodically(pids):
    """Stops the machine processes and workers among `pids` for 80% of the time."""
    is_done = threading.Event()

    def alternate_signals():
        while not is_done.is_set():
            send_signal(pids, signal.SIGSTOP, "machine")
            time.sleep(0.2)
            send_signal(pids, signal.SIGCONT, "machine")
            time.sleep(0.05)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


@pytest.mark.parametrize("options", [["--halo-ms=0"], ["--halo-ms=all"], ["--time-ranges=2"]])
def test_finished_local_run(tmp_path, options):
    arguments = [SMALL_SCENARIO, *BUSY_TRAFFIC, "--processes=2", *options]
    run_orbitwarp("run", *arguments, "--output", tmp_path)
    profile = read_profile(tmp_path)
    event_count = read_json(tmp_path / "stats/summary.json")["packet_events"]
    assert profile["state"] == "finished"
    assert profile["limit"]["packet_events"] == event_count
    assert 0 < profile["limit"]["wall_s"] < profile["wall_s"]
    assert (profile["worker_s"]["replicating"] > 0) == (options == ["--halo-ms=all"])
    assert [epoch["epoch"] for epoch in profile["epochs"]] == list(range(8))
    for epoch in profile["epochs"]:
        times_s = [0, *(epoch[phase]["all_s"] for phase in PHASES), profile["wall_s"]]
        assert times_s == sorted(times_s)


def test_categories_add_up_to_the_workers_time(tmp_path):
    arguments = [SMALL_SCENARIO, *BUSY_TRAFFIC, "--set=duration_s=240", "--processes=3"]
    run_orbitwarp("run", *arguments, "--halo-ms=0", "--output", tmp_path)
    profile = read_profile(tmp_path)
    executed_s = profile["epochs"][-1]["execution"]["all_s"]
    planned_s = profile["generations"][0]["planning"]["all_s"]
    assert executed_s - planned_s < sum(profile["worker_s"].values()) / 3 < profile["wall_s"]


def test_size_is_bounded_for_many_epochs(tmp_path):
    profile = read_profile(run_scenario(tmp_path, "duration_s=100", "epoch_s=0.1"))
    assert [epoch["epoch"] for epoch in profile["epochs"]] == list(range(7, 1000, 8))
    assert len(run_orbitwarp("profile", tmp_path).stdout.splitlines()) < 60
    assert run_orbitwarp("profile", tmp_path, "--all").stdout.count(" execution ") == 125


def test_running_local_run_has_figures_before_its_first_commit(tmp_path):
    command = [PROGRAM, "run", SMALL_SCENARIO, *BUSY_TRAFFIC, *LONG_EPOCH, "--processes=1"]
    with subprocess.Popen([*command, "--output", tmp_path]) as process:
        try:
            wait_until((tmp_path / "timings.json").exists)
            wait_until(lambda: read_profile(tmp_path)["limit"])
            profile = read_profile(tmp_path)
        finally:
            process.terminate()
    assert (profile["state"], profile["committed_ns"]) == ("running", 0)
    assert profile["worker_s"]["computing"] > 0
    assert read_profile(tmp_path)["state"] == "unfinished"


def test_damaged_measurements_do_not_prevent_resuming(tmp_path):
    run_scenario(tmp_path, "duration_s=15")
    (tmp_path / "timings.json").write_text("")
    assert "timings.json" in run_orbitwarp("profile", tmp_path, expected_status=1).stderr
    run_orbitwarp("run", SMALL_SCENARIO, "--set=duration_s=15", "--output", tmp_path, "--resume")


def test_runs_of_earlier_releases_give_their_totals():
    for manifest in (REPOSITORY / "tests/samples").glob("**/manifest.json"):
        profile = read_profile(manifest.parent)
        assert profile["wall_s"] == read_json(manifest)["execution"]["wall_s"]
        assert profile["worker_s"]["computing"] > 0 and profile["machines"] == []
        assert "before 0.5.0" in run_orbitwarp("profile", manifest.parent).stdout


def test_unknown_run_is_an_input_error(tmp_path):
    error = run_orbitwarp("profile", tmp_path / "absent", expected_status=2).stderr
    assert "not a run directory" in error


def test_stopped_node_is_named_within_an_epoch(cluster):
    run_id = submit_partitioned_run(cluster, 3, *LONG_EPOCH)
    node = select_follower(cluster, run_id)
    pids = list_child_pids(node["pid"])
    pids += [pid for parent_pid in pids for pid in list_child_pids(parent_pid)]
    start_s = request_profile(cluster, run_id)["wall_s"]
    with stop_periodically(pids):
        wait_until(lambda: request_profile(cluster, run_id)["wall_s"] > 3 * start_s + 6)
        status = wait_until(lambda: (now := cluster.get_run_status(run_id))["events_per_s"] and now)
        profile = request_profile(cluster, run_id)
        nodes = cluster.get_cluster_status()["nodes"]
        cluster_text = cluster.run_command("cluster", "status").stdout
    assert max(nodes, key=lambda entry: entry["stall_share"] or 0)["name"] == node["name"]
    assert f"{node['name']} is slow: its cores stall " in cluster_text
    assert profile["committed_ns"] == 0 < profile["simulated_ns"]
    assert (status["limiting_machine"], status["limiting_cause"]) == (node["name"], "stalled")
    assert profile["limited_by"]["machine"] == node["name"]
    assert profile["limited_by"]["cause"] == "stalled"
    stopped, *others = profile["machines"]
    assert stopped["name"] == node["name"] and 0.45 < get_share(stopped, "stalled") < 0.9
    assert all(get_share(other, "waiting_for_machines") > 0.45 for other in others)
    waits = {other["name"]: other["waiting_by_peer_s"] for other in others}
    # A machine without a short link from the stopped one waits for the machine between them.
    most_awaited = {name: max(peers, key=peers.get) for name, peers in waits.items()}
    for peer in most_awaited.values():
        assert node["name"] in (peer, most_awaited.get(peer)), str(waits)
    for other in others:
        if other["name"] not in most_awaited.values():
            assert stopped["awaited_s"] > other["awaited_s"], str(waits)


def test_unbalanced_partition_is_named(cluster, tmp_path):
    scenario = tmp_path / "unbalanced.toml"
    scenario.write_text(SMALL_SCENARIO.read_text() + IDLE_SHELL)
    options = ["--partition=by-id", "--set=traffic.peer.rate_pps=40000", "--set=duration_s=3"]
    run_id = submit_partitioned_run(cluster, 2, *options, "--wait", scenario=scenario)
    profile = request_profile(cluster, run_id)
    idle, busy = sorted(profile["machines"], key=lambda machine: machine["packet_events"])
    assert busy["packet_events"] > 5 * idle["packet_events"]
    assert profile["limited_by"]["machine"] == busy["name"]
    assert profile["limited_by"]["cause"] == "more_work", profile["machines"]
    cluster.run_command("fetch", run_id, "--output", tmp_path / "fetched")
    assert read_profile(tmp_path / "fetched") == profile


def test_killed_node_is_named_with_the_time_that_it_cost(cluster):
    run_id = submit_partitioned_run(cluster, 2, *LONG_EPOCH)
    name = select_follower(cluster, run_id)["name"]
    wait_until(lambda: request_profile(cluster, run_id)["wall_s"] > 3)
    before = request_profile(cluster, run_id)
    cluster.kill_nodes(name)
    wait_until(lambda: request_profile(cluster, run_id)["generations"][1:])
    wait_until(lambda: request_profile(cluster, run_id)["generations"][1]["planning"])
    profile = request_profile(cluster, run_id)
    failed, restarted = profile["generations"]
    assert failed["failed_machine"] == name
    assert (profile["limited_by"]["machine"], profile["limited_by"]["cause"]) == (name, "fault")
    assert restarted["planning"]["all_s"] > before["wall_s"]
    expected_lost_s = restarted["planning"]["all_s"] - failed["planning"]["all_s"]
    assert profile["lost_s"] == pytest.approx(expected_lost_s)


def test_new_leader_continues_the_profile(cluster):
    run_id = submit_partitioned_run(cluster, 1, "--set=duration_s=100000")
    cluster.wait_for_commit(run_id)
    before = request_profile(cluster, run_id)
    cluster.kill_nodes(cluster.get_cluster_status()["leader"])
    cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])
    profile = request_profile(cluster, run_id)
    assert profile["generations"][0]["planning"] == before["generations"][0]["planning"]
    assert profile["wall_s"] > before["wall_s"]
