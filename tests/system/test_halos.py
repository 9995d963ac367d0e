"""Partial halos give the results of the reference simulator, and the lookahead of their depth."""

import pytest
from halo_comparison import compare_with_halos
from inspection import read_json
from loopback_cluster import FailpointCluster
from program import SCENARIOS, run_orbitwarp


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FailpointCluster(tmp_path_factory.mktemp("halos")) as started_cluster:
        yield started_cluster


@pytest.mark.parametrize("seed", [0, 1, 3, 4, 9, 14])
def test_engine_agrees_with_reference_simulator_on_a_cluster(tmp_path, cluster, seed):
    features = {"varies_ground_links": True, "has_servers": seed % 3 == 0, "has_beams": seed % 2}
    compare_with_halos(tmp_path, seed, cluster=cluster, **features)
    run = read_json(tmp_path / "run/run.json")
    assert run["halo_events"] > 0


def test_replicas_reach_the_horizons_of_short_links_on_a_cluster(tmp_path, cluster):
    """A cut link of 0.3 ms causes reductions. Promises in steps of the depth would miss them."""
    features = {"varies_ground_links": True, "has_servers": True, "avoids_gso": True}
    compare_with_halos(tmp_path, 61245, cluster=cluster, has_beams=True, **features)
    epochs = read_json(tmp_path / "run/run.json")["epochs"]
    assert any(epoch["halo_events"] and epoch["worker_lookahead_ns"] < 500_000 for epoch in epochs)


def test_a_halo_gains_lookahead_for_little_work_on_a_cluster(tmp_path, cluster):
    cluster.set_failpoints([])
    settings = ["duration_s=0.4", "epoch_s=0.2", "terminals.count=2000", "traffic.peer.flows=2000"]
    arguments = [SCENARIOS / "polar.toml", *(f"--set={setting}" for setting in settings)]
    run_orbitwarp("run", *arguments, "--processes=1", "--output", tmp_path / "alone")
    runs = {}
    for halo_ms in ("0", "4"):
        layout = ["--machines=3", "--processes=3", "--halo-ms", halo_ms]
        run_id = cluster.submit_run(*arguments, *layout, "--wait")
        cluster.run_command("fetch", run_id, "--output", tmp_path / halo_ms)
        assert read_json(tmp_path / halo_ms / "stats/summary.json") == read_json(
            tmp_path / "alone/stats/summary.json"
        )
        runs[halo_ms] = read_json(tmp_path / halo_ms / "run.json")
    assert runs["0"]["machine_lookahead_ns"] < 2_000_000 and runs["0"]["work_ratio"] == 1
    assert runs["4"]["machine_lookahead_ns"] >= 4_000_000 and 1 < runs["4"]["work_ratio"] < 1.5
    assert runs["4"]["mode"] == "partitioned"
