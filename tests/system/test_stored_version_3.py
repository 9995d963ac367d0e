"""What release 0.3.0 stored. The expected digests are those of that release."""

import shutil

import pytest
from inspection import read_files
from program import REPOSITORY, run_orbitwarp
from studies import read_summary

import orbitwarp

UNAFFECTED_RUN = REPOSITORY / "tests/samples/udp-checkpoint-v3"
AFFECTED_RUN = REPOSITORY / "tests/samples/limit-checkpoint-v3"
FINISHED_RUN = REPOSITORY / "tests/samples/limit-run-v3"
TCP_RUN = REPOSITORY / "tests/samples/tcp-checkpoint-v3"
LONG_RTT_RUN = REPOSITORY / "tests/samples/long-rtt-checkpoint-v3"


@pytest.mark.parametrize("run_directory", [UNAFFECTED_RUN, AFFECTED_RUN, FINISHED_RUN])
def test_run_verifies_and_opens_in_python(run_directory):
    assert "stats/ matches" in run_orbitwarp("verify", run_directory).stdout
    run_orbitwarp("explain", run_directory)
    run = orbitwarp.Run(run_directory)
    delivered_count = (run.read_table("packets").outcome == "delivered").sum()
    assert delivered_count == run.read_summary()["packets_delivered"] > 0


def test_unaffected_checkpoint_resumes_to_the_statistics_of_a_new_run(tmp_path):
    shutil.copytree(UNAFFECTED_RUN, tmp_path / "resumed")
    for name in ("resumed", "new"):
        options = ["--output", tmp_path / name, "--processes=2", "--resume"]
        run_orbitwarp("run", UNAFFECTED_RUN, *options)
    assert read_summary(tmp_path / "resumed")["digest"] == "79fd666311d15be8"
    assert read_files(tmp_path / "resumed/stats") == read_files(tmp_path / "new/stats")
    run_orbitwarp("verify", tmp_path / "resumed")


def test_affected_checkpoint_is_refused_and_kept(tmp_path):
    output = shutil.copytree(AFFECTED_RUN, tmp_path / "run")
    result = run_orbitwarp("run", AFFECTED_RUN, "--output", output, "--resume", expected_status=2)
    assert "model version 3, and version 4 changed the first satellites" in result.stderr
    assert read_files(output) == read_files(AFFECTED_RUN)


def test_affected_run_has_another_result_and_is_not_compared_with_a_new_one(tmp_path):
    run_orbitwarp("run", AFFECTED_RUN, "--output", tmp_path / "new", "--processes=1")
    assert read_summary(tmp_path / "new")["digest"] != read_summary(FINISHED_RUN)["digest"]
    result = run_orbitwarp("compare", FINISHED_RUN, tmp_path / "new", expected_status=2)
    assert "version 4 changed the first satellites" in result.stderr


def test_checkpoint_with_tcp_and_mesh_resumes_to_the_results_of_its_release(tmp_path):
    shutil.copytree(TCP_RUN, tmp_path / "resumed")
    for name in ("resumed", "new"):
        run_orbitwarp("run", TCP_RUN, "--output", tmp_path / name, "--processes=2", "--resume")
    summary = read_summary(tmp_path / "resumed")
    assert summary["digest"] == "7d23f8023888037d"
    assert summary["total"]["rtt_ns"]["mean"] == 113_323_027
    assert summary["total"]["measured"]["goodput_bytes"] == 1_201_760
    run_orbitwarp("verify", tmp_path / "resumed")
    result = run_orbitwarp("compare", tmp_path / "resumed", tmp_path / "new", expected_status=2)
    assert "version 4 changed TCP's round-trip times" in result.stderr
    assert "with which mesh" not in result.stderr


def test_resumed_run_fails_at_a_round_trip_time_that_its_release_misread(tmp_path):
    output = shutil.copytree(LONG_RTT_RUN, tmp_path / "run")
    result = run_orbitwarp("run", LONG_RTT_RUN, "--output", output, "--resume", expected_status=1)
    assert "version 4 changed TCP's round-trip times above 65.5 s" in result.stderr
    assert read_summary(output)["simulated_ns"] <= 80 * 10**9
    run_orbitwarp("verify", output)
