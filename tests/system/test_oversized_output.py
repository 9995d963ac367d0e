"""A run whose output cannot fit is refused before it starts, with settings that do fit."""

import re

from program import PROGRAM, SCENARIOS, run_orbitwarp, wait_until
from small_disk_cluster import SmallDiskCluster

# About 150 MB of packet and hop rows.
LARGE_RUN = [
    SCENARIOS / "small.toml",
    "--set=duration_s=2400",
    "--set=epoch_s=60",
    "--set=output.hop_sample=1",
    "--processes=1",
]


def find_suggestion(error):
    settings = re.findall(r"--set (\S+?),? ", error)
    assert settings, error
    return [f"--set={setting}" for setting in settings]


def run_on_small_disk(directory, size, *arguments, expected_status=0):
    """The standard output ends with the files that the run left."""
    script = (
        f"mkdir -p disk && mount -t tmpfs -o size={size} tmpfs disk && "
        '{ "$@" --output disk/run; status=$?; find disk -type f -size +0; exit $status; }'
    )
    command = ["--map-root-user", "--mount", "sh", "-c", script, "sh", PROGRAM, "run", *arguments]
    options = {"program": "unshare", "cwd": directory, "expected_status": expected_status}
    return run_orbitwarp(*command, **options)


def test_local_run_is_refused_and_fits_with_the_suggestion(tmp_path):
    refusal = run_on_small_disk(tmp_path, "30m", *LARGE_RUN, expected_status=2)
    assert re.search(r"the output needs about 1\d\d MB, but \S+ has 31.\d MB free", refusal.stderr)
    assert "manifest.json" not in refusal.stdout
    result = run_on_small_disk(tmp_path, "30m", *LARGE_RUN, *find_suggestion(refusal.stderr))
    assert "stats/summary.json" in result.stdout


def test_local_run_that_no_sampling_can_fit_names_the_duration(tmp_path):
    arguments = [*LARGE_RUN, "--set=duration_s=1000000"]
    error = run_on_small_disk(tmp_path, "30m", *arguments, expected_status=2).stderr
    assert "Even without packet and hop rows" in error and "reduce duration_s" in error


def test_submission_is_refused_and_fits_with_the_suggestion(tmp_path):
    with SmallDiskCluster(tmp_path, [4000, 1000]) as cluster:
        cluster.resize_disk(1, 100 << 20)
        wait_until(lambda: cluster.get_cluster_status()["nodes"][1]["disk_total_bytes"] < 2e8)
        error = cluster.run_command("submit", *LARGE_RUN, expected_status=2).stderr
        assert "never fit" in error
        run_id = cluster.submit_run(*LARGE_RUN, *find_suggestion(error), "--wait")
        assert cluster.get_run_status(run_id)["state"] == "finished"

        arguments = [*LARGE_RUN[:-1], "--processes=99"]
        error = cluster.run_command("submit", *arguments, expected_status=2).stderr
        assert "slots" in error and "--set" not in error
