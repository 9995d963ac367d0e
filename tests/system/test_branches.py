"""A branch equals a run from time 0 with the same schedule, and its past is that of its parent."""

import shutil
import signal

import pytest
from branch_comparison import compare_random_branches
from cut_comparison import assert_equal_results
from inspection import read_files, read_json, read_results
from plugin_comparison import build_arbitrary_library
from program import REPOSITORY, run_orbitwarp
from reference_comparison import run_with_failpoints
from small_runs import SMALL_SCENARIO, export_table, format_settings
from studies import compare_as_json

import orbitwarp

LATER_TABLES = [
    'traffic+={name="surge", pattern="terminal_pairs", flows=9, rate_pps=9, start_s=7}',
    'traffic+={name="bursts", pattern="to_gateway", flows=50, rate_pps=0.2, arrivals="on_off"}',
    "failures=[{nodes=[1], start_s=2}, {nodes=[2], start_s=7}]",
]
SETTINGS = ["duration_s=10", "epoch_s=1", *LATER_TABLES]
KEEP_OPTIONS = ["--keep-interval-s=2", "--checkpoint-interval-s=0"]


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    directory = tmp_path_factory.mktemp("parent")
    options = [*format_settings(SETTINGS), *KEEP_OPTIONS, "--processes=2", "--output", directory]
    run_orbitwarp("run", SMALL_SCENARIO, *options)
    return directory


def run_branch(parent, output, at_s, *changes, **expectations):
    time = [] if at_s is None else [f"--at-s={at_s}"]
    options = [*time, *format_settings(changes), "--processes=2", "--output", output]
    return run_orbitwarp("run", "--from", parent, *options, **expectations)


def assert_equals_run_from_start(branch, *settings):
    whole = branch.with_name(branch.name + "-whole")
    options = [*format_settings([*SETTINGS, *settings]), "--processes=1", "--output", whole]
    run_orbitwarp("run", SMALL_SCENARIO, *options)
    run_orbitwarp("verify", branch)
    assert_equal_results(branch, read_results(whole))
    return whole


@pytest.mark.parametrize("seed", [0, 1, 3, 4, 7, 9, 14, 21])
def test_random_branches_and_replays_agree_with_whole_runs(tmp_path, seed):
    features = {"varies_ground_links": True, "has_servers": seed % 3 == 0}
    features |= {"has_beams": seed % 5 < 2, "has_disciplines": seed % 4 == 1}
    features |= {"revises_routes": seed % 7 < 2, "has_access_link": seed % 11 < 5}
    assert compare_random_branches(tmp_path, seed, **features) > 0


def test_random_branches_replace_the_schemes_of_a_plugin(tmp_path_factory):
    library = build_arbitrary_library(tmp_path_factory.mktemp("plugin"), "schemes")
    for seed in (1, 2, 4):
        assert compare_random_branches(tmp_path_factory.mktemp("seed"), seed, library=library) > 0
    changes = [f'plugins=["{library}"]', "routing.scheme=arbitrary_routes"]
    directory = tmp_path_factory.mktemp("runs")
    options = format_settings([*changes, "duration_s=2", "epoch_s=1"])
    run_orbitwarp("run", SMALL_SCENARIO, *options, "--output", directory / "parent")
    paths = [directory / "parent", directory / "branch"]
    result = run_branch(*paths, 1, LATER_TABLES[0], expected_status=2)
    assert "sees their destinations" in result.stderr


def test_random_branches_keep_the_notices_of_handovers(tmp_path_factory):
    library = build_arbitrary_library(tmp_path_factory.mktemp("plugin"), "congestion")
    for seed in (2, 3, 4):
        directory = tmp_path_factory.mktemp("seed")
        assert compare_random_branches(directory, seed, congestion_library=library) > 0
    table = 'protocol="tcp", congestion_control="arbitrary", arbitrary.lead_ns=1'
    table = f'traffic+={{name="x", pattern="to_gateway", flows=1, {table}}}'
    changes = [f'plugins=["{library}"]', table]
    directory = tmp_path_factory.mktemp("runs")
    options = format_settings([*changes, "duration_s=2", "epoch_s=1"])
    run_orbitwarp("run", SMALL_SCENARIO, *options, "--output", directory / "parent")
    paths = [directory / "parent", directory / "branch"]
    result = run_branch(*paths, 1, "outages+={nodes=[1], start_s=1}", expected_status=2)
    assert "notice of its handovers in the epoch that starts at 0 s" in result.stderr


