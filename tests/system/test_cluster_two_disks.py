"""Two etcd members lose a run that the third one has missed."""

import shutil

import pytest
from loopback_cluster import SHORT_RUN, LoopbackCluster
from program import wait_until
from test_cluster_membership import list_voters


def does_restore_wait_for_the_operator(cluster):
    with (
        cluster.run_node("local-0") as log_path,
        cluster.run_node("local-1"),
        cluster.run_node("local-2"),
    ):
        obstacle = "is empty, outdated or unreadable"
        wait_until(lambda: any(map(log_path.read_text().count, (obstacle, "metadata: voter"))))
        return obstacle in log_path.read_text()


def test_empty_disks_are_not_restored_without_a_confirmed_run(tmp_path):
    with LoopbackCluster(tmp_path, 6) as cluster:
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.kill_nodes("local-2")
        for index in (3, 4, 5):
            (tmp_path / f"local-{index}/markers").rmdir()
        cluster.submit_run(*SHORT_RUN)
        cluster.kill_nodes("local-0", "local-1")
        for name in ("local-0", "local-1"):
            (tmp_path / name).rename(tmp_path / f"lost-{name}")
        assert does_restore_wait_for_the_operator(cluster)


@pytest.mark.xfail(
    reason="two old disks lose a run without notice if no other node has a trace of it",
    raises=pytest.fail.Exception,
)
def test_old_disks_are_not_restored_without_a_confirmed_run(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.kill_nodes("local-2")
        cluster.get_cluster_status()
        names = ("local-0", "local-1")
        ignored_files = shutil.ignore_patterns("ballast", "probe", "*.tmp")
        for name in names:
            shutil.copytree(cluster.directory / name, tmp_path / name, ignore=ignored_files)
        cluster.submit_run(*SHORT_RUN, "--wait")
        cluster.stop_nodes()
        for name in names:
            shutil.rmtree(cluster.directory / name)
            (tmp_path / name).rename(cluster.directory / name)
        if not does_restore_wait_for_the_operator(cluster):
            pytest.fail("etcd was restored without the run")
