"""`orbitwarp sweep` and the Python package on a local cluster."""

import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from program import PROGRAM, run_orbitwarp, wait_until
from studies import interrupt_sweep, read_summary, run_alone, run_sweep, write_scenario

import orbitwarp

# Needs all slots of the cluster, and lasts until it is cancelled.
BLOCKING_RUN = {"settings": {"duration_s": 1_000_000, "epoch_s": 1}, "processes": 2, "machines": 2}


@pytest.fixture
def cluster_file(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITWARP_PROGRAM", str(PROGRAM))
    directory = tmp_path / "cluster"
    run_orbitwarp("cluster", "up", "--local=2", "--slots=1", "--data", directory)
    yield directory / "cluster.toml"
    run_orbitwarp("cluster", "down", "--data", directory)


def list_runs(cluster_file):
    return json.loads(run_orbitwarp("status", "--cluster", cluster_file, "--json").stdout)


def test_killed_sweep_resubmits_only_the_cancelled_run(cluster_file, tmp_path):
    blocker = orbitwarp.submit(write_scenario(tmp_path), cluster=cluster_file, **BLOCKING_RUN)
    arguments = ["--vary=routing.scheme=multipath,min_hop", "--seeds=2", "--cluster", cluster_file]
    interrupt_sweep(tmp_path, arguments, lambda: len(list_runs(cluster_file)) == 5, signal.SIGKILL)
    orbitwarp.Submission(list_runs(cluster_file)[-1]["id"], cluster_file).cancel()
    blocker.cancel()

    assert "B - A" in run_sweep(tmp_path, *arguments).stdout
    states = [run["state"] for run in list_runs(cluster_file)]
    assert states == ["cancelled", "finished", "finished", "finished", "cancelled", "finished"]
    expected = run_alone(tmp_path, "routing.scheme=min_hop", "seed=2", "start_time_s=random")
    assert read_summary(tmp_path / "sweep/02-min_hop-seed2") == expected
    assert (tmp_path / "sweep/report.html").is_file()


def test_failed_run_does_not_stop_the_others(cluster_file, tmp_path):
    blocker = orbitwarp.submit(write_scenario(tmp_path), cluster=cluster_file, **BLOCKING_RUN)
    arguments = ["--vary=traffic.peer.rate_pps=3,4", "--jobs=1", "--cluster", cluster_file]
    with ThreadPoolExecutor() as executor:
        sweep = executor.submit(run_sweep, tmp_path, *arguments, expected_status=1)
        (first_run,) = wait_until(lambda: list_runs(cluster_file)[1:])
        orbitwarp.Submission(first_run["id"], cluster_file).cancel()
        blocker.cancel()
        assert "1 of 2 runs failed: 01-3" in sweep.result().stderr
    assert read_summary(tmp_path / "sweep/02-4-seed1")["finished"]


def test_refused_submission_does_not_stop_the_others(cluster_file, tmp_path):
    sweep = tmp_path / "sweep"
    arguments = ["--vary=traffic.peer.rate_pps=3,4", "--jobs=1"]
    run_sweep(tmp_path, *arguments)
    plan = json.loads((sweep / "sweep.json").read_text())
    for run in plan["runs"]:
        shutil.rmtree(sweep / run["name"])
    # The cluster refuses the first run, since both of its keys belong to other inputs.
    for suffix in ("01-3-seed1-0", plan["runs"][0]["fingerprint"] + "-"):
        key = f"--key={plan['id']}-{suffix}"
        run_orbitwarp("submit", write_scenario(tmp_path), key, "--cluster", cluster_file)
    stderr = run_sweep(tmp_path, *arguments, "--cluster", cluster_file, expected_status=1).stderr
    assert "has other inputs" in stderr and "1 of 2 runs failed: 01-3" in stderr
    assert read_summary(sweep / "02-4-seed1")["finished"]


def test_submit_wait_and_fetch_from_python(cluster_file, tmp_path):
    scenario = write_scenario(tmp_path)
    blocker = orbitwarp.submit(scenario, cluster=cluster_file, **BLOCKING_RUN)
    submission = orbitwarp.submit(scenario, cluster=cluster_file)
    with pytest.raises(TimeoutError, match="queued"):
        orbitwarp.wait(submission, timeout_s=0)
    blocker.cancel()
    with pytest.raises(orbitwarp.OrbitWarpError, match="cancelled"):
        orbitwarp.wait(blocker)

    assert orbitwarp.wait(submission, timeout_s=300)["committed_ns"] == 60 * 10**9
    assert submission.fetch(tmp_path / "fetched").read_summary() == run_alone(tmp_path)
    submission.delete()
    with pytest.raises(orbitwarp.InputError):
        submission.get_status()
