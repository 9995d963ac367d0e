"""Links of 1 to 100 µs between the workers of a run on several machines."""

import random

import pytest
from inspection import read_files, read_json
from loopback_cluster import LoopbackCluster
from program import run_orbitwarp
from random_scenarios import ELEMENTS_HEADER


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("cluster"), 3) as started_cluster:
        yield started_cluster


def write_scenario(directory, anomalies_deg, duration_s, traffic):
    """In one equatorial orbit, where 0.001 degrees are 130 m."""
    rows = [ELEMENTS_HEADER, *(f"7500,0,0,0,0,{anomaly}" for anomaly in anomalies_deg)]
    (directory / "elements.csv").write_text("\n".join(rows) + "\n")
    sites = f"name,latitude_deg,longitude_deg\na,0,-3\nb,0,{anomalies_deg[-1] + 3}\n"
    (directory / "sites.csv").write_text(sites)
    shell = f"planes = 1, satellites_per_plane = {len(anomalies_deg)}"
    (directory / "scenario.toml").write_text(
        f"""
        duration_s = {duration_s}
        epoch_s = 0.1
        shells = [{{ {shell}, elements_file = "elements.csv" }}]
        terminals.file = "sites.csv"
        traffic = [{{ name = "probe", pattern = "pairs", pairs = [["a", "b"]], {traffic} }}]
        """
    )


def compare_with_one_process(cluster, directory, *options):
    """Returns the cluster run's run.json."""
    scenario = directory / "scenario.toml"
    run_id = cluster.submit_run(scenario, *options, "--halo-ms=0", "--wait")
    cluster.run_command("fetch", run_id, "--output", directory / "actual")
    run_orbitwarp("run", scenario, "--processes=1", "--output", directory / "expected")
    actual, expected = (
        (run_orbitwarp("export", run, "packets").stdout, read_files(run / "stats"))
        for run in (directory / "actual", directory / "expected")
    )
    assert "delivered" in expected[0].partition("\n")[2]
    assert actual == expected
    return read_json(directory / "actual/run.json")


@pytest.mark.parametrize("sync", ["auto", "null-message", "window"])
def test_idle_time_takes_few_rounds_between_machines(cluster, tmp_path, sync):
    write_scenario(tmp_path, [0, 0.001], 0.05, 'protocol = "ping", rate_pps = 100')
    layout = ["--machines=2", "--processes=2", f"--sync={sync}"]
    assert 0 < compare_with_one_process(cluster, tmp_path, *layout)["machine_rounds"] < 1000


def test_idle_time_takes_few_rounds_within_each_machine(cluster, tmp_path):
    write_scenario(tmp_path, [0, 0.001, 10, 10.001], 0.1, 'protocol = "ping", rate_pps = 50')
    layout = ["--machines=2", "--processes=4", "--partition=by-id"]
    assert compare_with_one_process(cluster, tmp_path, *layout)["rounds"] < 10_000


@pytest.mark.parametrize("spacing_deg", [0.05, 0.2])
def test_idle_time_takes_few_rounds_with_a_longer_link_within_each_machine(
    cluster, tmp_path, spacing_deg
):
    anomalies_deg = [0, spacing_deg, 10, 10 + spacing_deg]
    write_scenario(tmp_path, anomalies_deg, 0.2, 'rate_pps = 10, arrivals = "periodic"')
    layout = ["--machines=2", "--processes=4", "--partition=by-id"]
    assert compare_with_one_process(cluster, tmp_path, *layout)["rounds"] < 1000


@pytest.mark.parametrize("seed", range(6))
def test_skipped_time_changes_no_result(cluster, tmp_path, seed):
    generator = random.Random(seed)
    anomalies_deg = [0]
    for _ in range(5):
        anomalies_deg.append(anomalies_deg[-1] + generator.choice([0.001, 0.001, 0.01, 0.3, 5]))
    traffic = ['protocol = "ping", rate_pps = 50', "rate_pps = 200", 'protocol = "tcp"'][seed % 3]
    write_scenario(tmp_path, anomalies_deg, 0.15, traffic)
    partition = generator.choice(["dynamic", "random", "by-id"])
    layout = ["--machines=3", f"--processes={generator.randint(3, 6)}", f"--partition={partition}"]
    compare_with_one_process(cluster, tmp_path, *layout)
