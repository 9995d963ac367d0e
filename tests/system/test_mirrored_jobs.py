"""The machine processes of a job with mirrors never wait for one copy, and give the same result."""

import signal

import pytest
from mirror_comparison import compare_with_mirrors
from mirrored_job import PEER_LOST, MirroredJob
from process_signals import deliver_signal
from program import SCENARIOS, run_orbitwarp, wait_until, write_failpoints

ALL_COPIES = [(0, 0), (0, 1), (1, 0), (1, 1)]


def run_reference(directory, scenario, *settings):
    arguments = [SCENARIOS / scenario, *(f"--set={setting}" for setting in settings)]
    run_orbitwarp("run", *arguments, "--processes=1", "--output", directory / "reference")
    return directory / "reference"


@pytest.fixture
def reference(tmp_path):
    return run_reference(tmp_path, "small.toml", "duration_s=4", "epoch_s=1")


def start_until_second_epoch(job, **options):
    """The workers then wait until `continue_job`."""
    write_failpoints(job.failpoint_directory, ["before_epoch_1"])
    job.start_copies(options)
    job.wait_for_copies(job.copies, lambda copy: copy.get_written_ns() >= 10**9)


def continue_job(job, epoch=1):
    (job.failpoint_directory / f"before_epoch_{epoch}").unlink()


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 5, 8])
def test_random_jobs_agree_with_one_process(tmp_path, seed):
    features = {"varies_ground_links": True, "has_servers": seed % 3 == 0, "has_beams": seed % 2}
    compare_with_mirrors(tmp_path, seed, **features)


@pytest.mark.parametrize("sync", [0, 1], ids=["null messages", "windows"])
@pytest.mark.parametrize("paused_copies", [[(0, 0), (1, 1)], [(0, 1), (1, 1)]])
def test_paused_copies_delay_nobody_and_catch_up(reference, paused_copies, sync):
    with MirroredJob(reference, [2, 2], [2, 1], ["seeded_cuts=3"]) as job:
        start_until_second_epoch(job, sync=sync, partition=2)
        for key in paused_copies:
            job.copies[key].pause()
        continue_job(job)
        job.wait_for_end([key for key in ALL_COPIES if key not in paused_copies])
        for key in paused_copies:
            job.copies[key].resume()
        job.wait_for_end(ALL_COPIES)
        job.check_segments()


def test_the_job_halts_while_both_copies_of_a_machine_are_paused(reference):
    with MirroredJob(reference, [2, 2], [1, 1]) as job:
        start_until_second_epoch(job)
        job.copies[1, 0].pause()
        job.copies[1, 1].pause()
        continue_job(job)
        job.wait_for_copies(ALL_COPIES[:2], lambda copy: copy.heartbeat["unresponsive_machines"])
        assert all(job.copies[key].get_written_ns() == 10**9 for key in ALL_COPIES)
        job.copies[1, 1].resume()
        job.wait_for_end([(0, 0), (0, 1), (1, 1)])
        job.check_segments()


def test_the_loss_of_both_copies_of_a_machine_is_a_failure(reference):
    with MirroredJob(reference, [2, 2], [1, 1]) as job:
        start_until_second_epoch(job)
        job.copies[0, 1].kill()
        lost_copies = [{"machine_index": 0, "copy_index": 1}]
        job.wait_for_copies([(1, 0)], lambda copy: copy.heartbeat["lost_copies"] == lost_copies)
        job.copies[0, 0].kill()
        failure = wait_until(lambda: job.copies[1, 0].failure)
        assert (failure["kind"], failure["lost_machine"]) == (PEER_LOST, 0)


@pytest.mark.parametrize("direction", [0, 1])
def test_a_one_way_cut_between_two_copies_is_harmless(reference, direction):
    pair = ((0, 0), (1, 1))
    with MirroredJob(reference, [2, 2], [1, 1], proxied_pairs=[pair]) as job:
        start_until_second_epoch(job)
        job.proxies[pair].is_open[direction].clear()
        continue_job(job)
        job.wait_for_end(ALL_COPIES)
        job.check_segments()


@pytest.mark.parametrize("relay_runs", [False, True])
def test_a_copy_that_lags_beyond_the_bound_is_cut_off(tmp_path, relay_runs):
    """Its input waits in the senders' queues or, if its relay runs, in that."""
    settings = ["duration_s=3", "epoch_s=1", "terminals.count=2000", "traffic.peer.flows=2000"]
    # The first epoch is light, so that no copy can exceed the bound before it is paused.
    settings += ["traffic.peer.rate_pps=600", "traffic.peer.start_s=1"]
    reference = run_reference(tmp_path, "polar.toml", *settings)
    with MirroredJob(reference, [1, 2], [1, 1], ["max_lag_bytes=2000000", "before_epoch_2"]) as job:
        start_until_second_epoch(job, partition=2)
        lagging_copy = job.copies[1, 0]
        if relay_runs:
            deliver_signal(lagging_copy.worker_pids, signal.SIGSTOP, "machine")
        else:
            lagging_copy.pause()
        continue_job(job)
        lost_copies = [{"machine_index": 1, "copy_index": 0}]
        job.wait_for_copies([(0, 0)], lambda copy: copy.heartbeat["lost_copies"] == lost_copies)
        continue_job(job, epoch=2)
        job.wait_for_end([(0, 0), (1, 1)])
        job.check_segments()
        lagging_copy.resume()
        assert wait_until(lambda: lagging_copy.failure)["kind"] == PEER_LOST


def test_twins_send_the_same_packets_when_routes_converge(tmp_path):
    """Only the packets before that time lose their source routes, whichever share their bucket."""
    settings = ["duration_s=1", "epoch_s=0.25", "terminals.count=2000", "traffic.peer.flows=2000"]
    settings += ["traffic.peer.rate_pps=50", "routing.boundary_delay_ms=20"]
    with MirroredJob(run_reference(tmp_path, "polar.toml", *settings), [2, 2], [1, 1]) as job:
        job.start_copies({})
        job.wait_for_end(ALL_COPIES)
        job.check_segments()
