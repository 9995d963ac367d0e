"""What a release stored must open in every later one. Never regenerate these samples.

tests/samples/README.md describes them. The expected digests are those of release 0.1.0.
"""

import json
import shutil
import tarfile

import pytest
from inspection import read_files, read_json
from loopback_cluster import LoopbackCluster
from program import REPOSITORY, run_orbitwarp, wait_until
from studies import compare_as_json, read_summary
from xxhash import xxh3_128_hexdigest

import orbitwarp

SAMPLES = REPOSITORY / "tests/samples"
UDP_RUN = SAMPLES / "sweep-v1/01-least_loaded-seed1"
UDP_SCENARIO = UDP_RUN / "input/scenario.toml"
# The probes of the samples have no timing noise.
EVEN_PROBES = "--set=traffic.probe.timing_noise=false"
UDP_DIGEST = "41c61be91fe62b2a"
TCP_RUN = SAMPLES / "tcp-sweep-v1/01-seed1"
TCP_OVERRIDES = [
    "--set=traffic.probe.protocol=tcp",
    "--set=lasers.rate_mbps=200",
    "--set=handover.max_terminals_per_satellite=2",
]


def run_sample_scenario(output_directory, *arguments):
    run_orbitwarp("run", UDP_SCENARIO, "--output", output_directory, "--processes=1", *arguments)
    return output_directory


def test_unaffected_checkpoint_resumes_to_the_statistics_of_a_new_run(tmp_path):
    output = shutil.copytree(SAMPLES / "udp-checkpoint-v1", tmp_path / "resumed")
    saved_segments = read_json(output / "manifest.json")["segments"]
    run_sample_scenario(output, "--resume")
    assert read_json(output / "manifest.json")["segments"][:3] == saved_segments
    assert read_summary(output)["digest"] == UDP_DIGEST
    new_run = run_sample_scenario(tmp_path / "new", EVEN_PROBES)
    assert read_files(output / "stats") == read_files(new_run / "stats")
    run_orbitwarp("verify", output)


def test_affected_checkpoint_is_refused_and_kept(tmp_path):
    sample = SAMPLES / "checkpoint-v1"
    output = shutil.copytree(sample, tmp_path / "run")
    result = run_orbitwarp(
        "run", sample / "input/scenario.toml", "--output", output, "--resume", expected_status=2
    )
    assert "model version 1, and version 2 changed TCP" in result.stderr
    assert read_files(output) == read_files(sample)
    run_orbitwarp("verify", output)


@pytest.mark.parametrize("run_directory", [UDP_RUN, TCP_RUN, SAMPLES / "udp-checkpoint-v1"])
def test_run_verifies_and_opens_in_python(run_directory):
    assert "stats/ matches" in run_orbitwarp("verify", run_directory).stdout
    run = orbitwarp.Run(run_directory)
    delivered_count = (run.read_table("packets").outcome == "delivered").sum()
    assert delivered_count == run.read_summary()["packets_delivered"]
    assert delivered_count == run.read_statistics("flows").packets_delivered.sum()


@pytest.mark.parametrize(
    "name, old_text, new_text",
    [
        ("summary.json", '"handovers": 2', '"handovers": 3'),
        ("flows.csv", "\n3,peer,", "\n3,probe,"),
        ("epochs.csv", "\n11,", "\n12,"),
        ("delay_histogram.csv", ",1\n", ",11\n"),
    ],
)
def test_changed_statistics_file_fails_verification(tmp_path, name, old_text, new_text):
    path = shutil.copytree(UDP_RUN, tmp_path / "run") / "stats" / name
    path.write_text(new_text.join(path.read_text().rsplit(old_text, 1)))
    assert name in run_orbitwarp("verify", tmp_path / "run", expected_status=1).stderr


def replace_scenario(run_directory, content):
    """Returns the `inputs` of the updated manifest."""
    (run_directory / "input/scenario.toml").write_bytes(content)
    manifest = read_json(run_directory / "manifest.json")
    del manifest["checksum"]
    manifest["inputs"][-1] |= {"checksum": xxh3_128_hexdigest(content), "size_bytes": len(content)}
    manifest["checksum"] = xxh3_128_hexdigest(json.dumps(manifest, separators=(",", ":")))
    (run_directory / "manifest.json").write_text(json.dumps(manifest))
    return manifest["inputs"]


