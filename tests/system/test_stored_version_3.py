"""What release 0.3.0 stored. The expected digests are those of that release."""

import shutil

import pytest
from inspection import read_files
from program import REPOSITORY, run_orbitwarp
from studies import read_summary
from test_stored_formats import EVEN_PROBES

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
    for name, settings in (("resumed", []), ("new", [EVEN_PROBES])):
        options = ["--output", tmp_path / name, "--processes=2", "--resume", *settings]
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


@pytest.mark.parametrize("run_directory", [TCP_RUN, LONG_RTT_RUN])
def test_checkpoint_with_tcp_is_refused_and_stays_readable(run_directory, tmp_path):
    output = shutil.copytree(run_directory, tmp_path / "run")
    result = run_orbitwarp("run", run_directory, "--output", output, "--resume", expected_status=2)
    assert "version 4 changed TCP's round-trip times and goodput" in result.stderr
    assert read_files(output) == read_files(run_directory)
    run_orbitwarp("verify", output)
    assert len(orbitwarp.Run(output).read_table("links")) > 0
