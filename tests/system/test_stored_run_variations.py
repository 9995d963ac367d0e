"""Runs of earlier releases with unusual names, or without their objects."""

import json
import re
import shutil

from program import REPOSITORY, run_orbitwarp

import orbitwarp

SAMPLES = REPOSITORY / "tests/samples"


def test_name_with_leading_apostrophe_of_version_3_is_read_and_verified():
    run_orbitwarp("verify", SAMPLES / "warmup-v3")
    flows = orbitwarp.Run(SAMPLES / "warmup-v3").read_statistics("flows")
    assert set(flows.traffic) == {"'=x"}


def test_run_of_version_3_is_compared_without_its_objects(tmp_path):
    run = shutil.copytree(SAMPLES / "warmup-v3", tmp_path / "run")
    all_rows = run_orbitwarp("compare", run, "--format=csv").stdout
    # The metrics of subscribers come from the objects.
    expected_rows = re.sub(r".*,(worst\d_|goodput_fairness).*\n", "", all_rows)
    shutil.rmtree(run / "objects")
    assert run_orbitwarp("compare", run, "--format=csv").stdout == expected_rows
    assert "goodput_mbps" in expected_rows


def test_tables_with_one_label_of_version_2_keep_their_own_settings():
    result = run_orbitwarp("compare", SAMPLES / "duplicate-labels-v2", "--json")
    assert len(json.loads(result.stdout)["variants"]) == 2
