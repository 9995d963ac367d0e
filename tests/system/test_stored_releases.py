"""The runs, the sweep and the cluster of each earlier release continue to that release's results.

release_sample.py wrote the samples, with the hashes of the tables that the release exported.
"""

import shutil

import pytest
from inspection import read_files, read_json
from loopback_cluster import LoopbackCluster
from program import run_orbitwarp
from release_sample import SAMPLES, SCENARIO, SWEEP, hash_tables, read_committed_ns
from studies import compare_as_json
from test_stored_formats import fetch_verified_summary, get_run_ids_by_name

pytestmark = pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])

DURATION_NS = 50 * 10**9
# The run of the sweep that has the scenario's own settings.
PLAIN_RUN_NAME = "01-shortest_delay-seed1"


def unpack_sample(version, directory):
    """Returns the content of expected.json."""
    shutil.unpack_archive(SAMPLES / f"release-{version}.tar.xz", directory)
    return read_json(directory / "expected.json")


def test_finished_run_exports_the_same_tables(version, tmp_path):
    expected = unpack_sample(version, tmp_path)
    run_orbitwarp("verify", tmp_path / "tcp")
    assert hash_tables(tmp_path / "tcp") == expected["tcp"]


def test_killed_run_resumes(version, tmp_path):
    expected = unpack_sample(version, tmp_path)
    run = tmp_path / "unfinished"
    assert 0 < read_committed_ns(run) < DURATION_NS
    run_orbitwarp("run", SCENARIO, "--output", run, "--resume", "--processes=2")
    run_orbitwarp("verify", run)
    assert hash_tables(run) == expected["sweep"][PLAIN_RUN_NAME]


def test_killed_sweep_continues(version, tmp_path):
    expected = unpack_sample(version, tmp_path)
    runs = [tmp_path / "sweep" / name for name in expected["sweep"]]
    finished_ns, interrupted_ns, unstarted_ns = map(read_committed_ns, runs)
    assert 0 == unstarted_ns < interrupted_ns < finished_ns == DURATION_NS
    finished_files = read_files(runs[0])
    run_orbitwarp(*SWEEP, "--output", tmp_path / "sweep")
    assert read_files(runs[0]) == finished_files
    assert {run.name: hash_tables(run) for run in runs} == expected["sweep"]
    assert compare_as_json(tmp_path / "sweep")["varied_settings"] == ["routing.scheme"]


def test_killed_cluster_keeps_and_finishes_its_runs(version, tmp_path):
    expected = unpack_sample(version, tmp_path)
    assert 0 < expected["committed_ns"]["running"] < DURATION_NS
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        run_ids = get_run_ids_by_name(cluster)
        assert run_ids.keys() == {"archived", "finished", "running", "queued"}
        for name, run_id in run_ids.items():
            assert cluster.get_run_status(run_id)["committed_ns"] >= expected["committed_ns"][name]
        for name, run_id in run_ids.items():
            cluster.wait_for_state(run_id, "finished")
            fetch_verified_summary(cluster, run_id, tmp_path / "fetched" / name)
    for name in ("archived", "finished"):
        assert hash_tables(tmp_path / "fetched" / name) == expected["tcp"]
    for name in ("running", "queued"):
        assert hash_tables(tmp_path / "fetched" / name) == expected["sweep"][PLAIN_RUN_NAME]
