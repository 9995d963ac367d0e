"""Checkpoints within an epoch change no result, and all commands read a run that ends at one."""

import json
import signal
from pathlib import Path

import pytest
from cut_comparison import (
    assert_cuts_change_no_result,
    assert_equal_results,
    assert_saved_part_is_final,
)
from inspection import read_json, read_results
from loopback_cluster import FailpointCluster
from program import SCENARIOS, run_orbitwarp, wait_until
from reference_comparison import run_with_failpoints
from test_determinism import DISTRIBUTED_SETTINGS, SCHEME_SETTINGS

ALL_OPTIONS = Path(__file__).with_name("all_options.toml")
# To test another feature, add its scenario and settings here.
CASES = {
    "applications": [SCENARIOS / "applications.toml", "duration_s=6", "output.warmup_s=0"],
    "bbr3_with_ecn": [ALL_OPTIONS, "traffic.bbr.congestion_control=bbr3", "traffic.bbr.ecn=true"],
    "feedback": [ALL_OPTIONS, *SCHEME_SETTINGS["feedback"]],
    "storm": [ALL_OPTIONS, *SCHEME_SETTINGS["storm"]],
    "demand": [ALL_OPTIONS, "routing.scheme=min_max_utilization"],
    "elb": [ALL_OPTIONS, *DISTRIBUTED_SETTINGS["elb"]],
    "link_state": [ALL_OPTIONS, *DISTRIBUTED_SETTINGS["link_state"]],
    "access_link": [
        ALL_OPTIONS,
        "handover.reacquire=true",
        "terminals.interruption=every_epoch",
        "terminals.uplink={shared_mbps=0.5,frame_ms=7,interruption_buffer_bytes=3000}",
        "terminals.downlink={peak_mbps=0.4,burst_loss={gap_ms=200,length_ms=10}}",
        "fades=[{start_s=0.7,stop_s=2.2,fraction=0.5}]",
    ],
    "queue_disciplines": [
        ALL_OPTIONS,
        "lasers.queue=priority",
        "gateways.queue=drop_front",
        "terminals.uplink={queue='codel',shared_mbps=0.5}",
        "terminals.downlink.queue=fq_codel",
        "terminals.downlink_mbps=0.7",
    ],
}


def list_arguments(scenario, *settings):
    return [scenario, *(f"--set={setting}" for setting in settings)]


@pytest.mark.parametrize("case", CASES)
def test_results_do_not_depend_on_cuts_or_restarts_at_them(tmp_path, case):
    assert_cuts_change_no_result(tmp_path, *list_arguments(*CASES[case]), seed=len(case))


def stop_within_epoch(output, arguments, epoch):
    """Kills and resumes the run until its saved time is within `epoch` or a later one."""
    for seed in range(100):
        failpoints = [f"seeded_cuts={seed}", "commit_one_segment", "run_after_commit"]
        result = run_with_failpoints(failpoints, "run", *arguments, "--output", output, "--resume")
        assert result.returncode == -signal.SIGKILL, result.stderr
        manifest = read_json(output / "manifest.json")
        if manifest.get("has_partial_epoch") and manifest["segments"][-1]["end_epoch"] > epoch:
            return manifest["committed_ns"]
    pytest.fail(f"no commit ended within epoch {epoch}")


@pytest.mark.parametrize("epoch", [0, 2])
def test_commands_read_a_run_that_ends_within_an_epoch(tmp_path, epoch):
    output, finished = tmp_path / "run", tmp_path / "finished"
    run_orbitwarp("run", ALL_OPTIONS, "--output", finished)
    committed_ns = stop_within_epoch(output, [ALL_OPTIONS], epoch)
    assert_saved_part_is_final(output, finished)
    for table in [["transmitters"], ["beams"], ["pcap", "--flow=0"]]:
        run_orbitwarp("export", output, *table, errors="replace")
    explanation = json.loads(run_orbitwarp("explain", output, "--json").stdout)
    assert explanation["simulated_ns"] == committed_ns
    run_orbitwarp("explain", output)
    run_orbitwarp("explain", output, "--flow=0")
    run_orbitwarp("profile", output)
    run_orbitwarp("compare", output, finished, "--allow-unfinished")
    run_orbitwarp("compare", output, "--output", tmp_path / "report.html")


