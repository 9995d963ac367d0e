"""Tests of open bugs. Each asserts the correct behavior, and is expected to fail.

A failed precondition raises an exception other than AssertionError, so that it is not reported as
the expected failure.
"""

import json
import subprocess

import pytest
from loopback_cluster import SHORT_RUN, LoopbackCluster
from program import PROGRAM, SCENARIOS

SMALL_SCENARIO = SCENARIOS / "small.toml"


def expect_failure(reason, is_deterministic=True):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_deterministic)


def run_command(*arguments, check=False):
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, check=check, timeout=600)


def read_output(*arguments):
    return run_command(*arguments, check=True).stdout


def format_settings(settings):
    return [f"--set={setting}" for setting in settings]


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
