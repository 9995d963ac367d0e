"""Lists, flags and varied values on the command line."""

import pytest
from program import run_orbitwarp
from small_runs import SMALL_SCENARIO

import orbitwarp


@pytest.mark.parametrize(
    "arguments",
    [
        ["cluster", "init", "--hosts=,", "--port=7500", "--output=lab"],
        ["cluster", "init", "--hosts", ",,", "--port=7500", "--output=lab"],
        ["status", "--state=,", "finished", "--cluster=cluster.toml"],
    ],
)
def test_list_option_without_items_is_refused(tmp_path, arguments):
    assert "the value is empty" in run_orbitwarp(*arguments, expected_status=2, cwd=tmp_path).stderr


def test_check_prints_text_if_json_is_false():
    assert "is valid" in run_orbitwarp("check", SMALL_SCENARIO, "--json=false").stdout


def test_varied_string_is_listed_without_escapes(tmp_path):
    names = ['a"b', "c\\d"]
    options = {"vary": {"name": names}, "settings": {"duration_s": 1}, "processes": 1}
    runs = orbitwarp.sweep(SMALL_SCENARIO, tmp_path / "sweep", quiet=True, **options).list_runs()
    assert runs["name"].tolist() == names
    # A stored sweep continues only if its runs keep their names.
    assert runs.run[0].directory.name == "01-a__b-seed1"


@pytest.mark.parametrize(
    "later_variation",
    [
        "traffic.download.rate_pps=3,4",
        'traffic.download={name="download", pattern="from_gateway", flows=1, rate_pps=3}',
    ],
)
def test_variation_that_an_alias_replaces_is_refused(tmp_path, later_variation):
    command = ["sweep", SMALL_SCENARIO, "--set=duration_s=1", "--output", tmp_path / "sweep"]
    variations = ["--vary=traffic.0.rate_pps=1,2", f"--vary={later_variation}"]
    result = run_orbitwarp(*command, *variations, expected_status=2)
    assert "--vary traffic.0.rate_pps: a later --vary replaces" in result.stderr
    run_orbitwarp(*command, "--set=traffic.0.rate_pps=1", variations[1])
