"""What release 0.4.0 stored of scenarios that model version 5 affects."""

import json
import shutil

import pytest
from inspection import read_files
from program import REPOSITORY, run_orbitwarp
from studies import compare_as_json, read_summary

import orbitwarp

SAMPLES = REPOSITORY / "tests/samples"
AFFECTED_RUN = SAMPLES / "affected-run-v4"
AFFECTED_CHECKPOINT = SAMPLES / "affected-checkpoint-v4"
DELAYED_RUN = SAMPLES / "delayed-routes-v4"
DENSE_CHECKPOINT = SAMPLES / "dense-checkpoint-v4"
CHANGES = ["serialization", "a set-up holds", "control packets", "update_delay_ms", "detection"]


@pytest.mark.parametrize("run_directory", [AFFECTED_RUN, AFFECTED_CHECKPOINT, DELAYED_RUN])
def test_run_verifies_and_opens_in_python(run_directory):
    assert "stats/ matches" in run_orbitwarp("verify", run_directory).stdout
    run = orbitwarp.Run(run_directory)
    delivered_count = (run.read_table("packets").outcome == "delivered").sum()
    assert delivered_count == run.read_summary()["packets_delivered"] > 0
    assert compare_as_json(run_directory)["results"]


def test_explain_knows_that_the_plan_of_time_0_had_the_failure():
    explanation = json.loads(run_orbitwarp("explain", AFFECTED_RUN, "--json", "--top=99").stdout)
    locations = [row for row in explanation["drop_locations"] if row["downtime"] == "failures.0"]
    assert min(row["first_ns"] for row in locations if row["unlinked_site"]) < 5 * 10**8


def test_affected_checkpoint_is_refused_and_kept(tmp_path):
    output = shutil.copytree(AFFECTED_CHECKPOINT, tmp_path / "run")
    arguments = [AFFECTED_CHECKPOINT, "--output", output, "--resume"]
    message = run_orbitwarp("run", *arguments, expected_status=2).stderr
    assert all(change in message for change in CHANGES)
    assert read_files(output) == read_files(AFFECTED_CHECKPOINT)


def test_dense_run_continues_and_is_replayed_with_its_order_of_ties(tmp_path):
    output = shutil.copytree(DENSE_CHECKPOINT, tmp_path / "run")
    run_orbitwarp("run", DENSE_CHECKPOINT, "--output", output, "--resume", "--processes=1")
    assert read_summary(output)["digest"] == "13e3aed740bf75c8"
    run_orbitwarp("replay", output, "--from-s=0", "--to-s=1e-5", "--output", tmp_path / "replay")

    run_orbitwarp("run", DENSE_CHECKPOINT, "--output", tmp_path / "new", "--processes=1")
    assert read_summary(tmp_path / "new")["digest"] != read_summary(output)["digest"]
    assert compare_as_json(output, tmp_path / "new")["varied_settings"] == ["shuffle_ties"]


def test_affected_run_is_not_compared_with_a_new_one(tmp_path):
    run_orbitwarp("run", AFFECTED_RUN, "--output", tmp_path, "--processes=1")
    result = run_orbitwarp("compare", AFFECTED_RUN, tmp_path, expected_status=2)
    assert "version 5 changed" in result.stderr


def test_run_is_compared_as_one_with_the_keys_that_restore_it(tmp_path):
    settings = {"routing.boundary_delay_ms": 100, "routing.boundary_jitter_ms": 50}
    settings["traffic.probe.timing_noise"] = False
    for name, values in (("default", {}), ("restored", settings)):
        orbitwarp.run(DELAYED_RUN, tmp_path / name, settings=values, processes=1, quiet=True)
    assert read_summary(tmp_path / "restored")["digest"] == read_summary(DELAYED_RUN)["digest"]
    comparison = compare_as_json(DELAYED_RUN, tmp_path / "default")
    assert set(comparison["varied_settings"]) == set(settings)

    assert read_summary(DELAYED_RUN)["time_without_service_s"] < 0.25
    rows = [row for row in comparison["results"] if row["metric"] == "time_without_service_s"]
    expected_s = read_summary(tmp_path / "restored")["time_without_service_s"]
    assert rows[0]["seed_values"]["1"] == expected_s > 0.25
