"""stats/ and every export are byte-identical on every layout and through crashes."""

import csv
import json
import signal
from itertools import pairwise, product
from pathlib import Path

import pytest
from inspection import TABLES, read_results
from loopback_cluster import FailpointCluster
from plugin_projects import build_example_plugins
from program import SCENARIOS, run_orbitwarp
from random_scenarios import write_random_scenario
from reference_comparison import HALO_FAILPOINTS, run_on_cluster, run_with_failpoints

SCENARIO = Path(__file__).with_name("all_options.toml")
SCHEME_SETTINGS = {
    "feedback": ["routing.scheme=load_aware", "handover.scheme=least_loaded"],
    "storm": ["routing.scheme=queue_aware", "handover.scheme=random", "lasers.topology=random"],
    "plugins": [
        "routing.scheme=round_robin",
        "handover.scheme=minimum_dwell",
        "handover.minimum_dwell.dwell_s=1.2",
        "lasers.topology=nearest",
        "lasers.acquisition_s=0.5",
    ],
}
FAILURES = (
    "failures=[{satellite_fraction=0.1, start_s=1.7, stop_s=2.8, detection_s=0.2},"
    "{laser_fraction=0.1, start_s=0.6, stop_s=1.3, detection_s=0.05}]"
)
DISTRIBUTED_SETTINGS = {
    scheme: [f"routing.scheme={scheme}", FAILURES]
    for scheme in ("elb", "fast_reroute", "geographic", "link_state")
}


class Baseline:
    """A scenario with its `--set` arguments, and its results on one process."""

    def __init__(self, directory, schemes):
        scenario = SCENARIO
        if schemes == "plugins":
            scenario = build_example_plugins(directory / "examples")
            plugins = 'plugins = ["build/libminimum_dwell.so", "build/libround_robin.so"]\n'
            scenario.write_text(plugins + SCENARIO.read_text())
        settings = (SCHEME_SETTINGS | DISTRIBUTED_SETTINGS)[schemes]
        self.arguments = [scenario, *(f"--set={setting}" for setting in settings)]
        run_orbitwarp("run", *self.arguments, "--output", directory / "run", "--processes=1")
        self.results = read_results(directory / "run")
        for table in TABLES:
            assert self.results[table].count("\n") > 1, f"the scenario has no rows in {table}"

    def assert_identical(self, run_directory):
        differences = read_results(run_directory).items() ^ self.results.items()
        assert not {name for name, _ in differences}, run_directory.name


@pytest.fixture(scope="module", params=SCHEME_SETTINGS)
def baseline(request, tmp_path_factory):
    return Baseline(tmp_path_factory.mktemp(request.param), request.param)


@pytest.mark.long_running
def test_results_do_not_depend_on_layout(tmp_path, baseline):
    layouts = [
        *product([7], ["window", "null-message"], ["dynamic", "static", "random"]),
        (2, "auto", "dynamic"),
        (64, "window", "random"),
        (64, "null-message", "dynamic"),
    ]
    for process_count, sync, partition in layouts:
        output = tmp_path / f"{process_count}-{sync}-{partition}"
        layout = ["--processes", process_count, "--sync", sync, "--partition", partition]
        run_orbitwarp("run", *baseline.arguments, "--output", output, *layout)
        baseline.assert_identical(output)
        execution = json.loads((output / "run.json").read_text())
        assert execution["processes"] == process_count
        assert partition != "random" or execution["migrated_satellites"] > 0


@pytest.mark.parametrize(
    "sync, failpoints", [("auto", []), ("auto", HALO_FAILPOINTS), ("window", HALO_FAILPOINTS)]
)
def test_results_do_not_depend_on_replicas(tmp_path, baseline, sync, failpoints):
    layout = ["--processes=20", "--halo-ms=all", "--partition=random", "--sync", sync]
    arguments = [*baseline.arguments, "--output", tmp_path, *layout]
    result = run_with_failpoints(failpoints, "run", *arguments)
    assert result.returncode == 0, result.stderr
    baseline.assert_identical(tmp_path)
    assert json.loads((tmp_path / "run.json").read_text())["halo_events"] > 0


@pytest.mark.parametrize("halo_ms", [0, "all"])
def test_results_do_not_depend_on_sigkill_and_resume(tmp_path, baseline, halo_ms):
    output = tmp_path / "run"
    arguments = ["run", *baseline.arguments, "--output", output, "--checkpoint-interval-s=0"]
    result = run_with_failpoints(["run_after_commit"], *arguments, "--processes=7")
    assert result.returncode == -signal.SIGKILL
    manifest = json.loads((output / "manifest.json").read_text())
    assert 0 < manifest["committed_ns"] < manifest["duration_ns"]
    run_orbitwarp(*arguments, "--resume", "--processes=2", "--halo-ms", halo_ms)
    baseline.assert_identical(output)


@pytest.mark.long_running
def test_results_do_not_depend_on_machines_or_halo(tmp_path, baseline, request):
    data_directory = tmp_path / "cluster"
    run_orbitwarp("cluster", "up", "--local=3", "--slots=8", "--data", data_directory)
    request.addfinalizer(lambda: run_orbitwarp("cluster", "down", "--data", data_directory))
    cluster = ["--cluster", data_directory / "cluster.toml"]
    for layout in [
        "--machines=1 --processes=2",
        "--machines=2 --processes=2 --halo-ms=0 --sync=window",
        "--machines=3 --processes=7 --halo-ms=0 --sync=null-message --partition=random",
        "--machines=2 --processes=4 --halo-ms=0 --partition=static",
        "--machines=3 --processes=3 --halo-ms=all --partition=random",
        "--machines=3 --processes=5 --halo-ms=12 --partition=random",
        "--machines=2 --halo-ms=20",
        "--machines=3 --processes=7",
    ]:
        submission = run_orbitwarp(
            "submit", *baseline.arguments, *cluster, *layout.split(), "--wait"
        )
        run_orbitwarp("fetch", submission.stdout.strip(), *cluster, "--output", tmp_path / layout)
        baseline.assert_identical(tmp_path / layout)