def test_time_ranges_continue_a_run_that_ends_within_an_epoch(tmp_path):
    arguments = [Path(__file__).with_name("time_ranges.toml"), "--set=duration_s=48"]
    run_orbitwarp("run", *arguments, "--output", tmp_path / "finished")
    stop_within_epoch(tmp_path / "run", arguments, 1)
    options = ["--output", tmp_path / "run", "--resume", "--time-ranges=2", "--processes=2"]
    run_orbitwarp("run", *arguments, *options)
    assert read_json(tmp_path / "run/run.json")["mode"] == "time_ranges"
    assert_equal_results(tmp_path / "run", read_results(tmp_path / "finished"))


def test_first_two_epochs_of_a_generation_end_with_checkpoints(tmp_path):
    run_orbitwarp("run", ALL_OPTIONS, "--output", tmp_path, "--checkpoint-interval-s=1000")
    segments = read_json(tmp_path / "manifest.json")["segments"]
    assert [segment["end_epoch"] for segment in segments[:-1]] == [1, 2]


@pytest.fixture(scope="module")
def long_epoch(tmp_path_factory):
    """A scenario with one epoch, and its finished run."""
    arguments = list_arguments(SCENARIOS / "small.toml", "duration_s=20", "epoch_s=20")
    output = tmp_path_factory.mktemp("long_epoch")
    run_orbitwarp("run", *arguments, "--output", output, "--processes=1")
    return arguments, output


def wait_for_cut(cluster, run_id, after_ns=0):
    cluster.wait_for_commit(run_id, after_ns)
    status = cluster.get_run_status(run_id)
    assert status["committed_ns"] < status["duration_ns"]
    return status


# A depth of 0.01 ms leaves the replicas without nodes.
@pytest.mark.parametrize("halo_ms", [0, 0.01, 100])
def test_cluster_run_ends_although_it_crashes_often_in_one_epoch(tmp_path, long_epoch, halo_ms):
    arguments, finished = long_epoch
    with FailpointCluster(tmp_path) as cluster:
        failpoints = ["frequent_cuts", "slow_steps"]
        cluster.set_failpoints(failpoints)
        layout = ["--machines=2", "--processes=3", f"--halo-ms={halo_ms}"]
        run_id = cluster.submit_run(*arguments, *layout)
        committed_ns = 0
        # Five crashes without progress would fail the run.
        for restart_count in range(1, 7):
            committed_ns = wait_for_cut(cluster, run_id, committed_ns)["committed_ns"]
            cluster.set_failpoints([*failpoints, "before_handoff"])
            wait_until(lambda: cluster.get_run_status(run_id)["restarts"] == restart_count)
            committed_ns = cluster.get_run_status(run_id)["committed_ns"]
        cluster.set_failpoints([])
        cluster.wait_for_state(run_id, "finished")
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
    assert_equal_results(tmp_path / "run", read_results(finished))


def test_preemption_saves_the_run_within_its_epoch(tmp_path, long_epoch):
    arguments, finished = long_epoch
    with FailpointCluster(tmp_path, node_count=2) as cluster:
        cluster.set_failpoints(["slow_steps"])
        layout = ["--machines=2", "--processes=16", "--halo-ms=0"]
        run_id = cluster.submit_run(*arguments, *layout, "--checkpoint-interval-s=1000")
        wait_until(lambda: cluster.get_run_status(run_id)["simulated_ns"] > 0)
        urgent_id = cluster.submit_run(*arguments, *layout, "--priority=100")
        status = wait_for_cut(cluster, run_id)
        cluster.wait_for_state(urgent_id, "running")
        cluster.run_command("cancel", urgent_id)
        cluster.set_failpoints([])
        cluster.wait_for_state(run_id, "finished")
        assert status["restarts"] == cluster.get_run_status(run_id)["restarts"] == 0
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
    assert_equal_results(tmp_path / "run", read_results(finished))


