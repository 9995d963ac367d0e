"""Known issues of a run's disk space."""

import json

import pytest
from inspection import read_json
from program import SCENARIOS, run_orbitwarp
from reference_comparison import run_with_failpoints


class KnownIssueError(Exception):
    """Separates the expected failure from one of a test's set-up."""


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