def copy_sweep_with_even_probes(first_run, output_directory):
    """Copies a sweep with the probes' old spacing stated in its inputs, and returns that scenario.

    The copy stands for a sweep of its release that no change of the model affects.
    """
    shutil.copytree(first_run.parent, output_directory)
    scenario = output_directory.with_name("scenario.toml")
    text = (first_run / "input/scenario.toml").read_text()
    scenario.write_text(text.replace('"ping"', '"ping"\ntiming_noise = false'))
    plan = read_json(output_directory / "sweep.json")
    for run in plan["runs"]:
        inputs = replace_scenario(output_directory / run["name"], scenario.read_bytes())
        checksums = [file["name"] + file["checksum"] for file in inputs]
        run["fingerprint"] = xxh3_128_hexdigest("1" + "".join(checksums))
    (output_directory / "sweep.json").write_text(json.dumps(plan))
    return scenario


def test_sweep_with_periodic_flows_does_not_continue(tmp_path):
    output = shutil.copytree(SAMPLES / "sweep-v1", tmp_path / "sweep")
    arguments = ["--vary=handover.scheme=least_loaded,random", "--seeds=2", "--output", output]
    result = run_orbitwarp("sweep", UDP_SCENARIO, *arguments, expected_status=2)
    assert "version 5 changed the send times of periodic flows" in result.stderr


def test_unaffected_sweep_continues_with_the_current_metrics(tmp_path):
    scenario = copy_sweep_with_even_probes(UDP_RUN, tmp_path / "continued")
    saved_files = read_files(tmp_path / "continued" / UDP_RUN.name)
    for name in ("continued", "new"):
        # Only a new sweep has to state setup_ms, and draws start times.
        setup = ["--set=terminals.setup_ms=0", "--set=start_time_s=0"] if name == "new" else []
        arguments = ["--vary=handover.scheme=least_loaded,random", "--seeds=2", *setup]
        run_orbitwarp("sweep", scenario, *arguments, "--output", tmp_path / name)
    assert read_files(tmp_path / "continued" / UDP_RUN.name) == saved_files
    continued, new = (compare_as_json(tmp_path / name) for name in ("continued", "new"))
    assert continued["results"] == new["results"]


def test_sweep_without_setup_time_continues_repeatedly(tmp_path):
    output = tmp_path / "sweep"
    scenario = copy_sweep_with_even_probes(UDP_RUN, output)
    for schemes in ("least_loaded,random", "least_loaded,random,nearest"):
        arguments = [f"--vary=handover.scheme={schemes}", "--seeds=2", "--output", output]
        run_orbitwarp("sweep", scenario, *arguments)
    assert read_summary(output / "03-nearest-seed2")["finished"]


def test_affected_sweep_opens_but_does_not_continue(tmp_path):
    output = shutil.copytree(TCP_RUN.parent, tmp_path / "sweep")
    command = ["sweep", UDP_SCENARIO, *TCP_OVERRIDES, "--output", output]
    assert "the runs have model version 1" in run_orbitwarp(*command).stderr
    assert (output / "report.html").exists()
    message = run_orbitwarp(*command, "--seeds=2", expected_status=2).stderr
    for change in ("changed TCP", "default queue_bytes", "max_terminals_per_satellite"):
        assert change in message
    assert list(orbitwarp.Sweep(output).list_runs().seed) == [1]
    assert read_files(output / TCP_RUN.name) == read_files(TCP_RUN)


def test_affected_run_is_not_compared_with_a_new_one(tmp_path):
    new_run = run_sample_scenario(tmp_path / "new", *TCP_OVERRIDES, "--set=seed=2")
    assert "changed TCP" in run_orbitwarp("compare", new_run, TCP_RUN, expected_status=2).stderr


def test_stored_run_keeps_the_default_queue_of_its_version():
    assert "lasers.queue_bytes" not in compare_as_json(UDP_RUN, TCP_RUN)["varied_settings"]


def fetch_verified_summary(cluster, run_id, output_directory):
    cluster.run_command("fetch", run_id, "--output", output_directory)
    run_orbitwarp("verify", output_directory)
    return read_summary(output_directory)


