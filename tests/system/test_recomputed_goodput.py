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


def test_complete_trace_of_lossy_tcp_gives_the_goodput_of_a_new_run(tmp_path):
    sample = REPOSITORY / "tests/samples/lossy-tcp-v3"
    shutil.copytree(sample, tmp_path / "stored")
    goodputs_bps = []
    for name in ("stored", "new"):
        run_orbitwarp("run", sample, "--output", tmp_path / name, "--resume", "--processes=1")
        summary = read_summary(tmp_path / name)
        goodputs_bps.append([row["goodput_bps"] for row in [*summary["traffic"], summary["total"]]])
    assert goodputs_bps[0] == goodputs_bps[1]
    run_orbitwarp("verify", sample)
