"""The goodput of a stored run does not depend on the release that executed its epochs."""

import shutil

import pytest
from program import REPOSITORY, run_orbitwarp
from studies import compare_as_json, read_summary


@pytest.mark.parametrize("name", ["sampled-udp-v2", "sampled-tcp-v3"])
def test_recomputation_keeps_the_goodput_of_a_sampled_trace(tmp_path, name):
    sample = REPOSITORY / "tests/samples" / name
    shutil.copytree(sample / "input", tmp_path / "input")
    shutil.copy(sample / "initial-manifest.json", tmp_path / "manifest.json")
    run_orbitwarp("run", sample, "--output", tmp_path, "--resume", "--processes=1")
    assert compare_as_json(tmp_path)["results"] == compare_as_json(sample)["results"]


def measure_stored_and_new_goodputs_bps(tmp_path, sample_name):
    sample = REPOSITORY / "tests/samples" / sample_name
    run_orbitwarp("verify", sample)
    shutil.copytree(sample, tmp_path / "stored")
    goodputs_bps = []
    for name in ("stored", "new"):
        run_orbitwarp("run", sample, "--output", tmp_path / name, "--resume", "--processes=1")
        summary = read_summary(tmp_path / name)
        goodputs_bps.append([row["goodput_bps"] for row in [*summary["traffic"], summary["total"]]])
    return goodputs_bps


@pytest.mark.parametrize("name", ["lossy-tcp-v3", "reordered-tcp-v3"])
def test_complete_trace_of_lossy_tcp_gives_the_goodput_of_a_new_run(tmp_path, name):
    stored_bps, new_bps = measure_stored_and_new_goodputs_bps(tmp_path, name)
    assert stored_bps == new_bps


@pytest.mark.xfail(
    reason="the trace does not show every reordered segment that the receiver discarded",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_any_discarded_segment_gives_the_goodput_of_a_new_run(tmp_path):
    stored_bps, new_bps = measure_stored_and_new_goodputs_bps(tmp_path, "reordered-warmup-v3")
    if stored_bps != new_bps:
        pytest.fail(f"goodput_bps is {stored_bps}, expected {new_bps}")
