"""`orbitwarp sweep`."""

import json
import signal

import pytest
from program import run_orbitwarp
from studies import (
    SCENARIO,
    compare_as_json,
    interrupt_sweep,
    read_summary,
    run_alone,
    run_sweep,
    write_scenario,
)

# The first run ends at once, and the second has hundreds of checkpoints.
SHORT_AND_LONG_RUN = ["--vary=duration_s=15,6000", "--jobs=1", "--checkpoint-interval-s=0"]


def get_modification_times(directory):
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*")}


def test_sweep_runs_the_product_of_values_and_seeds(finished_sweep, tmp_path):
    variants = compare_as_json(finished_sweep)["variants"]
    assert [(variant["label"], run["seed"]) for variant in variants for run in variant["runs"]] == [
        (f"{handover}, {routing}", seed)
        for handover in ("highest_elevation", "random")
        for routing in ("shortest_delay", "min_hop")
        for seed in (1, 2, 3)
    ]
    settings = ["handover.scheme=random", "routing.scheme=min_hop", "start_time_s=random"]
    expected = run_alone(tmp_path, *settings, "seed=3")
    assert read_summary(finished_sweep / "04-random-min_hop-seed3") == expected


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.long_running
def test_interrupted_sweep_continues(tmp_path, signal_number):
    sweep = tmp_path / "sweep"
    manifest = sweep / "02-6000-seed1/manifest.json"

    def has_checkpoint():
        return manifest.exists() and json.loads(manifest.read_text())["committed_ns"] > 0

    interrupt_sweep(tmp_path, SHORT_AND_LONG_RUN, has_checkpoint, signal_number)
    message = "02-6000-seed1 is unfinished"
    assert message in run_orbitwarp("compare", sweep, expected_status=2).stderr
    report = tmp_path / "partial.html"
    result = run_orbitwarp("compare", sweep, "--allow-unfinished", "--output", report)
    assert message in result.stderr and message in report.read_text()

    modification_times = get_modification_times(sweep / "01-15-seed1")
    run_sweep(tmp_path, SHORT_AND_LONG_RUN[0])
    assert get_modification_times(sweep / "01-15-seed1") == modification_times
    expected = run_alone(tmp_path, "duration_s=6000", "start_time_s=random")
    assert read_summary(sweep / "02-6000-seed1") == expected


def test_failed_run_does_not_stop_the_others(tmp_path):
    sweep = tmp_path / "sweep"
    run_sweep(tmp_path, "--set=seed=7")
    (sweep / "01-seed8").write_text("This file blocks the run's directory.")
    result = run_sweep(tmp_path, "--set=seed=7", "--seeds=3", "--jobs=1", expected_status=1)
    assert "1 of 3 runs failed: 01-seed8" in result.stderr
    assert read_summary(sweep / "01-seed9")["finished"]
    assert "01-seed8 failed" in (sweep / "report.html").read_text()

    (sweep / "01-seed8").unlink()
    assert "[2/3] continuing" in run_sweep(tmp_path, "--set=seed=7", "--seeds=3").stderr


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--vary=routing.scheme=shortest_delay,min_hopp"], 'did you mean "min_hop"'),
        (["--vary=epoch_s=15,0.04"], "with epoch_s=0.04"),
        (["--vary=epoch_s=5", "--vary=epoch_s=10"], "given twice"),
        (["--vary=epoch_s"], "expected KEY=V1,V2"),
        (["--vary=epoch_s=5,10", "--seeds=6000"], "the limit is 10000"),
        (["--seeds=0"], "--seeds"),
        (["--vary=shells.0.planes=10,1", "--processes=11"], "10 satellites"),
    ],
)
def test_invalid_sweep_starts_no_run(tmp_path, arguments, message):
    assert message in run_sweep(tmp_path, *arguments, expected_status=2).stderr
    assert not (tmp_path / "sweep").exists()


def test_directory_with_other_content_is_refused(tmp_path):
    sweep = tmp_path / "sweep"
    run_sweep(tmp_path)
    modification_times = get_modification_times(sweep)
    for argument in ("--vary=epoch_s=5,10", "--set=epoch_s=5"):
        assert "different sweep" in run_sweep(tmp_path, argument, expected_status=2).stderr

    scenario = write_scenario(tmp_path)
    scenario.write_text(SCENARIO.replace("rate_pps = 4", "rate_pps = 5"))
    for output, message in [(sweep, "different sweep"), (sweep / "01-seed1", "holds no sweep")]:
        result = run_orbitwarp("sweep", scenario, "--output", output, expected_status=2)
        assert message in result.stderr
    assert get_modification_times(sweep) == modification_times
