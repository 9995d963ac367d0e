"""`--set` on scenario files and on run directories."""

import json
import shutil

import pytest
from inspection import read_json
from program import SCENARIOS, run_orbitwarp

SCENARIO = [SCENARIOS / "small.toml", "--set=duration_s=1"]
SITES = "name,lat,lon\nA,1,2\nB,30,40\nC,10,-10\n"
MORE_SITES = "# longitude, latitude, name\n" + SITES + "D,-20,100\n"


def run_and_summarize(directory, name, *arguments):
    run_orbitwarp("run", *arguments, "--output", name, cwd=directory)
    run_orbitwarp("verify", name, cwd=directory)
    return read_json(directory / name / "stats/summary.json")


@pytest.fixture
def ships(tmp_path):
    """The override of the run `first`."""
    (tmp_path / "ships.csv").write_text(SITES)
    override = f"--set=terminals.file={tmp_path / 'ships.csv'}"
    run_orbitwarp("run", *SCENARIO, override, "--output", tmp_path / "first")
    return override


def test_override_reads_the_file_and_not_its_stored_copy(tmp_path, ships):
    (tmp_path / "ships.csv").write_text(MORE_SITES)
    assert run_and_summarize(tmp_path, "repeated", "first")["terminals"] == 3
    expected = run_and_summarize(tmp_path, "expected", *SCENARIO, ships)
    assert expected["terminals"] == 4
    assert run_and_summarize(tmp_path, "second", "first", ships) == expected


def test_override_adds_a_file_relative_to_the_working_directory(tmp_path, ships):
    (tmp_path / "hubs.csv").write_text(MORE_SITES)
    expected = run_and_summarize(tmp_path, "second", "first", "--set=terminals.file=hubs.csv")
    assert expected["terminals"] == 4
    (tmp_path / "hubs.csv").unlink()
    assert run_and_summarize(tmp_path, "third", "second") == expected


def test_stored_copy_stands_in_for_a_missing_file_with_a_warning(tmp_path, ships):
    (tmp_path / "ships.csv").unlink()
    result = run_orbitwarp("check", tmp_path / "first", ships)
    assert "run directory's copy is used" in result.stderr


def test_one_path_cannot_have_two_contents(tmp_path, ships):
    arguments = ["check", tmp_path / "first", ships.replace("terminals.file", "gateways.file")]
    run_orbitwarp(*arguments)
    (tmp_path / "ships.csv").write_text(MORE_SITES)
    assert "differs from its stored copy" in run_orbitwarp(*arguments, expected_status=2).stderr


def test_count_replaces_a_file_of_the_stored_overrides(tmp_path, ships):
    count = "--set=terminals.count=7"
    assert run_and_summarize(tmp_path, "second", "first", count)["terminals"] == 7
    assert run_and_summarize(tmp_path, "third", "second", ships)["terminals"] == 3
    result = run_orbitwarp("check", *SCENARIO, ships, count, expected_status=2)
    assert "cannot be combined" in result.stderr


@pytest.mark.parametrize("command", ["run", "check", "compare", "explain"])
def test_corrupt_input_is_detected(tmp_path, ships, command):
    shutil.copytree(tmp_path / "first", tmp_path / "intact")
    path = tmp_path / "first/input/arguments.toml"
    path.write_text(path.read_text().replace('"duration_s=1",', '"duration_s=1", "seed=3",'))
    arguments = {"run": ["--output=second"], "compare": ["intact"]}.get(command, [])
    result = run_orbitwarp(command, "first", *arguments, cwd=tmp_path, expected_status=1)
    assert "arguments.toml is corrupt" in result.stderr


@pytest.mark.parametrize(
    "setting, override",
    [
        ("handover.scheme=nearest", "handover.hysteresis.margin_deg=30"),
        ("routing.scheme=min_hop", "routing.multipath.stretch=3"),
        ("shells.0.laser_rate_mbps=100", "lasers.rate_mbps=1"),
        ("lasers.topology=none", "lasers.acquisition_s=1"),
        ("terminals.setup_ms=0", "terminals.during_setup=drop"),
        ("routing.scheme=link_state", "routing.boundary_delay_ms=500"),
        ("routing.scheme=geographic", "routing.replan=false"),
        ("duration_s=1", "traffic.peer.start_s=1"),
        ("failures=[{nodes=[1]}]", "failures.0.start_s=1"),
    ],
)
def test_key_without_an_effect_gives_a_warning(setting, override):
    result = run_orbitwarp("check", *SCENARIO, "--set", setting, "--set", override)
    assert f"{override.partition('=')[0]}: has no effect" in result.stderr


def test_sweep_warns_only_about_a_key_that_no_variant_uses(tmp_path):
    result = run_orbitwarp(
        *["sweep", *SCENARIO, "--seeds=1", "--vary=routing.scheme=min_hop,multipath"],
        *["--set=routing.multipath.stretch=3", "--set=handover.hysteresis.margin_deg=30"],
        *["--output", tmp_path],
    )
    assert "margin_deg: has no effect" in result.stderr and "stretch: has" not in result.stderr


def test_none_unsets_rate_by_elevation(tmp_path):
    rates = "--set=terminals.rate_by_elevation=[{elevation_deg=90, fraction=0.01}]"
    expected = run_and_summarize(tmp_path, "expected", *SCENARIO)
    assert run_and_summarize(tmp_path, "slow", *SCENARIO, rates) != expected
    unset = "--set=terminals.rate_by_elevation=none"
    assert run_and_summarize(tmp_path, "actual", "slow", unset) == expected


@pytest.mark.parametrize("value", ["2027", "1.50", "true"])
def test_string_option_needs_no_quotes(tmp_path, value):
    run_and_summarize(tmp_path, "first", *SCENARIO, f"--set=routing.replay.policy={value}")
    arguments = (tmp_path / "first/input/arguments.toml").read_text()
    assert json.dumps(f'routing.replay.policy="{value}"') in arguments