@pytest.mark.parametrize("baseline", ["storm"], indirect=True)
def test_results_do_not_depend_on_changes_of_halo_or_restart_with_replicas(tmp_path, baseline):
    layout = ["--machines=3", "--processes=5", "--partition=random", "--checkpoint-interval-s=0"]
    arguments = [*baseline.arguments, *layout]
    with FailpointCluster(tmp_path) as cluster:
        for crash_epoch in (1, 5):
            output = tmp_path / f"crash{crash_epoch}"
            run_on_cluster(cluster, arguments, HALO_FAILPOINTS, crash_epoch, output)
            baseline.assert_identical(output)
            epochs = json.loads((output / "run.json").read_text())["epochs"]
            has_halo = [epoch["halo_events"] > 0 for epoch in epochs]
            assert has_halo == [True, True, True, True, False, True, False]
            lookaheads_ns = [epoch["machine_lookahead_ns"] for epoch in epochs]
            assert lookaheads_ns[:2] == [None, None]
            assert min(lookaheads_ns[2:4]) >= 12_000_000 > lookaheads_ns[4]


@pytest.mark.parametrize("baseline", DISTRIBUTED_SETTINGS, indirect=True)
def test_distributed_schemes_do_not_depend_on_layout_or_restart(tmp_path, baseline):
    arguments = [*baseline.arguments, "--processes=5", "--partition=random"]
    run_orbitwarp("run", *arguments, "--halo-ms=all", "--output", tmp_path / "replicated")
    baseline.assert_identical(tmp_path / "replicated")
    arguments += ["--machines=3", "--checkpoint-interval-s=0"]
    with FailpointCluster(tmp_path) as cluster:
        for halo_ms in ("0", "12"):
            run_on_cluster(cluster, [*arguments, "--halo-ms", halo_ms], [], 3, tmp_path / halo_ms)
            baseline.assert_identical(tmp_path / halo_ms)


def test_udp_traffic_does_not_depend_on_schemes(tmp_path):
    udp_flow_count = 800
    # All packets created before this time end within the run, so the table has them.
    creation_limit_ns = 3_000_000_000
    columns = "flow packet source destination size_bytes created_ns".split()

    def read_end_times(schemes):
        settings = ["duration_s=5", "epoch_s=1", *SCHEME_SETTINGS[schemes]]
        arguments = [SCENARIOS / "small.toml", *(f"--set={setting}" for setting in settings)]
        run_orbitwarp("run", *arguments, "--output", tmp_path / schemes)
        table = run_orbitwarp("export", tmp_path / schemes, "packets").stdout
        return {
            tuple(row[column] for column in columns): row["ended_ns"]
            for row in csv.DictReader(table.splitlines())
            if int(row["flow"]) < udp_flow_count and int(row["created_ns"]) < creation_limit_ns
        }

    first, second = read_end_times("feedback"), read_end_times("storm")
    assert not first.keys() ^ second.keys()
    assert first != second


@pytest.mark.parametrize("sync", ["window", "null-message"])
def test_overstated_lookahead_trips_causality_check(tmp_path, sync):
    arguments = ["run", SCENARIO, "--output", tmp_path / "run", "--processes=3", "--sync", sync]
    result = run_with_failpoints(["overstate_lookahead"], *arguments)
    assert result.returncode == 1
    assert "causality violation" in result.stderr


def test_results_do_not_depend_on_change_of_protocol_between_epochs(tmp_path):
    scenario, _ = write_random_scenario(tmp_path, seed=701804)
    summaries = []
    for process_count in (1, 2):
        output = tmp_path / f"run{process_count}"
        layout = [f"--processes={process_count}", "--sync=auto", "--partition=random"]
        run_orbitwarp("run", scenario, "--output", output, *layout)
        summaries.append((output / "stats/summary.json").read_text())
    assert summaries[0] == summaries[1]
    epochs = json.loads((output / "run.json").read_text())["epochs"]
    protocols = ["null-message" if epoch["null_messages"] else "window" for epoch in epochs]
    assert {("null-message", "window"), ("window", "null-message")} <= set(pairwise(protocols))


def test_results_do_not_depend_on_recording_packet_ends_at_intervals(tmp_path):
    """With many flows, of which few have sources, workers record the ends of 2 million packets."""
    summaries = []
    for idle_flow_count in (1, 140_000):
        traffic = (
            "traffic=[{name='busy', pattern='from_gateway', flows=500, rate_pps=6000},"
            "{name='idle', protocol='tcp', pattern='from_gateway', transfer_bytes=1000, start_s=9,"
            f" flows={idle_flow_count}}}]"
        )
        settings = [traffic, "duration_s=1", "output.packet_sample=1000", "output.hop_sample=0"]
        output = tmp_path / str(idle_flow_count)
        arguments = [SCENARIOS / "small.toml", *(f"--set={setting}" for setting in settings)]
        run_orbitwarp("run", *arguments, "--output", output, "--processes=2")
        summary = json.loads((output / "stats/summary.json").read_text())
        summaries.append((summary["digest"], summary["traffic"][0]))
    assert summaries[0][1]["packets_delivered"] > 0
    assert summaries[0] == summaries[1]
