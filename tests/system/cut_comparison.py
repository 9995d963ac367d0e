"""Compares runs that have checkpoints within their epochs with one uninterrupted process."""

import random
import signal

from inspection import TABLES, read_json, read_results
from program import run_orbitwarp
from reference_comparison import run_with_failpoints

# The others have one row per epoch, or per interval.
TIMED_TABLES = ["packets", "hops", "rtt", "tcp", "transfers"]
LAYOUTS = [
    "--processes=1",
    "--processes=2 --sync=window",
    "--processes=3",
    "--processes=3 --halo-ms=0 --partition=random",
    "--processes=4 --halo-ms=0 --partition=random --sync=window",
    "--processes=3 --halo-ms=100 --partition=random",
]


def format_seconds(time_ns):
    return f"{time_ns // 10**9}.{time_ns % 10**9:09}"


def assert_equal_results(run_directory, expected_results):
    results = read_results(run_directory)
    assert results.keys() == expected_results.keys()
    assert not [name for name in results if results[name] != expected_results[name]]


def assert_saved_part_is_final(run_directory, finished_directory):
    """The exports of an unfinished run are those of the finished one, up to the saved time."""
    run_orbitwarp("verify", run_directory)
    end_s = format_seconds(read_json(run_directory / "manifest.json")["committed_ns"])
    for table in TABLES:
        rows = run_orbitwarp("export", run_directory, table).stdout
        time_filter = [f"--to-s={end_s}"] if table in TIMED_TABLES else []
        final_rows = run_orbitwarp("export", finished_directory, table, *time_filter).stdout
        if time_filter:
            assert rows == final_rows, table
        else:
            assert set(rows.splitlines()) <= set(final_rows.splitlines()), table


def assert_cuts_change_no_result(directory, *arguments, seed=0, crash_count=3):
    """`arguments` are a scenario with at least 4 satellites, and its `--set` options.

    The run is cut at seeded times, killed after a commit, and resumed on another layout.
    """
    reference = directory / "uninterrupted"
    output = directory / f"cut-{seed}"
    if not reference.exists():
        run_orbitwarp("run", *arguments, "--output", reference, "--processes=1")
    generator = random.Random(seed)
    partial_count = 0
    while not (output.exists() and is_finished(output)):
        # Until a restart within an epoch has been tested, the crashes continue.
        crashes = crash_count > 0 or partial_count == 0
        crash_count -= 1
        failpoints = [f"seeded_cuts={generator.getrandbits(32)}"]
        failpoints += ["commit_one_segment", "run_after_commit"] if crashes else []
        options = ["--output", output, "--resume", *generator.choice(LAYOUTS).split()]
        result = run_with_failpoints(failpoints, "run", *arguments, *options)
        assert result.returncode == (-signal.SIGKILL if crashes else 0), result.stderr
        if read_json(output / "manifest.json").get("has_partial_epoch"):
            partial_count += 1
            assert_saved_part_is_final(output, reference)
    assert partial_count > 0, "no crash followed a checkpoint within an epoch"
    run_orbitwarp("run", *arguments, "--output", output, "--resume")
    run_orbitwarp("verify", output)
    assert_equal_results(output, read_results(reference))


def is_finished(run_directory):
    manifest = read_json(run_directory / "manifest.json")
    return manifest["committed_ns"] == manifest["duration_ns"]
