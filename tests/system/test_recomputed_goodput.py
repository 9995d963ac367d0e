"""The goodput of a stored run does not depend on the release that executed its epochs."""

import shutil

import pytest
from program import REPOSITORY, run_orbitwarp
from studies import compare_as_json


@pytest.mark.parametrize("name", ["sampled-udp-v2", "sampled-tcp-v3"])
def test_recomputation_keeps_the_goodput_of_a_sampled_trace(tmp_path, name):
    sample = REPOSITORY / "tests/samples" / name
    shutil.copytree(sample / "input", tmp_path / "input")
    shutil.copy(sample / "initial-manifest.json", tmp_path / "manifest.json")
    run_orbitwarp("run", sample, "--output", tmp_path, "--resume", "--processes=1")
    assert compare_as_json(tmp_path)["results"] == compare_as_json(sample)["results"]
