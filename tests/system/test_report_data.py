"""The data that a report embeds."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from inspection import read_json
from program import PROGRAM, run_orbitwarp, wait_until
from studies import read_report_data, run_sweep, write_scenario

HEADER = "name,latitude_deg,longitude_deg\n"


def create_report(directory, *runs):
    run_orbitwarp("compare", *runs, "--output", directory / "report.html")
    return read_report_data(directory / "report.html")


def test_details_and_best_means_use_the_common_seeds(tmp_path):
    run_sweep(tmp_path, "--vary=lasers.queue_bytes=150000,160000", "--seeds=3")
    shutil.rmtree(tmp_path / "sweep/02-160000-seed1")
    report = create_report(tmp_path, *sorted((tmp_path / "sweep").glob("0*")))
    first, second = (variant["details"] for variant in report["variants"])
    for key in ("series", "regions"):
        assert first["traffic"][0][key] == second["traffic"][0][key]
    assert first["flows"] == second["flows"] and first["seeds"] == ["2", "3"]
    assert not any("is_best" in row for row in report["results"])
    assert report["results"][1]["paired_baseline_mean"] == report["results"][1]["mean"]


@pytest.mark.parametrize("is_running", [False, True])
def test_resumed_run_is_reported_at_its_committed_time(tmp_path, is_running):
    run = tmp_path / "run"
    command = [PROGRAM, "run", write_scenario(tmp_path), "--output", run, "--resume"]
    command += ["--set=duration_s=1000000", "--processes=1", "--checkpoint-interval-s=0.05"]

    def read_committed_ns():
        path = run / "manifest.json"
        return read_json(path)["committed_ns"] if path.exists() else 0

    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        previous_ns = read_committed_ns()
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: read_committed_ns() > previous_ns)
                if is_running and previous_ns > 0:
                    report = create_report(tmp_path, run)
            finally:
                process.send_signal(signal_number)
    if not is_running:
        report = create_report(tmp_path, run)
        assert report["scenario"]["duration_s"] == read_committed_ns() / 1e9
    end_s, details = report["scenario"]["duration_s"], report["variants"][0]["details"]
    assert 15 * details["epoch_count"] == end_s > previous_ns / 1e9
    for part in (*details["traffic"], details["execution"]):
        assert part["series"]["boundaries_s"][-1] == end_s


@pytest.mark.parametrize(
    "settings",
    [
        [],
        ["terminals.antennas=2", "handover.scheme=random"],
        ["terrestrial_links=[{delay_ms=0.1}]"],
        ["servers.relay=true", 'terrestrial_links=[{delay_ms=0.1, pairs=[["Madrid", "Azores"], '
         '["Azores", "Ashburn"], ["NewYork", "Ashburn"]]}]'],
    ],
)
def test_least_delay_path_is_the_route_of_shortest_delay(tmp_path, settings):
    sites = {
        "terminals": "Paris,48.9,2.4\n",
        "gateways": "Madrid,40.4,-3.7\nNewYork,40.7,-74\n",
        "servers": "Ashburn,39,-77.5\nAzores,37.7,-25.7\n",
    }
    for name, rows in sites.items():
        (tmp_path / f"{name}.csv").write_text(HEADER + rows)
    traffic = 'traffic=[{name="web", pattern="pairs", pairs=[["Paris", "Ashburn"]], rate_pps=2}]'
    settings = [*settings, traffic, *(f"{name}.file={name}.csv" for name in sites)]
    settings += ["shells.0.altitude_km=1200", "shells.0.planes=20"]
    settings += ["shells.0.satellites_per_plane=20"]
    run_sweep(tmp_path, "--vary=output.hop_sample=0,1", *(f"--set={item}" for item in settings))
    variants = read_report_data(tmp_path / "sweep/report.html")["variants"]
    computed, sampled = (variant["details"]["flows"][0]["paths"] for variant in variants)
    assert [path["is_sampled"] for path in computed + sampled] == [False] * 4 + [True] * 4
    assert [path["points"] for path in computed] == [path["points"] for path in sampled]


def test_region_counts_a_flow_between_its_own_sites_once(tmp_path):
    (tmp_path / "terminals.csv").write_text(HEADER + "Lyon,45.8,4.8\nParis,48.9,2.4\n")
    traffic = 'traffic=[{name="call", pattern="pairs", pairs=[["Lyon", "Paris"]], rate_pps=2}]'
    settings = [f"--set={traffic}", f"--set=terminals.file={tmp_path}/terminals.csv"]
    run_orbitwarp("run", write_scenario(tmp_path), *settings, "--output", tmp_path / "run")
    summary = read_json(tmp_path / "run/stats/summary.json")
    details = create_report(tmp_path, tmp_path / "run")["variants"][0]["details"]
    ((_, _, packet_count, *_),) = details["traffic"][0]["regions"]
    assert packet_count == summary["packets_created"] - summary["packets_in_flight"] > 0


# AddressSanitizer reserves terabytes.
@pytest.mark.release_only
def test_epoch_profiles_need_not_fit_in_memory_together(tmp_path):
    run = tmp_path / "run"
    run_orbitwarp("run", write_scenario(tmp_path), "--set=duration_s=1", "--output", run)
    expected = create_report(tmp_path, run)
    # A run of 60,000 epochs would take too long. Copies of its only epoch have the same means.
    execution = read_json(run / "run.json")
    execution["epochs"] *= 60_000
    (run / "run.json").write_text(json.dumps(execution))
    arguments = ["compare", run, "--output", tmp_path / "limited.html"]
    one_core = ["taskset", "--cpu-list", min(os.sched_getaffinity(0))]
    run_orbitwarp(f"--data={100 << 20}", *one_core, PROGRAM, *arguments, program="prlimit")
    series, expected_series = (
        report["variants"][0]["details"]["execution"]["series"]
        for report in (read_report_data(tmp_path / "limited.html"), expected)
    )
    assert series["events_s"] == pytest.approx(expected_series["events_s"], rel=1e-3)


@pytest.mark.release_only
def test_size_is_limited_and_the_table_has_every_variant(tmp_path):
    table = 'protocol="ping", pattern="to_gateway", flows=1, rate_pps=5'
    tables = ", ".join(f'{{name="city{index}", {table}}}' for index in range(500))
    rates = ",".join(map(str, range(10, 26)))
    arguments = ["--set=duration_s=1", f"--set=traffic=[{tables}]", "--jobs=2", "--processes=1"]
    run_sweep(tmp_path, f"--vary=lasers.rate_mbps={rates}", *arguments)
    assert (tmp_path / "sweep/report.html").stat().st_size < 20_000_000
    report = read_report_data(tmp_path / "sweep/report.html")
    rows = [row for row in report["results"] if row["traffic"] == report["results"][-1]["traffic"]]
    assert len({row["variant"] for row in rows}) == 16
    assert any("To limit its size" in warning for warning in report["warnings"])