def test_branch_equals_a_scenario_file_with_its_schedule(parent, tmp_path):
    changes = ["routing.scheme=multipath", "routing.multipath.stretch=1.5"]
    changes += ["handover.scheme=nearest"]
    changes += ["output.hop_sample=1", "output.packet_sample=7", "traffic.surge.rate_pps=90"]
    result = run_branch(parent, tmp_path / "branch", 4.5, *changes)
    assert "from the checkpoint" in result.stderr and "at 4 s" in result.stderr
    scenario = tmp_path / "small.toml"
    schedule = """
        [[schedule]]
        at_s = 5
        routing = { scheme = "multipath", multipath.stretch = 1.5 }
        handover.scheme = "nearest"
        output = { hop_sample = 1, packet_sample = 7 }
        """
    scenario.write_text(SMALL_SCENARIO.read_text() + schedule)
    options = format_settings([*SETTINGS, changes[-1]])
    run_orbitwarp("run", scenario, *options, "--output", tmp_path / "whole")
    run_orbitwarp("verify", tmp_path / "branch")
    assert_equal_results(tmp_path / "branch", read_results(tmp_path / "whole"))
    epochs, parent_epochs = (
        orbitwarp.Run(path).read_statistics("epochs") for path in (tmp_path / "branch", parent)
    )
    assert list(epochs.digest == parent_epochs.digest) == 5 * [True] + 5 * [False]
    hops = export_table(tmp_path / "branch", "hops")
    assert (hops.arrive_ns >= 5 * 10**9).sum() == epochs.packet_events[5:].sum()
    assert 0 < (hops.arrive_ns < 5 * 10**9).sum() < epochs.packet_events[:5].sum() / 50


@pytest.mark.parametrize(
    "queue, change",
    [("codel", "ecn=true"), ("priority", "priority=2"), ("drop_tail", "bbr3.loss_threshold=0.4")],
)
def test_table_changes_its_congestion_response_only_before_it_starts(tmp_path, queue, change):
    table = 'name="late", protocol="tcp", congestion_control="bbr3", pattern="from_gateway"'
    settings = [f"terminals.queue={queue}", "terminals.downlink_mbps=2"]
    settings += ["terminals.queue_bytes=20000", f"traffic+={{{table}, flows=8, start_s=4.5}}"]
    parent, branch = tmp_path / "parent", tmp_path / "branch"
    options = [*format_settings([*SETTINGS, *settings]), *KEEP_OPTIONS, "--output", parent]
    run_orbitwarp("run", SMALL_SCENARIO, *options)
    change = f"traffic.late.{change}"
    result = run_branch(parent, branch, 5, change, expected_status=2)
    assert "the table's traffic starts at 4.5 s" in result.stderr
    assert "at 4 s" in run_branch(parent, branch, 4.5, change).stderr
    assert_equals_run_from_start(branch, *settings, change)
    summaries = [read_json(path / "stats/summary.json") for path in (parent, branch)]
    assert summaries[0]["digest"] != summaries[1]["digest"]


@pytest.mark.parametrize("duration_s", [25.5, 110])
def test_finished_run_is_extended(parent, tmp_path, duration_s):
    """The longer duration has statistics for intervals of two epochs."""
    changes = [f"duration_s={duration_s}"]
    assert "at 8 s" in run_branch(parent, tmp_path / "longer", None, *changes).stderr
    whole = assert_equals_run_from_start(tmp_path / "longer", *changes)
    interval = ["--from-s=4", "--to-s=12"]
    results = [compare_as_json(run, *interval) for run in (tmp_path / "longer", whole)]
    assert results[0]["results"] == results[1]["results"]


