"""What release 0.2.0 stored. The expected digests are those of that release."""

import shutil

import pytest
from inspection import read_files
from loopback_cluster import LoopbackCluster
from program import REPOSITORY, run_orbitwarp
from studies import compare_as_json, read_summary
from test_stored_formats import (
    EVEN_PROBES,
    copy_sweep_with_even_probes,
    fetch_verified_summary,
    get_run_ids_by_name,
)

import orbitwarp

SAMPLES = REPOSITORY / "tests/samples"
UDP_RUN = SAMPLES / "sweep-v2/01-seed1"
SCENARIO = UDP_RUN / "input/scenario.toml"
TCP_RUN = SAMPLES / "tcp-sweep-v2/01-seed1"
TCP_OVERRIDES = [
    "--set=traffic.probe.protocol=tcp",
    "--set=terminals.antennas=2",
    "--set=handover.make_before_break=true",
    "--set=handover.scheme=hysteresis",
    "--set=output.packet_sample=10",
]


@pytest.mark.parametrize("run_directory", [UDP_RUN, TCP_RUN, SAMPLES / "checkpoint-v2"])
def test_run_verifies_and_opens_in_python(run_directory):
    assert "stats/ matches" in run_orbitwarp("verify", run_directory).stdout
    run_orbitwarp("explain", run_directory)
    run = orbitwarp.Run(run_directory)
    assert len(run.read_table("packets")) > 0
    delivered_count = run.read_statistics("flows").packets_delivered.sum()
    assert delivered_count == run.read_summary()["packets_delivered"]


def test_changed_peak_utilization_fails_verification(tmp_path):
    path = shutil.copytree(UDP_RUN, tmp_path / "run") / "stats/summary.json"
    path.write_text(path.read_text().replace('utilization": ', 'utilization": 1'))
    assert "utilization" in run_orbitwarp("verify", tmp_path / "run", expected_status=1).stderr


def test_unaffected_checkpoint_resumes_to_the_statistics_of_a_new_run(tmp_path):
    sample = SAMPLES / "udp-checkpoint-v2"
    shutil.copytree(sample, tmp_path / "resumed")
    for name, settings in (("resumed", []), ("new", [EVEN_PROBES])):
        options = ["--output", tmp_path / name, "--processes=2", "--resume", *settings]
        run_orbitwarp("run", sample, *options)
    assert read_summary(tmp_path / "resumed")["digest"] == "fbcf65a1197fc38a"
    assert read_files(tmp_path / "resumed/stats") == read_files(tmp_path / "new/stats")
    run_orbitwarp("verify", tmp_path / "resumed")


@pytest.mark.parametrize(
    "name, change",
    [("checkpoint-v2", "3 changed TCP"), ("agent-checkpoint-v2", "5 changed the link counters")],
)
def test_affected_checkpoint_is_refused_and_kept(tmp_path, name, change):
    sample = SAMPLES / name
    output = shutil.copytree(sample, tmp_path / "run")
    result = run_orbitwarp("run", sample, "--output", output, "--resume", expected_status=2)
    assert f"model version 2, and version {change}" in result.stderr
    assert read_files(output) == read_files(sample)


def test_unaffected_sweep_continues_with_the_current_goodput(tmp_path):
    scenario = copy_sweep_with_even_probes(UDP_RUN, tmp_path / "continued")
    saved_files = read_files(tmp_path / "continued" / UDP_RUN.name)
    for name, options in (("continued", []), ("new", ["--set=start_time_s=0"])):
        run_orbitwarp("sweep", scenario, "--seeds=2", "--output", tmp_path / name, *options)
    assert read_files(tmp_path / "continued" / UDP_RUN.name) == saved_files
    continued, new = (compare_as_json(tmp_path / name) for name in ("continued", "new"))
    assert continued["results"] == new["results"]
    uplink_bps = 200_000
    assert read_summary(UDP_RUN)["traffic"][2]["goodput_bps"] > uplink_bps
    assert read_summary(tmp_path / "new" / UDP_RUN.name)["traffic"][2]["goodput_bps"] <= uplink_bps


def test_affected_sweep_opens_but_does_not_continue(tmp_path):
    output = shutil.copytree(TCP_RUN.parent, tmp_path / "sweep")
    command = ["sweep", SCENARIO, *TCP_OVERRIDES, "--output", output]
    assert "the runs have model version 2" in run_orbitwarp(*command).stderr
    message = run_orbitwarp(*command, "--seeds=2", expected_status=2).stderr
    for change in ("changed TCP", "make_before_break", "hysteresis"):
        assert change in message


def test_affected_run_is_compared_only_within_its_version(tmp_path):
    run_orbitwarp("run", TCP_RUN, "--output", tmp_path / "new", "--processes=1")
    for other_run in (tmp_path / "new", SAMPLES / "tcp-sweep-v1/01-seed1"):
        result = run_orbitwarp("compare", TCP_RUN, other_run, expected_status=2)
        assert "version 3 changed TCP" in result.stderr


def test_stored_run_keeps_the_default_ack_policy_of_its_version():
    comparison = compare_as_json(TCP_RUN, SAMPLES / "delayed-ack-v2")
    assert comparison["varied_settings"] == ["traffic.probe.delayed_ack"]


def test_node_data_opens_and_the_unaffected_run_continues(tmp_path):
    shutil.unpack_archive(SAMPLES / "cluster-v2.tar.xz", tmp_path / "cluster")
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        run_ids = get_run_ids_by_name(cluster)
        affected_id = run_ids.pop("running-tcp")
        cluster.wait_for_state(affected_id, "failed")
        assert "version 3 changed TCP" in cluster.get_run_status(affected_id)["reason"]
        # The sample has 5 s.
        cluster.wait_for_commit(run_ids["running"], after_ns=10 * 10**9)
        cluster.run_command("cancel", run_ids["running"])
        summaries = {
            name: fetch_verified_summary(cluster, run_ids[name], tmp_path / name)
            for name in ("finished", "finished-tcp", "running")
        }
    assert summaries["finished"]["digest"] == "fbcf65a1197fc38a"
