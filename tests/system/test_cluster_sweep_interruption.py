"""SIGTERM ends `sweep --cluster` during a request."""

import shutil
import socket
import subprocess

from inspection import read_files, read_json
from loopback_cluster import SHORT_RUN, FailpointCluster
from program import PROGRAM, run_orbitwarp, wait_until

# Below the 30 s for which a client repeats a request.
EXIT_TIMEOUT_S = 20


def terminate_sweep(arguments, cluster_file, condition):
    command = [PROGRAM, *arguments, "--cluster", cluster_file]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(condition)
            process.terminate()
            stderr = process.communicate(timeout=EXIT_TIMEOUT_S)[1]
        finally:
            process.kill()
    assert process.returncode == 1
    assert "the sweep was interrupted" in stderr and "cannot fetch" not in stderr


def test_sigterm_while_the_cluster_is_unavailable(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(120)
        port = listener.getsockname()[1]
        run_orbitwarp("cluster", "init", "--hosts=127.0.0.1", "--port", port, "--output", tmp_path)
        arguments = ["sweep", *SHORT_RUN, "--output", tmp_path / "sweep"]
        terminate_sweep(arguments, tmp_path / "cluster.toml", listener.accept)


def test_sigterm_during_a_stalled_fetch(tmp_path):
    arguments = ["sweep", *SHORT_RUN, "--processes=1", "--output", tmp_path / "sweep"]
    with FailpointCluster(tmp_path, 2) as cluster:
        cluster.run_command(*arguments)
        (statistics_directory,) = tmp_path.glob("sweep/*/stats")
        run_directory = statistics_directory.parent
        expected_files = read_files(run_directory)
        trace = read_json(run_directory / "manifest.json")["segments"][0]["traces"][0]
        shutil.rmtree(run_directory)

        # A fetch downloads the traces after the inputs.
        cluster.set_failpoints(["before_read_of_" + trace["name"]])
        terminate_sweep(arguments, cluster.file, (run_directory / "input/scenario.toml").exists)
        assert not (statistics_directory / "summary.json").exists()

        cluster.set_failpoints([])
        cluster.run_command(*arguments)
        assert read_files(run_directory) == expected_files
