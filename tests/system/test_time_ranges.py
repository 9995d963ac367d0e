"""--time-ranges gives the bytes of a normal run, with any layout and through faults."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from inspection import read_json, read_results
from loopback_cluster import FailpointCluster, SavedRun
from plugin_projects import build_example_plugins
from process_signals import send_signal
from program import FAILPOINT_PROGRAM, SCENARIOS, run_orbitwarp, wait_until
from reference_comparison import run_with_failpoints

SCENARIO = Path(__file__).with_name("time_ranges.toml")
SECOND_NS = 10**9


def run_normally(directory, *arguments):
    run_orbitwarp("run", *arguments, "--output", directory, "--processes=1")
    return read_results(directory)


def assert_results(directory, expected):
    assert not {name for name, _ in read_results(directory).items() ^ expected.items()}


def run_with_overlap(output_directory, *options):
    """Holds the front in epoch 1 until the second range has written epochs 2 and 3.

    The front could otherwise overtake every later range before that range reports an event.
    """
    with tempfile.TemporaryDirectory() as failpoint_directory:
        front_pause = Path(failpoint_directory, "before_epoch_1")
        front_pause.touch()
        Path(failpoint_directory, "slow_epochs").touch()
        with subprocess.Popen(
            [FAILPOINT_PROGRAM, "run", SCENARIO, "--output", output_directory, *options],
            env=os.environ | {"ORBITWARP_FAILPOINTS": failpoint_directory},
        ) as process:
            try:
                wait_until(lambda: list(output_directory.glob("objects/00000003-*.statistics")))
                front_pause.unlink()
                assert process.wait(timeout=600) == 0
            finally:
                process.kill()


@pytest.fixture(scope="module")
def expected_results(tmp_path_factory):
    directory = tmp_path_factory.mktemp("normal")
    results = run_normally(directory, SCENARIO)
    assert read_json(directory / "stats/summary.json")["total"]["packets_reordered"] > 100
    return results


@pytest.mark.parametrize(
    "layout",
    [
        "--time-ranges=2 --processes=2",
        "--time-ranges=3 --processes=7 --partition=random --checkpoint-interval-s=0",
        "--time-ranges=2 --processes=4 --halo-ms=all",
        "--time-ranges=1000 --processes=8",
    ],
)
@pytest.mark.wall_clock  # A range that sends no heartbeat for 2 s is discarded.
def test_results_do_not_depend_on_time_ranges(tmp_path, expected_results, layout):
    run_with_overlap(tmp_path, *layout.split())
    assert_results(tmp_path, expected_results)
    execution = read_json(tmp_path / "run.json")
    assert execution["mode"] == "time_ranges"
    assert execution["work_ratio"] > 1
    manifest = read_json(tmp_path / "manifest.json")
    assert len(manifest["statistics"]) > 1
    object_count = len(manifest["statistics"]) + len(manifest["segments"])
    assert len(list((tmp_path / "objects").iterdir())) == object_count
    run_orbitwarp("verify", tmp_path)


@pytest.mark.parametrize(
    "settings",
    [
        # Queues that outlast a range.
        "lasers.rate_mbps=0.3 lasers.queue_bytes=400000 handover.scheme=highest_elevation",
        # Plans that depend on earlier ones.
        "handover.scheme=longest_visibility lasers.topology=nearest lasers.acquisition_s=3",
        # Several epochs per segment, and a short last one.
        "epoch_s=0.1 duration_s=10.05",
        "routing.scheme=round_robin handover.scheme=minimum_dwell",
        # Agents, with their messages and packet headers.
        "routing.scheme=elb",
        "routing.scheme=geographic",
        "routing.scheme=fast_reroute failures=[{laser_fraction=0.1,start_s=11.1}]",
        "routing.scheme=link_state duration_s=12",
    ],
)
def test_results_are_exact_where_states_converge_late_or_never(tmp_path, settings):
    scenario = SCENARIO
    if "round_robin" in settings:
        scenario = build_example_plugins(tmp_path / "examples")
        plugins = 'plugins = ["build/libminimum_dwell.so", "build/libround_robin.so"]\n'
        scenario.write_text(plugins + SCENARIO.read_text())
    arguments = [scenario, *(f"--set={setting}" for setting in settings.split())]
    layout = ["--time-ranges=4", "--processes=4", "--output", tmp_path / "ranges"]
    result = run_with_failpoints(["slow_epochs"], "run", *arguments, *layout)
    assert result.returncode == 0, result.stderr
    assert_results(tmp_path / "ranges", run_normally(tmp_path / "normal", *arguments))


def test_the_front_omits_checkpoints_once_the_other_ranges_are_abandoned(tmp_path):
    settings = "lasers.rate_mbps=0.1 lasers.queue_bytes=4000000"
    arguments = [SCENARIO, *(f"--set={setting}" for setting in settings.split())]
    layout = ["--time-ranges=2", "--processes=2", "--checkpoint-interval-s=1000"]
    layout += ["--output", tmp_path / "ranges"]
    result = run_with_failpoints(["slow_epochs"], "run", *arguments, *layout)
    assert result.returncode == 0, result.stderr
    assert_results(tmp_path / "ranges", run_normally(tmp_path / "normal", *arguments))
    segments = read_json(tmp_path / "ranges/manifest.json")["segments"]
    assert [segment["end_epoch"] for segment in segments[-2:]] == [20, 24]


def test_a_killed_run_resumes_with_or_without_time_ranges(tmp_path, expected_results):
    arguments = ["run", SCENARIO, "--output", tmp_path, "--resume", "--processes=3"]
    for range_count in (3, 1, 2, 1, 3):
        failpoints = ["run_after_commit", "slow_epochs"]
        result = run_with_failpoints(failpoints, *arguments, f"--time-ranges={range_count}")
        assert result.returncode == -signal.SIGKILL
    assert read_json(tmp_path / "manifest.json")["committed_ns"] < 24 * SECOND_NS
    run_orbitwarp(*arguments)
    assert_results(tmp_path, expected_results)


@pytest.mark.parametrize(
    "scenario, option, reason",
    [
        (SCENARIO.with_name("all_options.toml"), "--set=duration_s=2", "uses TCP"),
        (SCENARIO, "--set=routing.scheme=load_aware", "reads link counters"),
        (SCENARIO, "--processes=1", "each range needs a process"),
    ],
)
def test_one_range_is_used_where_more_cannot_help(tmp_path, scenario, option, reason):
    result = run_orbitwarp("run", scenario, option, "--time-ranges=4", "--output", tmp_path)
    assert reason in result.stderr
    execution = read_json(tmp_path / "run.json")
    assert (execution["mode"], execution["work_ratio"]) == ("partitioned", 1)


def test_check_suggests_time_ranges_only_for_a_long_run_without_feedback():
    def is_suggested(*settings):
        result = run_orbitwarp("check", SCENARIOS / "small.toml", *settings)
        return "--time-ranges" in result.stderr

    assert not is_suggested()
    assert is_suggested("--set=duration_s=200000")
    assert not is_suggested("--set=duration_s=200000", "--set=routing.scheme=load_aware")


@pytest.mark.parametrize("fault", ["none", "kill", "pause", "lose_node", "lose_leader", "cancel"])
def test_only_proved_output_is_reported_through_a_fault(tmp_path, expected_results, fault):
    with FailpointCluster(tmp_path) as cluster:
        # The first range waits here, while the second stops before its join with the third.
        cluster.set_failpoints(["before_epoch_2", "before_epoch_12", "before_epoch_23"])
        layout = ["--time-ranges=3", "--machines=3", "--processes=3", "--checkpoint-interval-s=0"]
        run_id = cluster.submit_run(SCENARIO, *layout)
        cluster.wait_for_commit(run_id, after_ns=SECOND_NS)
        wait_until(lambda: cluster.list_copies(run_id, "00000022-*.statistics"))
        wait_until(lambda: cluster.list_copies(run_id, "00000011-*.statistics"))
        status = cluster.get_run_status(run_id)
        assert status["mode"] == "time_ranges"
        assert status["committed_ns"] == status["simulated_ns"] == 2 * SECOND_NS
        cluster.run_command("fetch", run_id, "--output", tmp_path / "prefix")
        assert read_json(tmp_path / "prefix/stats/summary.json")["simulated_ns"] == 2 * SECOND_NS

        leader = status["coordinator"]["node"]
        worker = [worker for worker in status["workers"] if worker["node"] != leader][-1]
        if fault == "cancel":
            cluster.run_command("cancel", run_id)
            wait_until(lambda: not cluster.list_copies(run_id, "00000022-*"))
            assert cluster.get_run_status(run_id)["committed_ns"] == 2 * SECOND_NS
            return
        if fault in ("kill", "pause"):
            signal_number = signal.SIGKILL if fault == "kill" else signal.SIGSTOP
            assert send_signal([worker["pid"]], signal_number, "machine")
        elif fault != "none":
            cluster.kill_nodes(leader if fault == "lose_leader" else worker["node"])
        cluster.set_failpoints([])
        cluster.wait_for_state(run_id, "finished")
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
        assert_results(tmp_path / "run", expected_results)
        if fault in ("none", "kill", "pause"):
            assert cluster.get_run_status(run_id)["restarts"] == 0


@pytest.mark.release_only
def test_lost_copies_of_time_ranges_are_recomputed(tmp_path):
    with FailpointCluster(tmp_path) as cluster:
        run_id = cluster.submit_run(SCENARIO, "--time-ranges=auto", "--wait")
        run = SavedRun(cluster, tmp_path, run_id)
        for path in run.list_trace_copies():
            path.unlink()
        wait_until(lambda: cluster.get_run_status(run_id)["restarts"] > 0)
        cluster.wait_for_state(run_id, "finished")
        run.check_output()
