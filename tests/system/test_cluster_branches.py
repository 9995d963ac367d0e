"""Branches and replays of the runs of a cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cut_comparison import assert_equal_results
from inspection import read_files, read_json, read_results
from loopback_cluster import FailpointCluster, list_matching_paths
from program import SCENARIOS, run_orbitwarp, wait_until

import orbitwarp

SCENARIO = [SCENARIOS / "small.toml", "--set=duration_s=8", "--set=epoch_s=1"]
LAYOUT = ["--machines=2", "--processes=2"]
OPTIONS = [*LAYOUT, "--keep-interval-s=2", "--checkpoint-interval-s=0"]
TABLE = '--set=traffic+={name="web", application="web", pattern="from_gateway", flows=9, start_s=5}'
CHANGES = ["--at-s=5", "--set=routing.scheme=load_aware", TABLE, "--set=duration_s=9"]
INTERVAL = ["--from-s=5.5", "--to-s=6.5"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FailpointCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    """The results of the branch with CHANGES, and the hops of its parent in INTERVAL."""
    directory = tmp_path_factory.mktemp("expected")
    schedule = '--set=schedule=[{at_s=5, routing.scheme="load_aware"}]'
    run_orbitwarp("run", *SCENARIO, schedule, *CHANGES[2:], "--output", directory / "branch")
    run_orbitwarp("run", *SCENARIO, "--set=output.hop_sample=1", "--output", directory / "full")
    hops = run_orbitwarp("export", directory / "full", "hops", *INTERVAL).stdout
    return read_results(directory / "branch"), hops


def fetch_finished_run(cluster, run_id, output):
    cluster.wait_for_state(run_id, "finished")
    cluster.run_command("fetch", run_id, "--output", output, "--checkpoints")
    run_orbitwarp("verify", output)
    return read_json(output / "manifest.json")


def delete_run(cluster, run_id):
    cluster.run_command("delete", run_id)
    wait_until(lambda: not cluster.list_copies(run_id))


def test_branch_has_two_copies_of_its_own_when_it_is_accepted(cluster, expected, tmp_path):
    parent_id = cluster.submit_run(*SCENARIO, *OPTIONS, "--wait")
    fetch_finished_run(cluster, parent_id, tmp_path / "before")
    cluster.set_failpoints(["before_checkpoint_read"])
    branch_id = cluster.submit_run("--from", tmp_path / "before", *CHANGES, *OPTIONS)
    assert cluster.get_run_status(branch_id)["committed_ns"] == 4 * 10**9
    fetch_finished_run(cluster, parent_id, tmp_path / "after")
    assert read_files(tmp_path / "after/objects") == read_files(tmp_path / "before/objects")
    delete_run(cluster, parent_id)
    cluster.run_command("fetch", branch_id, "--output", tmp_path / "branch", "--checkpoints")
    run_orbitwarp("verify", tmp_path / "branch")
    for path in (tmp_path / "branch/objects").iterdir():
        assert len(cluster.list_copies(branch_id, path.name)) >= 2
    cluster.set_failpoints([])
    assert fetch_finished_run(cluster, branch_id, tmp_path / "branch")["origin"]["first_epoch"] == 4
    assert_equal_results(tmp_path / "branch", expected[0])


@pytest.mark.parametrize("failpoint", ["before_inheritance", "after_link"])
def test_parent_is_deleted_while_its_branch_starts(cluster, expected, tmp_path, failpoint):
    parent_id = cluster.submit_run(*SCENARIO, *OPTIONS, "--wait")
    pattern = "*/runs/*/objects/" + ("*-g0-*" if failpoint == "after_link" else "input.bundle")

    def list_run_ids():
        return {path.parts[-3] for path in list_matching_paths(cluster.directory, pattern)}

    earlier_ids = list_run_ids()
    cluster.set_failpoints([failpoint])
    with ThreadPoolExecutor() as executor:
        submission = executor.submit(cluster.submit_run, "--from", parent_id, *CHANGES, *OPTIONS)
        try:
            wait_until(lambda: list_run_ids() - earlier_ids)
            delete_run(cluster, parent_id)
        finally:
            cluster.set_failpoints([])
    branch_id = submission.result()
    assert "origin" not in fetch_finished_run(cluster, branch_id, tmp_path)
    assert_equal_results(tmp_path, expected[0])
    wait_until(lambda: not cluster.list_copies(branch_id, "*-g0-*"))


def test_lost_output_of_a_branch_is_recomputed_without_its_parent(expected, tmp_path):
    with FailpointCluster(tmp_path) as cluster:
        parent_id = cluster.submit_run(*SCENARIO, *OPTIONS, "--wait")
        branch_id = cluster.submit_run("--from", parent_id, *CHANGES, *OPTIONS, "--wait")
        delete_run(cluster, parent_id)
        for path in cluster.list_copies(branch_id, "00000000-*.trace"):
            path.unlink()
        wait_until(lambda: cluster.list_copies(branch_id, "00000000-*.trace"))
        fetch_finished_run(cluster, branch_id, tmp_path / "branch")
    assert_equal_results(tmp_path / "branch", expected[0])


def test_a_lost_checkpoint_does_not_block_those_that_start_from_another(expected, tmp_path):
    with FailpointCluster(tmp_path) as cluster:
        parent_id = cluster.submit_run(*SCENARIO, *OPTIONS, "--wait")
        manifest = fetch_finished_run(cluster, parent_id, tmp_path / "parent")
        # No recomputation ends while this is set.
        cluster.set_failpoints(["before_epoch_1"])
        lost = manifest["kept_checkpoints"][0]
        assert lost["epoch"] == 2
        for path in cluster.list_copies(parent_id, lost["checkpoints"][0]["name"]):
            path.unlink()
        zoom = tmp_path / "zoom"
        cluster.run_command("replay", parent_id, *INTERVAL, "--locally", "--output", zoom)
        assert read_json(zoom / "manifest.json")["origin"]["first_epoch"] == 4
        assert run_orbitwarp("export", zoom, "hops").stdout == expected[1]
        branch_id = cluster.submit_run("--from", parent_id, *CHANGES, *OPTIONS)
        assert cluster.get_run_status(branch_id)["committed_ns"] >= 4 * 10**9
        cluster.set_failpoints([])
        fetch_finished_run(cluster, branch_id, tmp_path / "branch")
        assert_equal_results(tmp_path / "branch", expected[0])


def test_replays_and_local_branches_get_their_checkpoint_on_demand(cluster, expected, tmp_path):
    run_id = cluster.submit_run(*SCENARIO, *OPTIONS, "--wait")
    fetched = tmp_path / "fetched"
    cluster.run_command("fetch", run_id, "--output", fetched)
    files = read_files(fetched)
    run_ids = cluster.run_command("status").stdout.count("run-")
    sources = {"cluster": [run_id, *LAYOUT], "local": [run_id, "--locally"], "directory": [fetched]}
    for name, source in sources.items():
        result = cluster.run_command("replay", *source, *INTERVAL, "--output", tmp_path / name)
        assert "at 4 s" in result.stderr and "digests of 3 epochs" in result.stdout
        assert run_orbitwarp("export", tmp_path / name, "hops").stdout == expected[1]
    assert read_json(tmp_path / "cluster/run.json")["machines"] == 2
    assert cluster.run_command("status").stdout.count("run-") == run_ids
    cluster.run_command("run", "--from", fetched, *CHANGES, "--output", tmp_path / "branch")
    assert read_json(tmp_path / "branch/manifest.json")["origin"]["first_epoch"] == 4
    assert_equal_results(tmp_path / "branch", expected[0])
    result = run_orbitwarp("replay", fetched, *INTERVAL, "--output", tmp_path / "offline")
    assert "without --checkpoints" in result.stderr
    delete_run(cluster, run_id)
    result = cluster.run_command("replay", fetched, *INTERVAL, "--output", tmp_path / "deleted")
    assert "from time 0" in result.stderr
    assert run_orbitwarp("export", tmp_path / "deleted", "hops").stdout == expected[1]
    assert read_files(fetched) == files


def test_python_sweeps_branches_and_replays_on_a_cluster(cluster, tmp_path):
    settings = {"duration_s": 6, "epoch_s": 1}
    vary = {"handover.scheme": ["highest_elevation", "nearest"]}
    options = {"at_s": 3, "vary": vary, "settings": settings, "seeds": 2, "processes": 1}
    local = orbitwarp.sweep(SCENARIO[0], tmp_path / "local", **options)
    remote = orbitwarp.sweep(SCENARIO[0], tmp_path / "remote", cluster=cluster.file, **options)
    for run, remote_run in zip(local.list_runs().run, remote.list_runs().run, strict=True):
        assert read_json(remote_run.directory / "manifest.json")["origin"]["first_epoch"] == 3
        assert read_files(remote_run.directory / "stats") == read_files(run.directory / "stats")
    run_id = read_json(tmp_path / "remote/sweep.json")["runs"][0]["run_id"]
    parent = orbitwarp.Submission(run_id, cluster.file)
    branch = orbitwarp.submit(parent, at_s=3, settings={"handover.scheme": "nearest"})
    orbitwarp.wait(branch)
    digest = branch.fetch(tmp_path / "branch").read_summary()["digest"]
    assert digest == local.list_runs().run[2].read_summary()["digest"]
    replay = orbitwarp.replay(branch, tmp_path / "replay", from_s=4, to_s=5, traffic="probe")
    assert set(replay.read_table("hops").flow) <= set(range(800, 820))
    assert len(replay.read_table("packets")) > 0
