"""Every command takes its arguments verbatim, or refuses them."""

import json

import pytest
from loopback_cluster import SHORT_RUN, LoopbackCluster
from program import run_orbitwarp


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("arguments") / "[a,b]"
    run_orbitwarp("run", *SHORT_RUN, "--set=lasers.loss_probability=0.1", "--output", directory)
    return directory


def test_directory_name_in_brackets_is_not_a_list(run_directory):
    result = run_orbitwarp("compare", run_directory.name, "--json", cwd=run_directory.parent)
    assert len(json.loads(result.stdout)["variants"]) == 1


def test_invalid_run_id_does_not_select_all_runs(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        run_id = cluster.submit_run(*SHORT_RUN, "--user=ada", "--label=[x]", "--wait")
        for argument in ["[]", "[,]", "[[]]", "++", ""]:
            cluster.run_command("delete", argument, "--user=ada", expected_status=2)
            options = ["--user=ada", "--cluster", cluster.file]
            run_orbitwarp("delete", *options, argument, expected_status=2)
        assert cluster.get_run_status(run_id)["label"] == "[x]"


@pytest.mark.parametrize(
    ("command", "options"),
    [
        ("run", ["--output=", "--resume"]),
        ("run", ["--output", "--resume"]),
        ("sweep", ["--label=", "--seeds=2", "--output=study"]),
        ("run", ["--halo-ms", "", "--output=run"]),
    ],
)
def test_empty_or_missing_value_is_refused(tmp_path, command, options):
    result = run_orbitwarp(command, *SHORT_RUN, *options, cwd=tmp_path, expected_status=2)
    assert options[0].rstrip("=") in result.stderr
    assert not list(tmp_path.iterdir())


def test_empty_time_is_not_zero(run_directory):
    result = run_orbitwarp("export", run_directory, "packets", "--to-s", "", expected_status=2)
    assert "--to-s" in result.stderr


def test_leading_zero_is_decimal(run_directory, tmp_path):
    def read_outputs(number):
        report = tmp_path / "report.html"
        run_orbitwarp("compare", run_directory, "--flow", number, "--output", report)
        return report.read_text(), run_orbitwarp("explain", run_directory, "--top", number).stdout

    for padded, decimal, octal in zip(*map(read_outputs, ["010", "10", "8"])):
        assert (padded == decimal, padded == octal) == (True, False)
