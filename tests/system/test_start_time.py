"""`start_time_s`, and the start times that a sweep draws."""

import random

import numpy
import pytest
from bottlenecks import SHELL, run_scenario, write_scenario
from program import run_orbitwarp
from studies import compare_as_json, read_summary

import orbitwarp

ELEMENTS_HEADER = (
    "semi_major_axis_km,eccentricity,inclination_deg,raan_deg,argument_of_perigee_deg,"
    "mean_anomaly_deg\n"
)
PING = {
    "duration_s": 2,
    "shells": [SHELL],
    "gateways": {"count": 1, "min_elevation_deg": 5},
    "terminals": {"count": 1, "min_elevation_deg": 5},
    "traffic": [
        {"name": "ping", "protocol": "ping", "pattern": "to_gateway", "flows": 1, "rate_pps": 20}
    ],
}
VARIATION = "--vary=terminals.access_delay_ms=0,5"


def read_positions_km(run, epoch):
    rows = run.read_table("positions").query("epoch == @epoch")
    latitudes, longitudes = numpy.radians([rows.latitude_deg, rows.longitude_deg])
    x, y = numpy.cos(latitudes) * [numpy.cos(longitudes), numpy.sin(longitudes)]
    return (6371 + rows.altitude_km.to_numpy()) * numpy.array([x, y, numpy.sin(latitudes)])


@pytest.mark.parametrize("seed", range(6))
def test_start_time_gives_the_positions_of_a_later_epoch(tmp_path, seed):
    generator = random.Random(seed)
    rows = [
        [generator.uniform(9000, 30_000), generator.uniform(0, 0.2), generator.uniform(0, 180)]
        + [generator.uniform(-360, 360) for _ in range(3)]
        for _ in range(5)
    ]
    elements_file = tmp_path / "elements.csv"
    elements_file.write_text(ELEMENTS_HEADER + "\n".join(",".join(map(str, row)) for row in rows))
    epoch = generator.randint(1, 100)
    settings = {
        "epoch_s": 60,
        "earth": {"j2": seed % 2 == 0, "rotation_angle_deg": generator.uniform(-360, 360)},
        "shells": [SHELL, {"elements_file": str(elements_file)}],
        "lasers": {"topology": "none"},
        "gateways": {"count": 3},
    }
    long_run = run_scenario(tmp_path / "long", settings | {"duration_s": 60 * (epoch + 2)})
    settings |= {"duration_s": 120, "start_time_s": 60 * epoch}
    later_run = run_scenario(tmp_path / "later", settings)
    for index in range(2):
        expected_km = read_positions_km(long_run, epoch + index)
        assert read_positions_km(later_run, index) == pytest.approx(expected_km, abs=0.01)
    run_orbitwarp("verify", later_run.directory)


def sweep_ping(directory, settings, *arguments):
    scenario = write_scenario(directory / "input", PING | settings)
    run_orbitwarp("sweep", scenario, "--output", directory / "sweep", *arguments)
    return compare_as_json(directory / "sweep")


def list_start_times_s(comparison):
    return [[run["start_time_s"] for run in variant["runs"]] for variant in comparison["variants"]]


def test_sweep_draws_one_start_time_per_seed_for_all_variants(tmp_path):
    comparison = sweep_ping(tmp_path, {}, VARIATION, "--seeds=3")
    assert comparison["varied_settings"] == ["terminals.access_delay_ms"]
    assert comparison["warnings"] == []
    first_times_s, second_times_s = list_start_times_s(comparison)
    assert first_times_s == second_times_s and len(set(first_times_s)) == 3

    settings = {"seed": 2, "start_time_s": first_times_s[1]}
    repeated = orbitwarp.run(tmp_path / "input/scenario.toml", tmp_path / "run", settings=settings)
    assert repeated.read_summary() == read_summary(tmp_path / "sweep/01-0-seed2")

    options = [VARIATION, "--seeds=4", "--output", tmp_path / "sweep"]
    run_orbitwarp("sweep", tmp_path / "input/scenario.toml", *options)
    extended_times_s, _ = list_start_times_s(compare_as_json(tmp_path / "sweep"))
    assert extended_times_s[:3] == first_times_s and extended_times_s[3] > 0


@pytest.mark.parametrize(
    "settings, argument, expected_times_s",
    [
        ({"start_time_s": 0}, VARIATION, [[0, 0], [0, 0]]),
        ({}, "--set=start_time_s=7.5", [[7.5, 7.5]]),
        ({}, "--vary=start_time_s=0,100", [[0, 0], [100, 100]]),
    ],
)
def test_sweep_keeps_a_stated_start_time(tmp_path, settings, argument, expected_times_s):
    comparison = sweep_ping(tmp_path, settings, argument, "--seeds=2")
    assert list_start_times_s(comparison) == expected_times_s
    assert comparison["warnings"] == []


def test_runs_with_a_fixed_start_time_get_no_verdict_against_a_sweep(tmp_path):
    sweep_ping(tmp_path, {}, "--seeds=3")
    scenario = tmp_path / "input/scenario.toml"
    for seed in (1, 2, 3):
        settings = {"seed": seed, "terminals.access_delay_ms": 500}
        orbitwarp.run(scenario, tmp_path / f"runs/{seed}", settings=settings)
    assert "all seeds start at time 0" in compare_as_json(tmp_path / "runs")["warnings"][-1]
    comparison = compare_as_json(tmp_path / "sweep", tmp_path / "runs")
    verdicts = {row["verdict"] for row in comparison["results"]}
    assert "higher" in verdicts and not verdicts & {"better", "worse"}


@pytest.mark.parametrize("value", ["-1", "1e10", "noon", "true", "[1]"])
def test_invalid_start_time_is_refused(tmp_path, value):
    scenario = write_scenario(tmp_path / "input", PING)
    result = run_orbitwarp("check", scenario, f"--set=start_time_s={value}", expected_status=2)
    assert "start_time_s" in result.stderr


def test_intervals_contain_the_mean_over_a_day(tmp_path):
    settings = {}
    for table, site in [("gateways", "gateway,40,0"), ("terminals", "terminal,45,20")]:
        (tmp_path / f"{table}.csv").write_text(f"name,lat,lon\n{site}\n")
        settings[table] = {"file": str(tmp_path / f"{table}.csv"), "min_elevation_deg": 5}

    def sweep_delays_ms(name, argument):
        (tmp_path / name).mkdir()
        rows = sweep_ping(tmp_path / name, settings, argument)["results"]
        rows = [row for row in rows if (row["traffic"], row["metric"]) == ("ping", "rtt_mean_ms")]
        return numpy.array([value for row in rows for value in row["seed_values"].values()])

    times_s = ",".join(map(str, range(0, 86_400, 1440)))
    expected_ms = sweep_delays_ms("grid", f"--vary=start_time_s={times_s}").mean()
    samples_ms = sweep_delays_ms("seeds", "--seeds=100").reshape(20, 5)
    half_widths_ms = 2.776 * samples_ms.std(axis=1, ddof=1) / 5**0.5
    assert (abs(samples_ms.mean(axis=1) - expected_ms) <= half_widths_ms).sum() >= 17
