"""`verify` on running runs, changed format versions and queues at the limit of simulated time."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from inspection import read_json
from program import FAILPOINT_PROGRAM, PROGRAM, run_orbitwarp, wait_until
from small_runs import SMALL_SCENARIO, format_settings, run_scenario


def test_verify_and_explain_accept_running_run(tmp_path):
    manifest_path = tmp_path / "run/manifest.json"
    options = ["--set=duration_s=1500", "--processes=1", "--checkpoint-interval-s=0"]
    command = [PROGRAM, "run", SMALL_SCENARIO, *options, "--output", tmp_path / "run"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as writer:
        try:
            wait_until(lambda: manifest_path.exists() and read_json(manifest_path)["committed_ns"])
            overlap_count = 0
            for reader in 3 * ["verify", "verify", "explain"]:
                run_orbitwarp(reader, tmp_path / "run")
                overlap_count += writer.poll() is None
            assert overlap_count > 0
        finally:
            writer.terminate()


def test_verify_skips_statistics_files_only_if_the_writer_has_not_ended(tmp_path):
    (tmp_path / "run_before_summary").touch()
    run = tmp_path / "run"
    run_orbitwarp(
        *["run", SMALL_SCENARIO, "--set=duration_s=1", "--processes=1", "--output", run],
        program=FAILPOINT_PROGRAM,
        env={**os.environ, "ORBITWARP_FAILPOINTS": str(tmp_path)},
        expected_status=-signal.SIGKILL,
    )
    assert "was skipped" in run_orbitwarp("verify", run).stdout
    complete_run = run_scenario(tmp_path / "complete", "duration_s=1")
    shutil.rmtree(complete_run / "stats")
    run_orbitwarp("verify", complete_run, expected_status=1)


@pytest.mark.parametrize("version", [0, 1, 2, 3, 4, 6])
def test_verify_refuses_changed_format_version(tmp_path, version):
    run = run_scenario(tmp_path / "run", "duration_s=1")
    path = run / "stats/summary.json"
    path.write_text(re.sub(r'("format_version":\s*)\d+', rf"\g<1>{version}", path.read_text()))
    assert "summary.json" in run_orbitwarp("verify", run, expected_status=1).stderr


def test_verify_accepts_deep_cell_queue(tmp_path):
    settings = ["duration_s=30", "beams.per_satellite=1", "output.hop_sample=1"]
    settings += ["terminals.downlink_mbps=0.008", f"terminals.queue_bytes={10**12}"]
    run_orbitwarp("verify", run_scenario(tmp_path / "run", *settings))


def test_cell_backlog_beyond_the_time_limit_fails_the_run_instead_of_dropping(tmp_path):
    settings = [
        "duration_s=1",
        "epoch_s=1",
        "shells=[{planes=1, satellites_per_plane=3, altitude_km=35786, inclination_deg=0}]",
        "lasers={max_range_km=1e5, rate_mbps=1e5}",
        "gateways={count=3, uplink_mbps=1e5, min_elevation_deg=0}",
        "terminals={count=600, downlink_mbps=1e-4, queue_bytes=12000000000, min_elevation_deg=0}",
        "beams.per_satellite=1",
        # 0.9 GB per second, for a cell with 1 bit/s.
        'traffic=[{name="a", pattern="from_gateway", flows=1, rate_pps=1e5, packet_bytes=9000}]',
    ]
    options = ["--processes=1", "--output", tmp_path / "run", *format_settings(settings)]
    result = run_orbitwarp("run", SMALL_SCENARIO, *options, expected_status=1)
    assert re.search("terminals.queue_bytes: .* over the limit", result.stderr)
    short_run = run_scenario(tmp_path / "short", *settings, "traffic.a.stop_s=0.2")
    assert "queue_full" not in run_orbitwarp("explain", short_run, "--json").stdout
