"""`orbitwarp check` and `orbitwarp init`."""

import json
import tomllib

import pytest
from program import SCENARIOS, run_orbitwarp
from studies import SCENARIO, read_summary, write_scenario

SATELLITE_COUNTS = {
    "iridium": 66,
    "kuiper": 1156,
    "oneweb": 588,
    "reference": 12000,
    "small": 288,
    "starlink": 1584,
    "starlink-beams": 10608,
    "starlink-measured": 1584,
    "telesat": 351,
}


def sum_file_sizes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


@pytest.mark.parametrize(
    "preset",
    [
        pytest.param(name, marks=pytest.mark.release_only) if name == "starlink-beams" else name
        for name in SATELLITE_COUNTS
    ],
)
def test_preset_runs_as_estimated(tmp_path, preset):
    run_orbitwarp("init", preset, cwd=tmp_path)
    duration_s = 1 if SATELLITE_COUNTS[preset] > 10000 else 15
    arguments = [tmp_path / f"{preset}.toml", f"--set=duration_s={duration_s}", "--processes=1"]
    estimate = json.loads(run_orbitwarp("check", *arguments, "--json").stdout)
    assert estimate["satellites"] == SATELLITE_COUNTS[preset]

    run_orbitwarp("run", *arguments, "--output", tmp_path / "run")
    summary = read_summary(tmp_path / "run")
    disk_bytes = sum_file_sizes(tmp_path)
    assert summary["packets_delivered"] > 0.8 * summary["packets_created"]
    assert estimate["packet_events"] == pytest.approx(summary["packet_events"], rel=0.3)
    assert estimate["disk_bytes"] == pytest.approx(disk_bytes, rel=0.3)


@pytest.mark.parametrize(
    "traffic", ['protocol = "tcp", flows = 2000', "flows = 50, rate_pps = 2000"], ids=["tcp", "udp"]
)
def test_congested_run_is_estimated_within_a_factor_of_two(tmp_path, traffic):
    run_orbitwarp("init", "small", cwd=tmp_path)
    path = tmp_path / "small.toml"
    network = path.read_text().partition("[[traffic]]")[0]
    table = f'traffic = [{{ name = "t", pattern = "terminal_pairs", {traffic} }}]\n'
    path.write_text(table + network)
    arguments = [path, "--set=duration_s=5", "--set=lasers.rate_mbps=2", "--processes=1"]
    estimate = json.loads(run_orbitwarp("check", *arguments, "--json").stdout)
    run_orbitwarp("run", *arguments, "--output", tmp_path / "run")
    assert 0.5 < estimate["packet_events"] / read_summary(tmp_path / "run")["packet_events"] < 2
    assert 0.5 < estimate["disk_bytes"] / sum_file_sizes(tmp_path) < 2


def test_init_overwrites_nothing_and_suggests_a_preset(tmp_path):
    path = write_scenario(tmp_path)
    run_orbitwarp("init", "small", "--output", path, expected_status=2)
    assert path.read_text() == SCENARIO
    message = run_orbitwarp("init", "starlnk", expected_status=2).stderr
    presets = sorted([*SATELLITE_COUNTS, "backbone", "subscribers", "subscribers-applications"])
    assert 'did you mean "starlink"' in message and ", ".join(presets) in message
    assert tomllib.loads(run_orbitwarp("init", "kuiper", "--output=-").stdout)["name"] == "kuiper"


@pytest.mark.parametrize(
    "old_line, new_line, expected",
    [
        ("planes = 10", "plains = 10", 'did you mean "planes"'),
        ("planes = 10", "planes = true", "planes"),
        ("planes = 10", "planes = 10.5", "planes"),
        ("planes = 10", "planes = 0", "planes"),
        ("planes = 10", "planes = ", "invalid TOML"),
        ("altitude_km = 2000", "altitude_km = nan", "altitude_km"),
        ("duration_s = 60", "duration_s = inf", "duration_s"),
        ("duration_s = 60", 'duration_s = "60"', "duration_s"),
        ("epoch_s = 15", "epoch_s = 0.001", "epoch_s"),
        ("count = 60", "count = 100000000000", "terminals.count"),
        ("count = 60", 'file = "missing.csv"', "missing.csv"),
        ("setup_ms = 50", "setup_ms = 15000", "terminals.setup_ms"),
        ("loss_probability = 0.002", "loss_probability = 1.5", "lasers.loss_probability"),
        ("loss_probability = 0.002", 'topology = "gird"', 'did you mean "grid"'),
        ('protocol = "ping"', 'protocol = "pong"', 'did you mean "ping"'),
        ("rate_pps = 4", "rate_pps = -4", "traffic.peer.rate_pps"),
    ],
)
def test_invalid_scenario_is_refused_with_its_location(tmp_path, old_line, new_line, expected):
    lines = SCENARIO.splitlines()
    index = lines.index(old_line)
    lines[index] = new_line
    (tmp_path / "bad.toml").write_text("\n".join(lines))
    message = run_orbitwarp("check", tmp_path / "bad.toml", expected_status=2).stderr
    assert f"bad.toml:{index + 1}:" in message and expected in message


@pytest.mark.parametrize(
    "override, expected",
    [
        ("duration_s", "expected KEY=VALUE"),
        ("duration_s.x=1", "is not a table"),
        ("traffic.pear.rate_pps=1", '"peer"'),
        ("seed=-1", "seed"),
        ("handover.hysteresis.margin=5", '"margin_deg"'),
    ],
)
def test_invalid_override_is_refused(override, expected):
    result = run_orbitwarp("check", SCENARIOS / "small.toml", "--set", override, expected_status=2)
    assert expected in result.stderr


def test_check_remarks_on_memory_that_the_machine_lacks():
    assert "is valid.\n" in run_orbitwarp("check", SCENARIOS / "small.toml").stdout
    settings = ["routing.scheme=link_state", "gateways.count=400"]
    settings += ["servers={count=1000, placement='uniform'}"]
    arguments = ["check", SCENARIOS / "small.toml", *(f"--set={setting}" for setting in settings)]
    assert "is valid, but the run needs about" in run_orbitwarp(*arguments).stdout
    assert "is available on this machine" in run_orbitwarp(*arguments, "--json").stderr


@pytest.mark.parametrize("options", [[], ["--time-ranges=2"]])
def test_check_reports_the_process_count_that_run_chooses(tmp_path, options):
    arguments = [SCENARIOS / "small.toml", "--set=duration_s=8", "--set=epoch_s=1", *options]
    estimate = json.loads(run_orbitwarp("check", *arguments, "--json").stdout)
    run_orbitwarp("run", *arguments, "--output", tmp_path / "run")
    execution = json.loads((tmp_path / "run" / "run.json").read_text())
    assert estimate["processes"] == execution["processes"]
