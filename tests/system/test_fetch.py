"""What `fetch` replaces, repairs and transfers."""

import shutil

import pytest
from inspection import read_files, read_json
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from program import run_orbitwarp


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("cluster"), 2) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="module")
def run_id(cluster):
    return cluster.submit_run(*SHORT_RUN, "--processes=2", "--wait")


def test_fetch_keeps_the_files_of_a_user(cluster, run_id, tmp_path):
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    for name in ["input/next.toml", "objects/plots/delay.png"]:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(name)
    expected_files = read_files(tmp_path)
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize("writer", ["0", "1-7", "0m", "1m-7"])
def test_fetch_removes_superseded_objects_of_each_writer(cluster, run_id, tmp_path, writer):
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    expected_files = read_files(tmp_path)
    (tmp_path / f"objects/00000001-g1-5419863c5c51d270-{writer}.statistics").touch()
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize("has_manifest", [True, False])
@pytest.mark.parametrize("source", ["local", "cluster"])
def test_fetch_keeps_another_run_with_equal_inputs(cluster, run_id, tmp_path, source, has_manifest):
    if source == "local":
        run_orbitwarp("run", *SHORT_RUN, "--processes=1", "--output", tmp_path)
    else:
        other_id = cluster.submit_run(*SHORT_RUN, "--processes=1", "--wait")
        cluster.run_command("fetch", other_id, "--output", tmp_path)
    if not has_manifest:
        (tmp_path / "manifest.json").unlink()
    expected_files = read_files(tmp_path)
    result = cluster.run_command("fetch", run_id, "--output", tmp_path, expected_status=2)
    assert "choose another --output" in result.stderr
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize("fault", ["changed", "truncated", "missing", "no_objects"])
def test_fetch_repairs_its_directory(cluster, run_id, tmp_path, fault):
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    expected_files = read_files(tmp_path)
    path = tmp_path / "manifest.json"
    if fault == "changed":
        path.write_text(path.read_text().replace('"restarts": 0', '"restarts": 1'))
    elif fault == "truncated":
        path.write_text("")
    elif fault == "missing":
        path.unlink()
    else:
        shutil.rmtree(tmp_path / "objects")
    (tmp_path / "input/scenario.toml").write_text("corrupt")
    cluster.run_command("fetch", run_id, "--output", tmp_path)
    assert read_files(tmp_path) == expected_files


def test_sweep_replaces_its_own_run_that_has_no_summary(cluster, tmp_path):
    arguments = ["sweep", *SHORT_RUN, "--seeds=1", "--processes=1", "--output", tmp_path]
    run_orbitwarp(*arguments)
    (summary_path,) = tmp_path.glob("*/stats/summary.json")
    expected_summary = read_json(summary_path)
    summary_path.unlink()
    cluster.run_command(*arguments)
    assert read_json(summary_path) == expected_summary


def test_one_key_on_two_clusters_names_two_runs(cluster, tmp_path):
    arguments = [*SHORT_RUN, "--key=benchmark", "--wait"]
    run_id = cluster.submit_run(*arguments)
    cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
    with LoopbackCluster(tmp_path / "other", 2) as other:
        assert other.submit_run(*arguments) == run_id
        other.run_command("fetch", run_id, "--output", tmp_path / "run", expected_status=2)


def test_fetch_of_a_running_run_outlasts_its_commits(cluster, tmp_path):
    # Its download takes longer than several commits.
    path = tmp_path / "sites.csv"
    path.write_text("name,lat,lon\nA,1,2\nB,30,40\n" + ("#" * 4000 + "\n") * 10_000)
    arguments = [f"--set=gateways.file={path}", "--set=epoch_s=0.1", "--set=duration_s=10000"]
    run_id = cluster.submit_run(*LONG_RUN[:-1], *arguments, "--checkpoint-interval-s=0")
    try:
        cluster.wait_for_commit(run_id)
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
        manifest = read_json(tmp_path / "run/manifest.json")
        assert manifest["committed_ns"] > 0
        run_orbitwarp("verify", tmp_path / "run")
    finally:
        cluster.run_command("delete", run_id)