def test_branch_that_no_checkpoint_fits_starts_from_time_0(parent, tmp_path):
    change = "traffic.surge.pattern=to_gateway"
    assert "from time 0" in run_branch(parent, tmp_path / "branch", 6, change).stderr
    assert_equals_run_from_start(tmp_path / "branch", change)


def test_traffic_after_all_earlier_traffic_has_stopped_keeps_the_goodput_exact(tmp_path):
    stops = [f"traffic.{index}.stop_s=2" for index in (0, 1, 2, 4)] + ["traffic.3.flows=0"]
    options = [*format_settings([*SETTINGS, *stops]), *KEEP_OPTIONS]
    run_orbitwarp("run", SMALL_SCENARIO, *options, "--output", tmp_path / "parent")
    table = LATER_TABLES[0].replace("surge", "late")
    assert "at 2 s" in run_branch(tmp_path / "parent", tmp_path / "branch", 7, table).stderr
    assert_equals_run_from_start(tmp_path / "branch", *stops, table)


@pytest.mark.parametrize(
    "change, message",
    [
        ("seed=2", "seed cannot change at 5.5 s"),
        ("lasers.rate_mbps=30", "lasers.rate_mbps cannot change"),
        ("routing.update_delay_ms=3", "routing.update_delay_ms cannot change"),
        ('routing={scheme="min_hop"}', "routing.scheme cannot change"),
        ("fades+={start_s=8, fraction=0.5}", "fades.0."),
        ("lasers.queue=codel", "lasers.queue cannot change"),
        ("terminals.downlink.queue=fq_codel", "terminals.downlink.queue cannot change"),
        ("output.series_flows=1", "output.series_flows cannot change"),
        ("output.warmup_s=6", "the metrics start at 0 s"),
        ("duration_s=5", "the run would end at 5 s"),
        ("failures.0.stop_s=8", "the failure starts at 2 s"),
        ("failures.1.start_s=5", "the failure starts at 5 s"),
        ("failures=[]", "the failure starts at 2 s"),
        ("outages+={nodes=[3], start_s=5.7}", "the epoch that starts at 5 s"),
        ("traffic.peer.rate_pps=6", "traffic.peer.rate_pps cannot change at 5.5 s"),
        ("traffic.surge.start_s=1", "traffic starts at 1 s"),
        ("traffic.surge.flows=10", '"bursts" have started, and would get other ids'),
        ('schedule+={at_s=2, routing.scheme="min_hop"}', "its table acts at 2 s"),
        ("routing.scheme=min_hops", "unknown routing scheme"),
        ("routing.multipath.strech=2", "stretch"),
    ],
)
def test_change_of_the_past_is_refused_with_its_key(parent, tmp_path, change, message):
    assert message in run_branch(parent, tmp_path / "branch", 5.5, change, expected_status=2).stderr
    assert not (tmp_path / "branch/manifest.json").exists()


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--from=PARENT", "--at-s=10.5"], "after the 10 s"),
        (["--from=missing"], "add --cluster"),
        ([SMALL_SCENARIO, "--at-s=1"], "needs --from"),
        ([], "SCENARIO is required"),
        ([SMALL_SCENARIO, "--set=seed+={a=1}"], "appends one {...} table"),
        ([SMALL_SCENARIO, "--set=schedule=[{at_s=1, failures=[]}]"], "start_s instead"),
        ([SMALL_SCENARIO, "--set=schedule=[{at_s=1, routing.replan=false}]"], "replan"),
        (
            [
                SMALL_SCENARIO,
                "--set=routing.scheme=elb",
                '--set=schedule=[{at_s=1, routing.scheme="min_hop"}]',
            ],
            "cannot be replaced",
        ),
    ],
)
def test_bad_branch_or_schedule_is_refused(parent, tmp_path, arguments, message):
    arguments = [str(argument).replace("PARENT", str(parent)) for argument in arguments]
    result = run_orbitwarp("run", *arguments, "--output", tmp_path, expected_status=2)
    assert message in result.stderr


