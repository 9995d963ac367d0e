"""`replay` recomputes an interval with every packet and hop."""

import json
import shlex
import shutil
from pathlib import Path

import pandas as pd
import pytest
from inspection import read_files, read_json
from program import REPOSITORY, run_orbitwarp
from small_runs import SMALL_SCENARIO, explain_run, export_table
from studies import read_report_data
from xxhash import xxh3_128_hexdigest

import orbitwarp

SAMPLES = REPOSITORY / "tests/samples"
TCP_TABLE = (
    'traffic+={name="bulk", protocol="tcp", pattern="to_gateway", flows=2, start_s=5, stop_s=8}'
)
SETTINGS = ["duration_s=12", "epoch_s=1", "terminals.downlink_mbps=2", "terminals.uplink_mbps=2"]
ARGUMENTS = [SMALL_SCENARIO, *(f"--set={text}" for text in [*SETTINGS, TCP_TABLE]), "--processes=2"]
INTERVAL = ["--from-s=6.5", "--to-s=7.25"]
TCP_FLOW = 820


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Has the run `sparse`, with checkpoints, and the same run with all rows as `full`."""
    directory = tmp_path_factory.mktemp("runs")
    options = ["--set=output.packet_sample=50", "--keep-interval-s=2", "--checkpoint-interval-s=0"]
    run_orbitwarp("run", *ARGUMENTS, *options, "--output", directory / "sparse")
    run_orbitwarp("run", *ARGUMENTS, "--set=output.hop_sample=1", "--output", directory / "full")
    return directory


def replay_run(run_directory, output, *options, **expectations):
    return run_orbitwarp("replay", run_directory, *options, "--output", output, **expectations)


def assert_equal_rows(rows, expected_rows):
    assert len(expected_rows) > 0
    pd.testing.assert_frame_equal(rows, expected_rows.reset_index(drop=True))


def test_commands_read_a_replay_like_a_fully_sampled_run(runs, tmp_path):
    files = read_files(runs / "sparse")
    result = replay_run(runs / "sparse", tmp_path, *INTERVAL)
    assert "from the checkpoint" in result.stderr and "at 4 s" in result.stderr
    assert "digests of 4 epochs equal" in result.stdout
    assert read_files(runs / "sparse") == files
    flow = f"--flow={TCP_FLOW}"
    tables = "packets hops rtt tcp series links transmitters handovers positions".split()
    for table in [*([name] for name in tables), ["pcap", flow], ["rate_trace", flow]]:
        arguments = ["export", runs / "full", *table, *INTERVAL]
        expected = run_orbitwarp(*arguments, errors="replace").stdout
        assert run_orbitwarp("export", tmp_path, *table, errors="replace").stdout == expected, table
    packets = export_table(tmp_path, "packets")
    explanation = explain_run(tmp_path)
    assert (explanation["from_ns"], explanation["to_ns"]) == (6_500_000_000, 7_250_000_000)
    assert explanation["packets_dropped"] == (packets.outcome != "delivered").sum() > 0
    drop_count = sum(row["packets"] for row in explanation["drop_locations"])
    assert drop_count == explanation["saved_drops"]
    hop_count = len(export_table(tmp_path, "hops", flow))
    assert explain_run(tmp_path, flow)["saved_hops"] == hop_count > 0
    assert "this is a replay" in run_orbitwarp("verify", tmp_path).stdout
    run_orbitwarp("profile", tmp_path)
    assert "is a replay" in run_orbitwarp("compare", tmp_path, expected_status=2).stderr


def test_filters_select_flows_tables_regions_and_nodes(runs, tmp_path):
    hops, packets = (export_table(runs / "full", name, *INTERVAL) for name in ("hops", "packets"))
    site = export_table(runs / "full", "nodes").iloc[packets.destination[0]]
    site_flows = packets.flow[(packets.source == site.node) | (packets.destination == site.node)]
    region = f"--region={site.latitude_deg},{site.longitude_deg},0.001"
    cases = [
        (["--flow=3,1", "--flow=2", "--traffic=probe"], [1, 2, 3, *range(800, 820)]),
        ([region], site_flows),
    ]
    for index, (options, flows) in enumerate(cases):
        replay_run(runs / "sparse", tmp_path / str(index), *INTERVAL, *options)
        for name, rows in {"hops": hops, "packets": packets}.items():
            expected_rows = rows[rows.flow.isin(flows)]
            assert_equal_rows(export_table(tmp_path / str(index), name), expected_rows)
    nodes = [hops.to_node[0], site.node]
    replay = orbitwarp.replay(
        runs / "sparse", tmp_path / "nodes", from_s=6.5, to_s=7.25, nodes=nodes
    )
    is_selected = hops.from_node.isin(nodes) | hops.to_node.isin(nodes)
    assert_equal_rows(export_table(replay.directory, "hops"), hops[is_selected])
    is_selected = packets.last_node.isin(nodes)
    assert_equal_rows(export_table(replay.directory, "packets"), packets[is_selected])


@pytest.mark.parametrize(
    "options, message",
    [
        (["--from-s=12", "--to-s=13"], "none of the 12 s"),
        (["--from-s=2", "--to-s=2"], "none of the 12 s"),
        ([*INTERVAL, "--flow=822"], "has 822 flows"),
        ([*INTERVAL, "--node=9999"], "--node 9999 does not exist"),
        ([*INTERVAL, "--traffic=prob"], "probe"),
        ([*INTERVAL, "--region=-89,0,1"], "select no flow"),
        ([*INTERVAL, "--region=100,0,1"], "latitude"),
        ([*INTERVAL, "--machines=2"], "needs the id of a run"),
    ],
)
def test_bad_request_is_refused_before_any_output(runs, tmp_path, options, message):
    result = replay_run(runs / "sparse", tmp_path / "a", *options, expected_status=2)
    assert message in result.stderr
    assert not (tmp_path / "a").exists()


def test_replay_overwrites_no_other_run(runs, tmp_path):
    replay_run(runs / "sparse", tmp_path, *INTERVAL)
    replay_run(runs / "sparse", tmp_path, *INTERVAL)
    for directory in (tmp_path, runs / "sparse"):
        files = read_files(directory)
        result = replay_run(runs / "sparse", directory, *INTERVAL, "--flow=0", expected_status=2)
        assert "holds another run" in result.stderr
        assert read_files(directory) == files
    result = replay_run(tmp_path, tmp_path / "b", *INTERVAL, expected_status=2)
    assert "is a replay" in result.stderr


def test_corrupt_checkpoint_costs_only_time(runs, tmp_path):
    parent = shutil.copytree(runs / "sparse", tmp_path / "parent")
    for path in parent.glob("objects/*.checkpoint"):
        path.write_bytes(path.read_bytes()[::-1])
    assert "from time 0 instead" in replay_run(parent, tmp_path / "replay", *INTERVAL).stderr
    expected_rows = export_table(runs / "full", "hops", *INTERVAL)
    assert_equal_rows(export_table(tmp_path / "replay", "hops"), expected_rows)


def test_other_digests_than_those_of_the_run_fail_the_replay(runs, tmp_path):
    """The manifest lists the inputs of one seed, and the output of another."""
    parent = shutil.copytree(runs / "full", tmp_path / "parent")
    other = tmp_path / "other"
    run_orbitwarp("run", *ARGUMENTS, "--set=seed=2", "--keep-interval-s=0", "--output", other)
    shutil.copytree(other / "input", parent / "input", dirs_exist_ok=True)
    manifest = read_json(parent / "manifest.json")
    del manifest["checksum"]
    manifest["inputs"] = read_json(other / "manifest.json")["inputs"]
    manifest["checksum"] = xxh3_128_hexdigest(json.dumps(manifest, separators=(",", ":")))
    (parent / "manifest.json").write_text(json.dumps(manifest))
    result = replay_run(parent, tmp_path / "replay", "--from-s=0", "--to-s=1", expected_status=1)
    assert "epoch 0 has the digest" in result.stderr


def test_time_ranges_keep_checkpoints_for_replays_and_branches(tmp_path):
    arguments = [Path(__file__).with_name("time_ranges.toml"), "--set=output.hop_sample=1"]
    options = ["--time-ranges=3", "--processes=3", "--keep-interval-s=4"]
    parent = tmp_path / "parent"
    run_orbitwarp("run", *arguments, *options, "--output", parent)
    interval = ["--from-s=21.5", "--to-s=23"]
    assert "from the checkpoint" in replay_run(parent, tmp_path / "replay", *interval).stderr
    expected_rows = export_table(parent, "hops", *interval)
    assert_equal_rows(export_table(tmp_path / "replay", "hops"), expected_rows)
    changes = ["--at-s=17", "--set=duration_s=48", "--set=failures+={nodes=[3], start_s=17}"]
    options += ["--output", tmp_path / "branch"]
    result = run_orbitwarp("run", "--from", parent, *changes, *options)
    assert "from the checkpoint" in result.stderr
    run_orbitwarp("run", tmp_path / "branch", "--output", tmp_path / "whole", "--processes=1")
    assert read_files(tmp_path / "branch/stats") == read_files(tmp_path / "whole/stats")


@pytest.mark.parametrize("name", ["delayed-routes-v4", "warmup-v3", "sweep-v1/02-random-seed1"])
def test_unaffected_run_of_an_earlier_release_replays_from_time_0(tmp_path, name):
    result = replay_run(SAMPLES / name, tmp_path, "--from-s=0.5", "--to-s=1e6")
    assert "from time 0" in result.stderr and "earlier release" in result.stderr
    expected_rows = export_table(SAMPLES / name, "packets", "--from-s=0.5")
    assert_equal_rows(export_table(tmp_path, "packets"), expected_rows)


def test_affected_run_of_an_earlier_release_is_refused(tmp_path):
    sample = SAMPLES / "affected-run-v4"
    result = replay_run(sample, tmp_path, "--from-s=0", "--to-s=1", expected_status=2)
    assert "version 5 changed" in result.stderr


def test_explain_and_the_report_print_a_command_for_the_second_with_most_drops(runs, tmp_path):
    run_directory = shutil.copytree(runs / "full", tmp_path / "it's a run")
    packets = export_table(run_directory, "packets")
    drops = packets[packets.outcome != "delivered"]
    worst_s = (drops.ended_ns // 10**9).mode()[0]
    assert explain_run(run_directory)["worst_interval"]["from_ns"] == worst_s * 10**9
    lines = run_orbitwarp("explain", run_directory.name, cwd=tmp_path).stdout.splitlines()
    (command,) = (line.strip() for line in lines if "orbitwarp replay" in line)
    run_orbitwarp(*shlex.split(command)[1:], cwd=tmp_path)
    assert explain_run(tmp_path / f"replay-{worst_s}")["packets_dropped"] == (
        (drops.ended_ns // 10**9 == worst_s).sum()
    )
    run_orbitwarp("compare", run_directory, "--output", tmp_path / "report.html")
    (variant,) = read_report_data(tmp_path / "report.html")["variants"]
    assert variant["details"]["replay_command"] == command
