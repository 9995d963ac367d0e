"""Null messages skip the simulated time in which no worker of the machine has an event."""

from pathlib import Path

from inspection import read_files, read_json
from program import run_orbitwarp

SCENARIO = Path(__file__).with_name("microsecond_lookahead.toml")


def test_null_message_rounds_follow_the_events_and_not_the_lookahead(tmp_path):
    for process_count in ("1", "3"):
        # Ranges of ids cut the shortest links, which the default partition avoids.
        layout = ["--processes", process_count, "--sync=null-message", "--partition=by-id"]
        run_orbitwarp("run", SCENARIO, *layout, "--output", tmp_path / process_count)
    assert read_files(tmp_path / "3/stats") == read_files(tmp_path / "1/stats")
    execution = read_json(tmp_path / "3/run.json")
    # Steps of this lookahead would take hundreds of rounds per event.
    assert execution["epochs"][0]["lookahead_ns"] == 1000
    assert execution["rounds"] < 10 * execution["executed_events"]
