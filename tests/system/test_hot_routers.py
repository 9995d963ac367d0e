"""A router with more work than a worker's share is split by default, with the same results."""

import os
from pathlib import Path

import pytest
from inspection import read_json, read_results
from loopback_cluster import FailpointCluster
from program import run_orbitwarp
from reference_comparison import run_with_failpoints

SCENARIO = Path(__file__).with_name("hot_server.toml")
SETTINGS = {
    "default": [],
    # The senders respond within the event that causes it, in another worker than their port.
    "no_jitter": ["traffic.downloads.send_jitter_ms=0"],
    # The server's ports stay in one unit while its routes change.
    "route_delays": ["routing.boundary_delay_ms=20", "routing.boundary_jitter_ms=20"],
}


@pytest.fixture
def three_cores():
    """Other tests reserve cores after the collection, so the count is known only now."""
    if len(os.sched_getaffinity(0)) < 3:
        pytest.skip("workers that share cores never split")


@pytest.fixture(scope="module", params=SETTINGS)
def baseline(request, tmp_path_factory):
    """The arguments of a scenario, and the statistics of its run on one process."""
    settings = ["duration_s=0.3", "epoch_s=0.1", "output.hop_sample=1000", *SETTINGS[request.param]]
    arguments = [SCENARIO, *(f"--set={setting}" for setting in settings)]
    output = tmp_path_factory.mktemp(request.param)
    run_orbitwarp("run", *arguments, "--processes=1", "--output", output)
    return arguments, read_results(output)


@pytest.mark.usefixtures("three_cores")
@pytest.mark.parametrize("sync", ["auto", "window"])
def test_a_hot_server_is_split_among_workers(tmp_path, baseline, sync):
    arguments, expected_results = baseline
    run_orbitwarp("run", *arguments, "--processes=3", "--sync", sync, "--output", tmp_path)
    assert read_results(tmp_path) == expected_results
    epochs = read_json(tmp_path / "run.json")["epochs"]
    # Later epochs may be placed by the measured rates, which are low during slow start.
    assert epochs[0]["split_routers"] > 0 or sync == "window"
    assert all(epoch["worker_lookahead_ns"] > 1_000_000 for epoch in epochs)


@pytest.mark.usefixtures("three_cores")
def test_the_split_lasts_while_no_cut_places_the_routers_again(tmp_path, baseline):
    arguments, expected_results = baseline
    # This seed does not cut the first epoch, so the second is placed before any measurement.
    options = ["--processes=3", "--output", tmp_path]
    result = run_with_failpoints(["seeded_cuts=3"], "run", *arguments, *options)
    assert result.returncode == 0, result.stderr
    assert read_results(tmp_path) == expected_results
    assert all(epoch["split_routers"] for epoch in read_json(tmp_path / "run.json")["epochs"][:2])


@pytest.mark.parametrize("halo_ms", [0, 6])
def test_a_hot_server_is_split_among_machines(tmp_path, baseline, halo_ms):
    arguments, expected_results = baseline
    layout = ["--machines=3", "--processes=3", f"--halo-ms={halo_ms}"]
    with FailpointCluster(tmp_path) as cluster:
        # Beside a slow machine, the share of a fast one is large enough for the whole server.
        cluster.set_failpoints(["equal_machine_speeds"])
        run_id = cluster.submit_run(*arguments, *layout, "--wait")
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
    assert read_results(tmp_path / "run") == expected_results
    epochs = read_json(tmp_path / "run/run.json")["epochs"]
    assert epochs[0]["split_routers"] > 0
    assert all(epoch["machine_lookahead_ns"] > 1_000_000 for epoch in epochs)
