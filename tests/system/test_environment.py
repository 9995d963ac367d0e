"""orbitwarp.Environment."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from inspection import is_running, read_files
from loopback_cluster import FailpointCluster
from process_signals import send_signal
from program import PROGRAM, REPOSITORY, SCENARIOS, run_orbitwarp, wait_until

import orbitwarp
from orbitwarp import Environment, InputError, OrbitWarpError

SCENARIO = SCENARIOS / "small.toml"
SETTINGS = {
    "seed": 1,
    "duration_s": 50,
    "terminals.count": 60,
    "traffic.download.flows": 30,
    "traffic.peer.flows": 30,
    "lasers.rate_mbps": 0.2,
    "lasers.queue_bytes": 3000,
}
LONGEST_VISIBILITY = {"handover.scheme": "longest_visibility"}
LASER_FAILURE = {"failures": [{"laser_fraction": 0.1, "start_s": 20, "detection_s": 1}]}
SOFT_HANDOVER = {"terminals.antennas": 2, "handover.make_before_break": True}


@pytest.fixture(autouse=True)
def select_program(monkeypatch):
    monkeypatch.setenv("ORBITWARP_PROGRAM", str(PROGRAM))
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY / "python/src"))


def run_episode(environment, policy, seed=None):
    """Returns the observation before each step, and the info after it."""
    observation, _ = environment.reset(seed=seed)
    steps, is_terminated = [], False
    while not is_terminated:
        next_observation, _, is_terminated, _, info = environment.step(policy(observation))
        steps.append((observation, info))
        observation = next_observation
    return steps


def choose_highest(observation):
    return observation["elevation_deg"].argmax(axis=1)


def choose_two_highest(observation):
    return np.where(observation["mask"][:, :2], [0, 1], Environment.NO_LINK)


def choose_nearest(observation):
    return np.where(observation["mask"], observation["range_km"], np.inf).argmin(axis=1)


def choose_longest_visible(observation):
    longest = observation["remaining_visibility_s"].argmax(axis=1)
    return np.where(observation["current"] >= 0, observation["current"], longest)


def draw_action(observation):
    if "delay_ms" in observation:
        return np.random.default_rng(1).uniform(1, 100, len(observation["mask"]))
    return np.full(len(observation["mask"]), Environment.RANDOM_CANDIDATE)


def list_descendants(pid):
    children = [
        int(child)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for child in path.read_text().split()
    ]
    return children + [descendant for child in children for descendant in list_descendants(child)]


@pytest.mark.filterwarnings("ignore:.*(normalized space|render modes)")
@pytest.mark.parametrize(
    "control, settings, options",
    [
        ("handover", {}, {}),
        ("handover", SOFT_HANDOVER | {"handover.max_terminals_per_satellite": 2}, {}),
        ("handover", SOFT_HANDOVER, {"wrap_actions": True}),
        ("routing", {}, {}),
        ("paths", {}, {}),
    ],
)
def test_gymnasium_accepts_the_environment(control, settings, options):
    checker = pytest.importorskip("gymnasium.utils.env_checker")
    with Environment(SCENARIO, control, settings=SETTINGS | settings, **options) as environment:
        checker.check_env(environment)
        observation, _ = environment.reset()
        for _ in range(environment.epoch_count):
            is_masked = control == "handover" and not settings
            action = environment.action_space.sample(observation["mask"] if is_masked else None)
            assert action in environment.action_space
            observation = environment.step(action)[0]
            assert observation in environment.observation_space


@pytest.mark.parametrize("vector_class", ["SyncVectorEnv", "AsyncVectorEnv"])
def test_vector_environment_samples_valid_actions_and_shares_an_output(tmp_path, vector_class):
    gymnasium = pytest.importorskip("gymnasium")
    specification = gymnasium.envs.registration.EnvSpec("OrbitWarp-v0", "orbitwarp:Environment")
    options = {"scenario": SCENARIO, "settings": SETTINGS | SOFT_HANDOVER, "processes": 1}
    environments = getattr(gymnasium.vector, vector_class)(
        [lambda: gymnasium.make(specification, output=tmp_path / "a", render_mode=None, **options)]
        * 2
    )
    with contextlib.closing(environments):
        observations, _ = environments.reset(seed=1)
        for epoch in range(4):
            actions = environments.action_space.sample(observations["mask"] if epoch % 2 else None)
            observations, _, terminations, *_ = environments.step(actions)
    assert terminations.all()
    first, second = (orbitwarp.Run(tmp_path / name).read_summary() for name in ("a", "a-2"))
    assert first["digest"] != second["digest"]


def test_wrapped_action_of_two_antennas_may_be_flat():
    environment = Environment(SCENARIO, settings=SETTINGS | SOFT_HANDOVER, wrap_actions=True)
    flat, nested = (
        run_episode(environment, lambda _: np.resize([2, 1, 0], shape), seed=1)[-1][1]["digest"]
        for shape in (120, (60, 2))
    )
    assert flat == nested
    pytest.importorskip("gymnasium")
    assert environment.action_space.shape == (120,)


def test_unseeded_environments_differ_and_need_no_memfd_function(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    assert len({Environment(SCENARIO, processes=1).reset()[1]["seed"] for _ in range(2)}) == 2


def test_warmup_changes_no_step_and_applies_to_the_saved_run(tmp_path):
    expected_steps = run_episode(Environment(SCENARIO, settings=SETTINGS), choose_highest)
    assert expected_steps[0][1]["flows"]["mean_delay_ns"].max() > 0
    settings = SETTINGS | {"output.warmup_s": 30}
    for output in (None, tmp_path / "policy"):
        steps = run_episode(Environment(SCENARIO, output=output, settings=settings), choose_highest)
        np.testing.assert_equal(steps, expected_steps)
    run_orbitwarp("verify", tmp_path / "policy")
    orbitwarp.run(SCENARIO, tmp_path / "built-in", settings=settings, quiet=True)
    assert read_files(tmp_path / "policy/stats") == read_files(tmp_path / "built-in/stats")


@pytest.mark.parametrize(
    "control, settings, policy",
    [
        ("handover", {"handover.scheme": "highest_elevation"}, choose_highest),
        (
            "handover",
            {"handover.scheme": "nearest", "routing.boundary_delay_ms": 90},
            choose_nearest,
        ),
        ("handover", LONGEST_VISIBILITY, choose_longest_visible),
        ("handover", SOFT_HANDOVER, choose_two_highest),
        ("routing", {}, lambda observation: observation["delay_ms"]),
        ("routing", LASER_FAILURE, lambda observation: observation["delay_ms"]),
        ("paths", {}, lambda observation: {}),
    ],
)
def test_policy_gives_the_results_of_the_built_in_scheme(tmp_path, control, settings, policy):
    settings = SETTINGS | settings
    built_in = orbitwarp.run(SCENARIO, tmp_path / "built-in", settings=settings, quiet=True)
    for output in (None, tmp_path / "policy"):
        steps = run_episode(Environment(SCENARIO, control, output, settings, processes=3), policy)
        assert steps[-1][1]["digest"] == built_in.read_summary()["digest"]
    assert read_files(tmp_path / "policy/stats") == read_files(tmp_path / "built-in/stats")


@pytest.mark.parametrize("seed", [1, 2])
def test_policy_has_the_load_that_least_loaded_has(tmp_path, seed):
    def choose_least_loaded(observation):
        loads = np.zeros(288)
        columns = []
        for satellites, count, size_bytes in zip(
            observation["satellite"], observation["candidate_count"], observation["terminal_bytes"]
        ):
            keys = [(loads[satellite], satellite) for satellite in satellites[:count]]
            columns.append(keys.index(min(keys)) if keys else 0)
            loads[satellites[columns[-1]]] += (1 + float(size_bytes)) * bool(keys)
        return np.array(columns)

    settings = SETTINGS | {"handover.scheme": "least_loaded", "handover.steady_start": False}
    built_in = orbitwarp.run(SCENARIO, tmp_path, settings=settings | {"seed": seed}, quiet=True)
    for options, is_equal in (({}, True), ({"load_age": 1}, False)):
        environment = Environment(SCENARIO, settings=settings, **options)
        digest = run_episode(environment, choose_least_loaded, seed)[-1][1]["digest"]
        assert (digest == built_in.read_summary()["digest"]) == is_equal


def test_compare_names_a_policy_with_newer_load(tmp_path):
    for load_age in (1, 2):
        options = {"name": "mine", "load_age": load_age}
        output = tmp_path / str(load_age)
        run_episode(Environment(SCENARIO, "handover", output, SETTINGS, **options), choose_highest)
    assert ["(load_age=1)" in label for label in orbitwarp.compare(tmp_path).label.unique()] == [
        True,
        False,
    ]
    with pytest.raises(orbitwarp.InputError, match="load_age: expected 1 or 2, found 0"):
        Environment(SCENARIO, load_age=0)


def test_handover_observation_and_info_equal_the_saved_tables(tmp_path):
    rates = [{"elevation_deg": 0, "fraction": 0.5}]
    settings = SETTINGS | {"terminals.rate_by_elevation": rates}
    environment = Environment(SCENARIO, "handover", tmp_path / "run", settings)
    steps = run_episode(environment, choose_highest)
    [run] = environment.runs
    downlinks = run.read_table("transmitters").query("to_node.isna()", engine="python")
    links = run.read_table("links")
    for (observation, info), row in zip(steps, run.read_statistics("epochs").itertuples()):
        assert info["handovers"] == row.handovers
        assert info["mean_delay_ms"] == pytest.approx(row.mean_delay_ns / 1e6)
        assert info["loss"] == row.packets_dropped / (row.packets_dropped + row.packets_delivered)
        length_s = (row.end_ns - row.start_ns) / 1e9
        assert info["goodput_bps"] == pytest.approx(8 * row.bytes_delivered / length_s)

        mask = observation["mask"]
        loads = downlinks[downlinks.epoch == row.epoch - 2].set_index("from_node").utilization
        expected_loads = loads.reindex(observation["satellite"][mask], fill_value=0)
        assert observation["load"][mask] == pytest.approx(expected_loads.values, abs=1e-6)
        assert set(observation["rate_mbps"][mask]) == {25}
        previous = links[(links.epoch == row.epoch - 1) & (links.node_b >= 308)]
        assert (observation["terminal_count"] == np.bincount(previous.node_a, minlength=288)).all()
        measured = links[(links.epoch == row.epoch - 2) & (links.node_b >= 308)]
        link_bytes = measured.bytes_a_to_b + measured.bytes_b_to_a
        expected_bytes = np.bincount(measured.node_b - 308, link_bytes, 60)
        assert (observation["terminal_bytes"] == expected_bytes).all()
        feeders = links[(links.epoch == row.epoch) & links.node_b.between(288, 307)]
        assert (observation["gateway_count"] == np.bincount(feeders.node_a, minlength=288)).all()
    flows = run.read_statistics("flows")
    for name in ("packets_created", "packets_delivered", "packets_dropped", "goodput_bytes"):
        assert (sum(info["flows"][name] for _, info in steps) == flows[name]).all()


@pytest.mark.parametrize("options, epoch", [({}, 3), ({"load_age": 1}, 2)])
def test_routing_observation_has_the_load_of_the_measured_epoch(tmp_path, options, epoch):
    environment = Environment(SCENARIO, "routing", tmp_path / "run", SETTINGS, **options)
    observation, _ = run_episode(environment, lambda observation: observation["delay_ms"])[epoch]
    transmitters = environment.runs[0].read_table("transmitters").query("epoch == 1").dropna()
    expected = transmitters.set_index(["from_node", "to_node"]).reindex(
        list(zip(observation["from_node"], observation["to_node"])), fill_value=0
    )
    expected.loc[observation["is_new"].astype(bool)] = 0
    assert observation["drops"].sum() > 0
    assert (observation["drops"] == expected.drops.values).all()
    assert observation["utilization"] == pytest.approx(expected.utilization.values, abs=1e-6)
    assert observation["max_queue_ms"] == pytest.approx(expected.max_queue_ns.values / 1e6)


def test_policy_may_overwrite_an_observation_or_keep_a_part_of_it():
    environment = Environment(SCENARIO, settings=SETTINGS | {"duration_s": 150})
    expected_steps = run_episode(environment, choose_highest)
    kept_rows = {}
    environment = Environment(SCENARIO, settings=SETTINGS | {"duration_s": 150})
    observation, _ = environment.reset()
    for epoch, (expected, expected_info) in enumerate(expected_steps):
        assert all((observation[name] == expected[name]).all() for name in expected)
        if epoch % 2 == 0:
            kept_rows[epoch] = observation["range_km"][3:]
        observation["satellite"][:] = observation["mask"][:] = observation["candidate_count"][:] = 1
        observation, *_, info = environment.step(choose_highest(observation))
        assert info["digest"] == expected_info["digest"]
    for epoch, rows in kept_rows.items():
        assert (rows == expected_steps[epoch][0]["range_km"][3:]).all()


def test_limited_columns_keep_the_current_satellite():
    environment = Environment(SCENARIO, settings=SETTINGS, max_candidates=1)
    limited = run_episode(environment, choose_highest)
    complete = run_episode(
        Environment(SCENARIO, settings=SETTINGS), lambda observation: observation["current"].clip(0)
    )
    assert limited[-1][1]["digest"] == complete[-1][1]["digest"]
    assert limited[0][1]["omitted_candidates"] == complete[1][0]["mask"][:, 1:].sum() > 0
    assert complete[0][1]["omitted_candidates"] == 0


@pytest.mark.parametrize("control", ["handover", "routing"])
def test_replay_gives_the_same_bytes_and_compare_groups_the_seeds(tmp_path, control):
    environment = Environment(SCENARIO, control, tmp_path / "mine", SETTINGS)
    for seed in (1, 2):
        run_episode(environment, draw_action, seed)
        settings = SETTINGS | {"seed": seed}
        orbitwarp.run(SCENARIO, tmp_path / f"built-in-{seed}", settings=settings, quiet=True)
    assert [run.directory.name for run in environment.runs] == ["mine", "mine-2"]
    labels = orbitwarp.compare(tmp_path)["label"].unique()
    assert len(labels) == 2 and "mine" in labels[1]

    original, replay = tmp_path / "mine-2", tmp_path / "replay"
    run_orbitwarp("verify", original)
    run_orbitwarp("run", original, "--output", replay, "--processes=3", "--partition=random")
    for name in ("input", "stats"):
        assert read_files(replay / name) == read_files(original / name)
    assert orbitwarp.Run(replay).read_table("hops").equals(environment.runs[1].read_table("hops"))


@pytest.mark.release_only
def test_replay_on_a_cluster_gives_the_same_bytes(tmp_path):
    environment = Environment(SCENARIO, "handover", tmp_path / "run", SETTINGS | SOFT_HANDOVER)
    run_episode(environment, lambda _: np.full((60, 2), Environment.RANDOM_CANDIDATE))
    (tmp_path / "cluster").mkdir()
    with FailpointCluster(tmp_path / "cluster") as cluster:
        run_id = cluster.submit_run(tmp_path / "run", "--machines=2", "--halo-ms=0", "--wait")
        cluster.run_command("fetch", run_id, "--output", tmp_path / "fetched")
    assert read_files(tmp_path / "fetched/stats") == read_files(tmp_path / "run/stats")


def test_episode_ignores_the_default_socket_timeout(tmp_path, request):
    socket.setdefaulttimeout(1e-6)
    request.addfinalizer(lambda: socket.setdefaulttimeout(None))
    environment = Environment(SCENARIO, "handover", tmp_path / "run", SETTINGS)
    assert len(run_episode(environment, choose_highest)) == 4


def test_replay_refuses_actions_that_do_not_fit(tmp_path):
    run_episode(Environment(SCENARIO, "handover", tmp_path / "run", SETTINGS), choose_highest)
    for index, (setting, message) in enumerate(
        {
            "duration_s=70": "the action file ends after 4 epochs",
            "terminals.count=61": "chosen for other sites or links",
            f"outages=[{{nodes={list(range(308, 368))}}}]": "an outage or a failure excludes",
            "handover.max_terminals_per_satellite=1": "but it has reached",
            "seed=2": "it is not visible throughout the epoch",
        }.items()
    ):
        arguments = [tmp_path / "run", "--set", setting, "--output", tmp_path / str(index)]
        assert message in run_orbitwarp("run", *arguments, expected_status=1).stderr

    actions = next(tmp_path.glob("run/input/*actions.bin")).read_bytes()
    for control, content, message in [
        ("handover", actions[:-1], "truncated"),
        ("handover", actions[:8] + b"\3" + actions[9:], "unknown format version 3"),
        ("routing", actions, "not an action file for this kind of scheme"),
    ]:
        (tmp_path / "actions").write_bytes(content)
        arguments = [f"--set={control}.scheme=replay"]
        arguments += [f"--set={control}.replay.actions={tmp_path}/actions"]
        assert message in run_orbitwarp("check", SCENARIO, *arguments, expected_status=2).stderr


@pytest.mark.parametrize(
    "control, settings, value, message",
    [
        ("handover", {}, 9, r"action 9 for terminal 7 \(node 315\), which has \d candidates"),
        ("handover", {}, -3, "action -3 for terminal 7"),
        ("handover", {}, 0.5, r"expected integers of shape \(60,\), found float64"),
        ("handover", SOFT_HANDOVER, 0, "terminal 7 .*: both antennas choose satellite"),
        ("handover", {"handover.max_terminals_per_satellite": 1}, 0, r"satellite \d+ has reached"),
        ("routing", {}, 0, r"action 0.0 for link 7 \(from node 1 to node \d+\)"),
        ("routing", {}, np.nan, "action nan for link 7"),
        ("routing", {}, np.inf, "action inf for link 7"),
    ],
)
def test_invalid_action_is_named_and_can_be_corrected(control, settings, value, message):
    with Environment(
        SCENARIO, control, settings=SETTINGS | settings, reward=lambda info: -info["loss"]
    ) as environment:
        action = draw_action(environment.reset()[0])
        if "terminals.antennas" in settings:
            action = np.column_stack([action, action])
        with pytest.raises(InputError, match=message):
            environment.step(np.concatenate([action[:7], np.full(action[7:].shape, value)]))
        with pytest.raises(InputError, match="of shape"):
            environment.step(action[1:])
        _, reward, _, _, info = environment.step(action)
        assert info["epoch"] == 0 and reward == -info["loss"] < 0


def test_invalid_use_is_refused(tmp_path):
    (tmp_path / "notes").touch()
    for options, message in [
        ({"output": tmp_path}, "already exists"),
        ({"control": "topology"}, "topology not in"),
        ({"settings": {"duration": 1}}, "unknown key"),
        ({"settings": {"terminals.count": 0, "traffic": []}}, "no terminals"),
        ({"settings": {"duration_s": 9000, "epoch_s": 0.1}, "output": tmp_path / "a"}, "limit"),
        ({"max_candidates": 0}, "max_candidates"),
    ]:
        with pytest.raises(InputError, match=message):
            Environment(SCENARIO, **options)
    with pytest.raises(OrbitWarpError, match="call reset"):
        Environment(SCENARIO).step([])


def test_scenario_that_changes_between_episodes_is_refused(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SCENARIO.read_text())
    environment = Environment(scenario)
    scenario.write_text(SCENARIO.read_text().replace("duration_s = 120", "duration_s = 150"))
    with pytest.raises(InputError, match="has changed since the environment was created"):
        environment.reset()


@pytest.mark.parametrize(
    "ending", ["environment.close()", "del environment", "os.kill(os.getpid(), 9)"]
)
def test_no_process_or_file_outlives_the_environment(tmp_path, ending):
    # The new interpreter also shows that the package works without Gymnasium.
    script = (
        "import os, orbitwarp\n"
        f"environment = orbitwarp.Environment('{SCENARIO}', output='run', processes=2)\n"
        f"environment.reset(); print(flush=True); input(); {ending}; input()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([sys.executable, "-c", script], cwd=tmp_path, **pipes) as interpreter:
        interpreter.stdout.readline()
        pids = list_descendants(interpreter.pid)
        assert len(pids) == 4
        interpreter.stdin.write(b"\n")
        wait_until(lambda: not any(map(is_running, pids)))
    assert not list(tmp_path.iterdir())


def test_crash_of_a_worker_ends_the_episode_with_an_error():
    with Environment(SCENARIO, settings=SETTINGS, processes=1) as environment:
        observation, _ = environment.reset()
        assert send_signal(list_descendants(environment._episode._process.pid)[-1:], signal.SIGKILL)
        with pytest.raises(OrbitWarpError, match="worker 0 .* was killed by signal 9"):
            environment.step(choose_highest(observation))
        assert len(run_episode(environment, choose_highest)) == 4


@pytest.mark.release_only
def test_example_learns_a_policy_that_beats_random_on_new_seeds(tmp_path):
    example = REPOSITORY / "examples/learn_handover.py"
    subprocess.run([sys.executable, example, SCENARIO, tmp_path, "--episodes=12"], check=True)
    results = orbitwarp.compare(tmp_path / "built-in", *tmp_path.glob("learned*"))
    losses = results.query("traffic == '(all)' and metric == 'loss_percent'")
    random, highest, learned = losses.itertuples()
    assert "random" in random.label and "learned" in learned.label
    # The weights start at 0, which chooses the highest satellite.
    assert learned.mean < highest.mean < random.mean