def test_node_data_without_etcd_files_opens(tmp_path):
    data_directory = shutil.copytree(SAMPLES / "nodes-v1", tmp_path / "cluster")
    (marker,) = (data_directory / "local-0/markers").iterdir()
    with LoopbackCluster(data_directory, 2) as cluster:
        summary = fetch_verified_summary(cluster, marker.stem, tmp_path / "run")
    assert summary["digest"] == "166e55806cb16fc1"


def extract_cluster(directory, has_markers):
    with tarfile.open(SAMPLES / "cluster-v1.tar.xz") as archive:
        members = [member for member in archive if has_markers or "/markers/" not in member.name]
        archive.extractall(directory / "cluster", members)
    return LoopbackCluster(directory / "cluster", 3)


def get_run_ids_by_name(cluster):
    statuses = json.loads(cluster.run_command("status", "--json").stdout)
    return {status["name"]: status["id"] for status in statuses}


def test_etcd_files_alone_hold_every_run(tmp_path):
    with extract_cluster(tmp_path, has_markers=False) as cluster:
        run_ids = get_run_ids_by_name(cluster)
        summary = fetch_verified_summary(cluster, run_ids["finished"], tmp_path / "run")
    assert (len(run_ids), summary["digest"]) == (6, UDP_DIGEST)


def test_lost_output_of_an_earlier_model_version_is_recomputed(tmp_path):
    with extract_cluster(tmp_path, has_markers=True) as cluster:
        run_id = get_run_ids_by_name(cluster)["finished"]
        cluster.stop_nodes()
        for trace in cluster.list_copies(run_id, "*.trace"):
            trace.unlink()
        cluster.start_nodes()

        def is_recomputed():
            status = cluster.get_run_status(run_id)
            assert not status["is_output_lost"], status["reason"]
            return status["restarts"] > 0 and status["state"] == "finished"

        wait_until(is_recomputed)
        summary = fetch_verified_summary(cluster, run_id, tmp_path / "run")
    assert summary["digest"] == UDP_DIGEST


def test_node_data_opens_and_unaffected_runs_continue(tmp_path):
    with extract_cluster(tmp_path, has_markers=True) as cluster:
        run_ids = get_run_ids_by_name(cluster)
        for name in ("finished", "finished-tcp", "running", "queued"):
            cluster.wait_for_state(run_ids[name], "finished")
        cluster.wait_for_state(run_ids["cancelled"], "cancelled")
        cluster.wait_for_state(run_ids["running-tcp"], "failed")
        assert "version 2 changed TCP" in cluster.get_run_status(run_ids["running-tcp"])["reason"]
        summaries = {
            name: fetch_verified_summary(cluster, run_id, tmp_path / name)
            for name, run_id in run_ids.items()
        }
    assert summaries["finished"]["digest"] == summaries["queued"]["digest"] == UDP_DIGEST
    assert summaries["running"]["digest"] == "a10891c62d9e3d01"
    assert summaries["running-tcp"]["simulated_ns"] == 4_500_000_000
    udp_table, tcp_table = summaries["finished-tcp"]["traffic"]
    assert tcp_table["includes_acks"] and tcp_table["transfers_unfinished"] is None
    assert "includes_acks" not in udp_table


def test_runs_of_version_1_move_to_the_history_and_outlast_etcd(tmp_path):
    with extract_cluster(tmp_path, has_markers=True) as cluster:
        run_ids = get_run_ids_by_name(cluster)
        cluster.run_command("cancel", *run_ids.values())
        cluster.run_command("delete", run_ids.pop("finished-tcp"))
        wait_until(lambda: not list(cluster.directory.glob("*/markers/*.json")))
        cluster.stop_nodes()
        for directory in [*cluster.directory.glob("*/metadata"), cluster.directory / "local-0"]:
            shutil.rmtree(directory)
        cluster.start_nodes()
        statuses = json.loads(cluster.run_command("status", "--all", "--json").stdout)
        assert [status["id"] for status in statuses] == list(run_ids.values())
        summary = fetch_verified_summary(cluster, run_ids["finished"], tmp_path / "run")
        assert summary["digest"] == UDP_DIGEST
        cluster.run_command("delete", run_ids["finished"])
        wait_until(lambda: not cluster.list_copies(run_ids["finished"]))
