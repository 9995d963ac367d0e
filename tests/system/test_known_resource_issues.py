"""Known issues of a run's time and disk space."""

import json

import pytest
from inspection import read_json
from loopback_cluster import LoopbackCluster
from program import SCENARIOS, run_orbitwarp
from random_scenarios import ELEMENTS_HEADER
from reference_comparison import run_with_failpoints

# The two satellites are 130 m apart, and no packet crosses their link.
SHORT_LINK_SCENARIO = """
duration_s = 0.01
shells = [{ planes = 1, satellites_per_plane = 2, elements_file = "elements.csv" }]
terminals.count = 2
traffic = [{ name = "probe", pattern = "terminal_pairs", flows = 1, rate_pps = 1 }]
"""


class KnownIssueError(Exception):
    """Separates the expected failure from one of a test's set-up."""


@pytest.mark.xfail(
    reason="a link of 1 µs between two machines costs a round trip for each idle microsecond",
    raises=KnownIssueError,
    strict=True,
)
def test_idle_time_takes_few_rounds_between_machines(tmp_path):
    rows = [ELEMENTS_HEADER, "7500,0,0,0,0,0", "7500,0,0,0,0,0.001"]
    (tmp_path / "elements.csv").write_text("\n".join(rows) + "\n")
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SHORT_LINK_SCENARIO)
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        layout = ["--machines=2", "--processes=2", "--halo-ms=0"]
        run_id = cluster.submit_run(scenario, *layout, "--wait")
        cluster.run_command("fetch", run_id, "--output", tmp_path / "run")
    round_count = read_json(tmp_path / "run/run.json")["machine_rounds"]
    if round_count > 1000:
        raise KnownIssueError(f"10 simulated ms took {round_count} rounds")


@pytest.mark.xfail(
    reason="the disk estimate omits checkpoints, which hold every queued packet",
    raises=KnownIssueError,
    strict=True,
)
def test_disk_estimate_covers_a_checkpoint_with_deep_queues(tmp_path):
    settings = [
        "duration_s=300",
        "epoch_s=30",
        "traffic.peer.flows=30",
        "traffic.peer.rate_pps=1000",
        "terminals.uplink_mbps=1",
        "terminals.queue_bytes=30000000",
        "output.packet_sample=0",
        "output.hop_sample=0",
        "output.series_flows=0",
    ]
    arguments = [SCENARIOS / "small.toml", *(f"--set={setting}" for setting in settings)]
    report = json.loads(run_orbitwarp("check", *arguments, "--json").stdout)
    # The run ends at its first commit, and so keeps that checkpoint.
    options = ["--processes=1", "--output", tmp_path / "run"]
    run_with_failpoints(["run_after_commit"], "run", *arguments, *options)
    checkpoints = read_json(tmp_path / "run/manifest.json")["checkpoints"]
    checkpoint_bytes = sum(checkpoint["size_bytes"] for checkpoint in checkpoints)
    assert checkpoint_bytes > 0
    # The scheduler reserves twice the estimate.
    if checkpoint_bytes > 2 * report["disk_bytes"]:
        raise KnownIssueError(f"{checkpoint_bytes} bytes, estimated {report['disk_bytes']}")
