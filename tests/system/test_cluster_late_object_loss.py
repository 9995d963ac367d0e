"""A copy that is lost after a node has verified it, and before it is used."""

import signal
from pathlib import Path

from loopback_cluster import SHORT_RUN, FailpointCluster
from process_signals import send_signal
from program import wait_until


def test_checkpoint_that_is_corrupted_before_its_read_is_replaced(tmp_path):
    with FailpointCluster(tmp_path, 2) as cluster:
        cluster.set_failpoints(["before_epoch_1", "before_checkpoint_read"])
        run_id = cluster.submit_run(*SHORT_RUN, "--processes=1", "--checkpoint-interval-s=0")
        cluster.wait_for_commit(run_id)
        first_pid = cluster.get_run_status(run_id)["workers"][0]["pid"]
        assert send_signal([first_pid], signal.SIGKILL, "machine") == [first_pid]

        def list_new_workers():
            workers = cluster.get_run_status(run_id)["workers"]
            return [worker for worker in workers if worker["pid"] != first_pid]

        wait_until(list_new_workers)
        node_directory = cluster.directory / list_new_workers()[0]["node"]
        (checkpoint,) = node_directory.glob(f"runs/{run_id}/objects/*.checkpoint")
        checkpoint.write_bytes(checkpoint.read_bytes()[::-1])
        cluster.set_failpoints([])
        wait_until(lambda: cluster.get_run_status(run_id)["state"] in ("finished", "failed"))
        status = cluster.get_run_status(run_id)
        assert status["state"] == "finished", status["reason"]


def test_time_range_commit_restores_a_trace_that_its_first_holder_lost(tmp_path):
    with FailpointCluster(tmp_path, 2) as cluster:
        cluster.set_failpoints(["before_epoch_1"])
        layout = ["--time-ranges=2", "--machines=2", "--processes=2"]
        # The first commit is the only one before the end.
        run_id = cluster.submit_run(
            Path(__file__).with_name("time_ranges.toml"), *layout, "--checkpoint-interval-s=1000"
        )
        cluster.wait_for_commit(run_id)

        def list_trace_copies():
            return cluster.list_copies(run_id, "00000023-*.trace")

        wait_until(lambda: len(list_trace_copies()) == 2)
        original = min(list_trace_copies(), key=lambda path: path.stat().st_mtime_ns)
        original.unlink()
        cluster.set_failpoints(["before_markers"])
        wait_until(lambda: cluster.list_copies(run_id, "00000024-*.manifest"))
        copy_count = len(cluster.list_copies(run_id, original.name))
        cluster.set_failpoints([])
        assert copy_count == 2
        cluster.wait_for_state(run_id, "finished")
