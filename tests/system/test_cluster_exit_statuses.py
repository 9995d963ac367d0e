"""The exit statuses of commands that use a cluster."""

import json
import signal
import subprocess

import pytest
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from program import PROGRAM, run_orbitwarp


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("exit-statuses") / "cluster", 3) as cluster:
        yield cluster


def test_sweep_with_too_many_machines_is_usage_error(cluster, tmp_path):
    options = ["--machines=9", "--cluster", cluster.file, "--output", tmp_path / "sweep"]
    assert "never fit" in run_orbitwarp("sweep", *SHORT_RUN, *options, expected_status=2).stderr


def test_sweep_submits_nothing_if_a_later_variant_cannot_fit(cluster, tmp_path):
    selection = ["--label=unfit", "--cluster", cluster.file]
    command = ["sweep", *SHORT_RUN, *selection, "--output", tmp_path / "sweep"]
    # The output of the second variant exceeds any disk.
    settings = ["--set=duration_s=100000", "--vary=traffic.peer.rate_pps=0.001,1e8"]
    settings += ["--set=traffic.download.rate_pps=0.001", "--set=traffic.probe.rate_pps=0.001"]
    result = run_orbitwarp(*command, *settings, expected_status=2)
    assert "02-1e8-" in result.stderr and "never fit" in result.stderr
    assert json.loads(run_orbitwarp("status", "--json", *selection).stdout) == []
    run_orbitwarp(*command)


def test_deletion_of_awaited_run_is_no_usage_error(cluster):
    command = [PROGRAM, "submit", *LONG_RUN, "--wait", "--cluster", cluster.file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        try:
            run_id = client.stdout.readline().strip()
            # A client that polls between the cancellation and the removal would see `cancelled`.
            client.send_signal(signal.SIGSTOP)
            run_orbitwarp("delete", run_id, "--cluster", cluster.file)
            client.send_signal(signal.SIGCONT)
            assert client.wait(120) == 1
        finally:
            client.kill()