@pytest.mark.parametrize("failpoint", ["run_before_inherited_manifest", "run_before_commit"])
def test_killed_branch_resumes_after_its_parent_is_deleted(parent, tmp_path, failpoint):
    copy, branch = shutil.copytree(parent, tmp_path / "parent"), tmp_path / "branch"
    change = LATER_TABLES[0].replace("surge", "late")
    arguments = ["--from", copy, "--at-s=7", f"--set={change}", "--output", branch]
    assert run_with_failpoints([failpoint], "run", *arguments).returncode == -signal.SIGKILL
    assert read_files(copy) == read_files(parent)
    shutil.rmtree(copy)
    run_orbitwarp("explain", branch)
    run_orbitwarp("run", branch, "--output", branch, "--resume")
    assert_equals_run_from_start(branch, change)


def test_run_of_an_earlier_release_is_extended_with_its_results(tmp_path):
    sample = REPOSITORY / "tests/samples/delayed-routes-v4"
    duration_s = read_json(sample / "manifest.json")["duration_ns"] / 1e9
    result = run_branch(sample, tmp_path, None, f"duration_s={2 * duration_s}")
    assert "earlier release" in result.stderr
    packets = export_table(tmp_path, "packets", f"--to-s={duration_s}")
    assert packets.equals(export_table(sample, "packets"))


def test_sweep_simulates_one_warm_up_per_seed(tmp_path):
    settings = {"duration_s": 8, "epoch_s": 1, "output.warmup_s": 5}
    vary = {"routing.scheme": ["shortest_delay", "min_hop"]}
    sweep = orbitwarp.sweep(
        SMALL_SCENARIO, tmp_path / "sweep", at_s=5, vary=vary, seeds=2, settings=settings
    )
    runs = sweep.list_runs()
    assert len(runs) == 4 and len(orbitwarp.compare(sweep).variant.unique()) == 2
    for row in runs.itertuples():
        manifest = read_json(row.run.directory / "manifest.json")
        warmup = read_json(tmp_path / f"sweep/warm-ups/seed{row.seed}/manifest.json")
        assert manifest["origin"]["first_epoch"] == 5
        assert manifest["segments"][: len(warmup["segments"]) - 1] == warmup["segments"][:-1]
        whole = orbitwarp.run(row.run.directory, tmp_path / str(row.Index), quiet=True)
        assert read_files(whole.directory / "stats") == read_files(row.run.directory / "stats")
    assert len({run.read_summary()["digest"] for run in runs.run}) == 4
    vary = {"lasers.rate_mbps": [20, 30]}
    with pytest.raises(orbitwarp.InputError, match="lasers.rate_mbps cannot change at 5 s"):
        orbitwarp.sweep(SMALL_SCENARIO, tmp_path / "other", at_s=5, vary=vary)


def test_python_branches_and_sweeps_from_a_run(parent, tmp_path):
    failure = {"failures+": {"satellite_fraction": 0.2, "start_s": 6}}
    vary = {"routing.scheme": ["shortest_delay", "link_state"]}
    source = orbitwarp.Run(parent)
    sweep = orbitwarp.sweep(source, tmp_path / "sweep", at_s=6, vary=vary, settings=failure)
    branch = orbitwarp.run(source, tmp_path / "branch", at_s=6, settings=failure)
    digests = [run.read_summary()["digest"] for run in [branch, *sweep.list_runs().run, source]]
    assert digests[0] == digests[1] and len(set(digests)) == 3
    for run in [branch, *sweep.list_runs().run]:
        assert read_json(run.directory / "manifest.json")["origin"]["first_epoch"] == 6
    with pytest.raises(orbitwarp.InputError, match="one seed"):
        orbitwarp.sweep(source, tmp_path / "seeds", seeds=2)
