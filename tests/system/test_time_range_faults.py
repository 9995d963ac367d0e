"""Time ranges are exact on random scenarios with crashes, and keep their cores through a pause."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from inspection import list_child_pids, read_json
from loopback_cluster import FailpointCluster
from process_signals import send_signal
from program import FAILPOINT_PROGRAM, wait_until
from time_range_comparison import compare_time_ranges

# The states of these scenarios converge within a few epochs. Not every run joins, since a crash or
# a late start may let the front overtake a range.
LOCAL_SEEDS = [4, 5, 10, 11, 14, 17]
CLUSTER_SEEDS = [1002, 1003]


def count_joining_seeds(directory, seeds, **options):
    join_count = 0
    for seed in seeds:
        (directory / str(seed)).mkdir()
        features = {"varies_ground_links": True, "has_servers": seed % 3 == 0}
        join_count += compare_time_ranges(directory / str(seed), seed, **options, **features)
    return join_count


@pytest.mark.parametrize("seeds", [LOCAL_SEEDS, [19, 22]], ids=str)
@pytest.mark.long_running
@pytest.mark.wall_clock  # On shared cores, the front overtakes a range more often.
def test_random_scenarios_agree_on_one_machine(tmp_path, seeds):
    assert count_joining_seeds(tmp_path, seeds) >= len(seeds) / 2


@pytest.mark.release_only
@pytest.mark.parametrize("seeds", [CLUSTER_SEEDS, [1040, 1041, 1043, 1044]], ids=str)
@pytest.mark.long_running
def test_random_scenarios_agree_on_a_cluster(tmp_path, seeds):
    with FailpointCluster(tmp_path) as cluster:
        assert count_joining_seeds(tmp_path, seeds, cluster=cluster) >= len(seeds) / 2


@pytest.mark.parametrize("seed", [4, 10, 22])
def test_random_scenarios_agree_if_ranges_are_cut_within_epochs(tmp_path, seed):
    count_joining_seeds(tmp_path, [seed], cuts_epochs=True)


def test_every_forced_join_agrees_on_one_machine(tmp_path):
    assert count_joining_seeds(tmp_path, [4, 10, 22], forces_join=True) == 3


@pytest.mark.release_only
def test_every_forced_join_agrees_on_a_cluster(tmp_path):
    with FailpointCluster(tmp_path) as cluster:
        assert count_joining_seeds(tmp_path, CLUSTER_SEEDS, cluster=cluster, forces_join=True) == 2


@pytest.fixture
def blocked_run(tmp_path):
    """A process whose two ranges each wait at a failpoint. Its output is in tmp_path / "run"."""
    for failpoint in ("before_epoch_1", "before_epoch_3"):
        (tmp_path / failpoint).touch()
    output = tmp_path / "run"
    arguments = [Path(__file__).with_name("time_ranges.toml"), "--time-ranges=2", "--processes=2"]
    with subprocess.Popen(
        [FAILPOINT_PROGRAM, "run", *arguments, "--output", output],
        env=os.environ | {"ORBITWARP_FAILPOINTS": tmp_path},
    ) as process:
        try:
            wait_until(lambda: list(output.glob("objects/00000002-*.statistics")))
            wait_until(lambda: read_json(output / "manifest.json")["committed_ns"] > 0)
            yield process
        finally:
            process.kill()


@pytest.mark.release_only  # A slower build may miss heartbeats by itself.
@pytest.mark.wall_clock
def test_no_range_is_discarded_if_all_are_briefly_unresponsive(blocked_run):
    machine_pids = list_child_pids(blocked_run.pid)
    assert len(machine_pids) == 2
    for signal_number, duration_s in [(signal.SIGSTOP, 3), (signal.SIGCONT, 1)]:
        assert send_signal(machine_pids, signal_number, "machine") == machine_pids
        time.sleep(duration_s)
        assert list_child_pids(blocked_run.pid) == machine_pids


def test_status_names_the_mode_before_the_first_commit(tmp_path):
    with FailpointCluster(tmp_path) as cluster:
        cluster.set_failpoints(["before_epoch_0"])
        scenario_path = Path(__file__).with_name("time_ranges.toml")
        run_id = cluster.submit_run(scenario_path, "--time-ranges=2", "--processes=2")
        wait_until(lambda: cluster.get_run_status(run_id)["workers"])
        status = cluster.get_run_status(run_id)
        assert (status["committed_ns"], status["mode"]) == (0, "time_ranges")
