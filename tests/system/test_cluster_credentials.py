"""Replacing the credentials of a cluster that the test starts on loopback."""

import os
import resource
import shutil
import signal
import ssl

import pytest
from loopback_cluster import LONG_RUN, LoopbackCluster, SavedRun
from program import run_orbitwarp
from test_cluster_security import PORT_OFFSETS, open_connection


def test_new_credentials_keep_all_runs_and_exclude_the_old_ones(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        finished_run = SavedRun(cluster, tmp_path)
        run_id = cluster.submit_run(*LONG_RUN, "--machines=2")
        cluster.wait_for_commit(run_id)
        shutil.copytree(cluster.directory / "credentials", tmp_path / "old/credentials")

        cluster.stop_nodes()
        cluster.run_command("cluster", "replace-credentials")
        cluster.start_nodes()

        finished_run.check_output()
        cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])
        for offset in PORT_OFFSETS:
            with pytest.raises((ssl.SSLError, ConnectionResetError)):
                open_connection(cluster.get_node_port(0) + offset, tmp_path / "old").recv(1)


def test_replaced_files_keep_their_owner_and_mode(tmp_path):
    run_orbitwarp("cluster", "init", "--hosts=ada,bob", "--output", tmp_path)
    file, credentials = tmp_path / "cluster.toml", tmp_path / "credentials"
    paths = [file, *credentials.iterdir()]
    for path in paths:
        path.chmod(0o640)
        if os.geteuid() == 0:
            os.chown(path, 1234, 4321)
    credentials.chmod(0o750)

    def list_access():
        statuses = map(os.stat, [credentials, *paths])
        return [(status.st_uid, status.st_gid, status.st_mode) for status in statuses]

    expected_access = list_access()
    old_contents = {path.read_text() for path in paths}
    run_orbitwarp("cluster", "replace-credentials", "--cluster", file)
    run_orbitwarp("cluster", "add", "cyd", "--cluster", file)
    assert list_access() == expected_access
    assert not old_contents & {path.read_text() for path in paths}


def test_failed_replacement_keeps_the_old_credentials(tmp_path):
    run_orbitwarp("cluster", "init", "--hosts=ada,bob", "--output", tmp_path)
    paths = list((tmp_path / "credentials").iterdir())
    contents = [path.read_text() for path in paths]

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    command = ["cluster", "replace-credentials", "--cluster", tmp_path / "cluster.toml"]
    run_orbitwarp(*command, expected_status=1, preexec_fn=limit_file_size)
    assert [path.read_text() for path in paths] == contents
    run_orbitwarp(*command)
    assert sorted((tmp_path / "credentials").iterdir()) == sorted(paths)
