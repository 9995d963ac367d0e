"""Tests of open bugs. Each asserts the correct behavior, and is expected to fail.

A failed precondition raises an exception other than AssertionError, so that it is not reported as
the expected failure.
"""

import json
import signal
import subprocess

import pytest
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from program import PROGRAM, SCENARIOS

import orbitwarp

SMALL_SCENARIO = SCENARIOS / "small.toml"


def expect_failure(reason, is_deterministic=True):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_deterministic)


def check_precondition(condition, description):
    if not condition:
        raise RuntimeError(f"precondition failed: {description}")


def run_command(*arguments, check=False):
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, check=check, timeout=600)


def read_output(*arguments):
    return run_command(*arguments, check=True).stdout


def format_settings(settings):
    return [f"--set={setting}" for setting in settings]


def run_scenario(directory, *settings):
    options = ["--processes=1", "--output", directory, *format_settings(settings)]
    read_output("run", SMALL_SCENARIO, *options)
    return directory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("known-issues") / "cluster", 3) as cluster:
        yield cluster


@expect_failure("the memory estimate of `check` omits terrestrial links")
def test_memory_estimate_grows_with_terrestrial_links():
    def estimate_memory_bytes(*settings):
        sites = ["gateways.count=200", "servers={count=500, placement='uniform'}"]
        options = format_settings([*sites, "duration_s=15", *settings])
        return json.loads(read_output("check", SMALL_SCENARIO, "--json", *options))["memory_bytes"]

    sparse_bytes = estimate_memory_bytes("terrestrial_links=[{max_distance_km=500}]")
    # By default, all 100,000 pairs are linked. A link takes about 700 bytes.
    assert estimate_memory_bytes() - sparse_bytes > 100_000 * 100


@expect_failure("`sweep` exits with 1, not 2, if --machines exceeds the cluster's node count")
def test_sweep_with_too_many_machines_is_usage_error(cluster, tmp_path):
    options = ["--machines=9", "--cluster", cluster.file, "--output", tmp_path / "sweep"]
    assert run_command("sweep", *SHORT_RUN, *options).returncode == 2


@expect_failure("`submit --wait` exits with 2, not 1, if the run is deleted meanwhile")
def test_deletion_of_awaited_run_is_no_usage_error(cluster):
    command = [PROGRAM, "submit", *LONG_RUN, "--wait", "--cluster", cluster.file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        try:
            run_id = client.stdout.readline().strip()
            check_precondition(run_id, "the cluster accepts the run")
            # A client that polls between the cancellation and the removal would see `cancelled`.
            client.send_signal(signal.SIGSTOP)
            read_output("delete", run_id, "--cluster", cluster.file)
            client.send_signal(signal.SIGCONT)
            assert client.wait(120) == 1
        finally:
            client.kill()


@expect_failure("a list option whose value is only commas takes the next argument as its value")
def test_list_option_without_items_is_refused(tmp_path):
    result = run_command("cluster", "init", "--hosts=,", "--port=7500", "--output", tmp_path)
    assert result.returncode == 2 and b"--port" not in result.stderr


@expect_failure("CSV tables do not distinguish the names '=x and =x, so Python returns =x for both")
def test_name_with_leading_apostrophe_is_preserved(tmp_path):
    run = run_scenario(tmp_path / "run", "duration_s=1", 'traffic.peer.name="\'=x"')
    assert "'=x" in set(orbitwarp.Run(run).read_statistics("flows").traffic)


@expect_failure("sweep.json and `Sweep.list_runs` keep the TOML escapes of a varied string")
def test_varied_string_is_listed_without_escapes(tmp_path):
    options = {"vary": {"name": ['a"b']}, "settings": {"duration_s": 1}, "processes": 1}
    sweep = orbitwarp.sweep(SMALL_SCENARIO, tmp_path / "sweep", quiet=True, **options)
    assert sweep.list_runs()["name"].tolist() == ['a"b']