def test_front_of_time_ranges_is_saved_within_its_epoch(tmp_path):
    arguments = list_arguments(SCENARIOS / "small.toml", "duration_s=80", "epoch_s=40")
    run_orbitwarp("run", *arguments, "--output", tmp_path / "finished")
    with FailpointCluster(tmp_path, node_count=2) as cluster:
        cluster.set_failpoints(["slow_steps"])
        layout = ["--machines=2", "--processes=16"]
        run_id = cluster.submit_run(*arguments, *layout, "--time-ranges=2")
        # The first commit is regular, and the second follows a preemption.
        status = wait_for_cut(cluster, run_id)
        assert status["mode"] == "time_ranges" and status["committed_ns"] < 40 * 10**9
        urgent_id = cluster.submit_run(*arguments, *layout, "--halo-ms=0", "--priority=100")
        cluster.wait_for_state(urgent_id, "running")
        assert status["committed_ns"] < cluster.get_run_status(run_id)["committed_ns"] < 40 * 10**9
        cluster.set_failpoints([])
        cluster.run_command("cancel", urgent_id)
        cluster.wait_for_state(run_id, "finished")
        assert cluster.get_run_status(run_id)["restarts"] == 0
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
    assert_equal_results(tmp_path / "run", read_results(tmp_path / "finished"))


def test_output_that_ends_within_an_epoch_is_fetched_and_recomputed(tmp_path, long_epoch):
    arguments, finished = long_epoch
    with FailpointCluster(tmp_path) as cluster:
        cluster.set_failpoints(["frequent_cuts", "slow_steps"])
        run_id = cluster.submit_run(*arguments, "--machines=2", "--processes=2", "--halo-ms=0")
        wait_for_cut(cluster, run_id, after_ns=100_000_000)
        cluster.run_command("cancel", run_id)
        cluster.set_failpoints([])
        committed_ns = cluster.get_run_status(run_id)["committed_ns"]
        cluster.run_command("fetch", run_id, "--output", tmp_path / "before")
        assert_saved_part_is_final(tmp_path / "before", finished)
        summary = read_json(tmp_path / "before/stats/summary.json")
        assert summary["simulated_ns"] == committed_ns and not summary["finished"]
        for path in cluster.list_copies(run_id, "*.trace"):
            path.unlink(missing_ok=True)
        cluster.run_command("fetch", run_id, "--output", tmp_path / "after")
    assert_equal_results(tmp_path / "after", read_results(tmp_path / "before"))


def format_regional_tcp_table(name, flow_count, window_bytes, longitude_deg):
    region = f"{{latitude_deg=30, longitude_deg={longitude_deg}, radius_km=3500}}"
    return (
        f"{{name='{name}', protocol='tcp', pattern='terminal_pairs', flows={flow_count}, "
        f"receive_window_bytes={window_bytes}, region={region}, destination_region={region}}}"
    )


def list_mispredicted_arguments(*settings):
    """The prediction ignores receive windows, and so expects the load in the wrong region."""
    idle_table = format_regional_tcp_table("idle", 3000, 1500, 100)
    busy_table = format_regional_tcp_table("busy", 300, 150000, -90)
    arguments = list_arguments(
        SCENARIOS / "reference.toml",
        f"traffic=[{idle_table}, {busy_table}]",
        *"lasers.rate_mbps=100000 terminals.uplink_mbps=1000 terminals.downlink_mbps=20000".split(),
        "output={packet_sample=0, hop_sample=0, series_flows=0}",
        *settings,
    )
    return [*arguments, "--processes=4", "--halo-ms=0"]


@pytest.mark.release_only
@pytest.mark.wall_clock  # The workers' computing times decide.
def test_mispredicted_load_is_placed_anew_within_the_first_epoch(tmp_path):
    arguments = list_mispredicted_arguments("duration_s=60", "epoch_s=60")
    run_orbitwarp("run", *arguments, "--output", tmp_path)
    (epoch,) = read_json(tmp_path / "run.json")["epochs"]
    assert epoch["migrated_satellites"] > 0
    # The first placement alone gives over 3.
    assert epoch["load_imbalance"] < 2.5


@pytest.mark.release_only
def test_first_placement_after_a_restart_uses_the_measured_flow_rates(tmp_path):
    arguments = list_mispredicted_arguments("duration_s=6", "epoch_s=3")
    # The interval rules out a cut, and with it a second placement of an epoch.
    command = ["run", *arguments, "--checkpoint-interval-s=1000", "--output", tmp_path]
    result = run_with_failpoints(["commit_one_segment", "run_after_commit"], *command)
    assert result.returncode == -signal.SIGKILL, result.stderr
    run_orbitwarp(*command, "--resume")
    unmeasured_epoch, resumed_epoch = read_json(tmp_path / "run.json")["epochs"]
    # Without the rates, both are about 2 or more, depending on the core count.
    assert resumed_epoch["load_imbalance"] < min(1.6, 0.8 * unmeasured_epoch["load_imbalance"])
