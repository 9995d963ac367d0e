"""Corrupt copies stay on disk until intact ones have replaced them."""

import json
import shutil
import sqlite3
import subprocess

import pytest
from loopback_cluster import SHORT_RUN, LoopbackCluster, SavedRun
from program import wait_until
from test_cluster_mixed_releases import call_etcd

PAGE_BYTES = 4096


def query_history(path, sql):
    """Returns no rows while the file is missing or being written."""
    try:
        return sqlite3.connect(f"file:{path}?immutable=1", uri=True).execute(sql).fetchall()
    except sqlite3.DatabaseError:
        return []


def list_archived_ids(path):
    return {row[0].decode() for row in query_history(path, "SELECT id FROM runs")}


def corrupt_root_page(path, name):
    page_number = dict(query_history(path, "SELECT name, rootpage FROM sqlite_master"))[name]
    with path.open("r+b") as file:
        file.seek((page_number - 1) * PAGE_BYTES)
        file.write(b"\xff")


def test_history_survives_corruption_of_one_and_then_of_all_copies(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path)
        deleted_id = cluster.submit_run(*SHORT_RUN, "--wait")
        cluster.run_command("delete", deleted_id)
        paths = [cluster.directory / f"local-{index}/history.db" for index in range(2)]

        def wait_for_both_copies():
            expected_ids = {run.id, deleted_id}
            wait_until(lambda: all(list_archived_ids(path) == expected_ids for path in paths))
            wait_until(lambda: not list(cluster.directory.glob("*/history.db.*.corrupt")))

        wait_for_both_copies()
        # No command reads this index.
        corrupt_root_page(paths[0], "runs_by_batch")
        wait_until(lambda: query_history(paths[0], "PRAGMA integrity_check") == [("ok",)])
        wait_for_both_copies()
        paths[1].write_bytes(b"")
        wait_for_both_copies()
        assert not list(cluster.directory.glob("*/history.db.*.salvaged"))

        cluster.stop_nodes()
        corrupt_root_page(paths[0], "runs")
        shutil.rmtree(paths[1].parent)
        for marker in cluster.directory.glob("*/markers/*"):
            marker.unlink()
        cluster.start_nodes()
        assert cluster.get_run_status(run.id)["state"] == "finished"
        listing = json.loads(cluster.run_command("status", "--all", "--json").stdout)
        assert [status["id"] for status in listing] == [run.id]
        run.check_output()
        wait_for_both_copies()
        assert len(list(cluster.directory.glob("*/history.db.*.salvaged"))) == 1


@pytest.mark.parametrize("flipped_bit_count", [1, 8])
def test_corrupt_record_in_the_last_copy_is_repaired_or_reported(tmp_path, flipped_bit_count):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path, cluster.submit_run(*SHORT_RUN, "--key=key", "--wait"))
        paths = [cluster.directory / f"local-{index}/history.db" for index in range(2)]
        wait_until(lambda: all(map(list_archived_ids, paths)))
        wait_until(lambda: "kvs" not in call_etcd(cluster, "range", key=f"runs/{run.id}"))
        cluster.stop_nodes()
        copies = cluster.list_copies(run.id)
        (record,) = query_history(paths[0], "SELECT record FROM runs ORDER BY submission_index")[0]
        content = bytearray(paths[0].read_bytes())
        content[content.index(record) + len(record) // 2] ^= 2**flipped_bit_count - 1
        paths[0].write_bytes(content)
        paths[1].unlink()
        cluster.start_nodes()
        (status,) = json.loads(cluster.run_command("status", "--all", "--json").stdout)
        assert (status["id"], status["is_output_lost"]) == (run.id, flipped_bit_count > 1)
        if flipped_bit_count == 1:
            run.check_output()
            return
        for command in (["status", run.id], ["submit", *SHORT_RUN, "--key=key"]):
            assert "its record is lost" in cluster.run_command(*command, expected_status=1).stderr
        wait_until(lambda: cluster.get_cluster_status()["under_replicated_objects"] == 0)
        assert cluster.list_copies(run.id) == copies
        assert run.id in cluster.run_command("status").stdout
        cluster.run_command("delete", run.id)
        wait_until(lambda: not cluster.list_copies(run.id))


@pytest.mark.parametrize("fault", ["unreadable", "not_renamable"])
def test_bad_copy_that_cannot_be_removed_does_not_count(tmp_path, fault):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path)
        bad_copy, intact_copy = run.list_trace_copies()
        if fault == "unreadable":
            bad_copy.unlink()
            bad_copy.symlink_to(bad_copy.name)
        else:
            (bad_copy.with_name(f"{bad_copy.name}.corrupt") / "obstacle").mkdir(parents=True)
            bad_copy.write_bytes(intact_copy.read_bytes()[::-1])
        wait_until(lambda: subprocess.run(["cmp", "-s", bad_copy, intact_copy]).returncode == 0)
        run.check_output()


def test_last_copies_of_an_input_are_kept_although_corrupt(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path)
        copies = cluster.list_copies(run.id, "input.bundle")
        content = copies[0].read_bytes()[::-1]
        cluster.stop_nodes()
        for copy in copies:
            copy.write_bytes(content)
        cluster.start_nodes()
        wait_until(lambda: cluster.get_run_status(run.id)["is_output_lost"])
        wait_until(lambda: not cluster.list_copies(run.id, "input.bundle"))
        kept_copies = cluster.list_copies(run.id, "input.bundle.corrupt")
        assert [copy.read_bytes() for copy in kept_copies] == [content, content]
        copies[0].write_bytes(content[::-1])
        wait_until(lambda: not cluster.list_copies(run.id, "*.corrupt"))
        run.check_output()


@pytest.mark.release_only
@pytest.mark.xfail(reason="the node exits and names the file", raises=AssertionError)
def test_node_starts_with_a_history_that_cannot_be_opened(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        cluster.stop_nodes()
        path = cluster.directory / "local-1/history.db"
        path.unlink()
        path.mkdir()
        cluster.start_nodes()
        assert len(cluster.get_cluster_status()["nodes"]) == 2
