"""orbitwarp.Environment with the control `paths`."""

import numpy as np
import pandas as pd
import pytest
from program import PROGRAM, SCENARIOS, run_orbitwarp
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import breadth_first_order

from orbitwarp import Environment, InputError

SCENARIO = SCENARIOS / "small.toml"
ROUTER_COUNT = 308
EPOCH_NS = 15 * 10**9
SETTINGS = {
    "seed": 1,
    "duration_s": 75,
    "terminals.count": 30,
    "traffic": [
        {"name": "peer", "pattern": "terminal_pairs", "flows": 40, "rate_pps": 1},
        {"name": "probe", "protocol": "ping", "pattern": "to_gateway", "flows": 9, "rate_pps": 1},
        {"name": "web", "protocol": "tcp", "pattern": "from_gateway", "flows": 20}
        | {"transfer_bytes": 5000, "think_s": 5},
    ],
    "output.hop_sample": 1,
    "output.packet_sample": 1,
}


@pytest.fixture(autouse=True)
def select_program(monkeypatch):
    monkeypatch.setenv("ORBITWARP_PROGRAM", str(PROGRAM))


def list_demands(observation):
    names = ["ingress", "target", "mbps", "flow_count"]
    demands = pd.DataFrame({name: observation[f"demand_{name}"] for name in names})
    return demands[observation["demand_mask"]]


def find_fewest_hop_paths(observation):
    ends = [observation[name][observation["mask"]] for name in ("from_node", "to_node")]
    graph = csr_matrix((np.ones(len(ends[0])), ends), shape=(ROUTER_COUNT, ROUTER_COUNT))
    paths = []
    for demand in list_demands(observation).query("ingress != target").itertuples():
        _, next_hops = breadth_first_order(graph, demand.target)
        paths.append([demand.ingress])
        while paths[-1][-1] != demand.target:
            paths[-1].append(next_hops[paths[-1][-1]])
    return paths


def pad_paths(paths):
    return np.array([path + [-1] * (40 - len(path)) for path in paths]).reshape(-1, 40)


def run_episode(environment, convert_paths=list):
    """Returns the observations, and the digest."""
    observations = [environment.reset(seed=1)[0]]
    for _ in range(environment.epoch_count):
        paths = convert_paths(find_fewest_hop_paths(observations[-1]))
        observation, *_, info = environment.step({"paths": paths})
        observations.append(observation)
    return observations[:-1], info["digest"]


@pytest.mark.parametrize("age", [2, 3])
def test_demand_equals_the_saved_packets_at_the_current_satellites(tmp_path, age):
    settings = SETTINGS | {"routing.demand_age": age}
    environment = Environment(SCENARIO, "paths", tmp_path / "run", settings)
    observations, _ = run_episode(environment)
    packets = environment.runs[0].read_table("packets")
    for epoch, observation in enumerate(observations):
        routers = np.r_[np.arange(ROUTER_COUNT), observation["terminal_satellite"]]
        measured = packets[packets.created_ns // EPOCH_NS == epoch - age]
        measured = measured.assign(
            ingress=routers[measured.source],
            target=routers[measured.destination],
            endpoint=2 * measured.flow + measured.packet % 2,
        )
        groups = measured.query("ingress >= 0 and target >= 0").groupby(["ingress", "target"])
        demands = list_demands(observation)
        assert (len(demands) > 0) == (epoch >= age)
        assert list(zip(demands.ingress, demands.target)) == list(groups.groups)
        assert demands.mbps.tolist() == pytest.approx(list(groups.size_bytes.sum() * 8 / 15e6))
        assert demands.flow_count.tolist() == groups.endpoint.nunique().tolist()


def test_packets_follow_the_paths_and_the_replay_repeats_them(tmp_path):
    environment = Environment(SCENARIO, "paths", tmp_path / "run", SETTINGS)
    observations, digest = run_episode(environment)
    assert run_episode(Environment(SCENARIO, "paths", settings=SETTINGS), pad_paths)[1] == digest
    replay = run_orbitwarp("run", tmp_path / "run", "--output", tmp_path / "again", "--processes=3")
    assert digest in replay.stdout + replay.stderr

    paths = {(path[0], path[-1]): path for path in find_fewest_hop_paths(observations[3])}
    run = environment.runs[0]
    packets = run.read_table("packets").query("outcome == 'delivered'")
    packets = packets[(packets.created_ns // EPOCH_NS == 3) & (packets.ended_ns // EPOCH_NS == 3)]
    hops = run.read_table("hops").merge(packets[["flow", "packet"]])
    followed_count = 0
    for _, rows in hops.groupby(["flow", "packet"]):
        nodes = [rows.from_node.iloc[0], *rows.to_node]
        routers = [node for node in nodes if node < ROUTER_COUNT]
        if (routers[0], routers[-1]) in paths:
            assert routers == paths[routers[0], routers[-1]]
            followed_count += 1
    assert followed_count > 500


def test_invalid_action_is_named_and_can_be_corrected():
    with Environment(SCENARIO, "paths", settings=SETTINGS | {"gateways.relay": False}) as episode:
        observation, _ = episode.reset()
        gateway = observation["from_node"].max()
        first, second = observation["to_node"][observation["from_node"] == gateway][:2]
        for action, message in [
            (observation["delay_ms"], "expected a dict"),
            ({"path": []}, r"found \['path'\]"),
            ({"paths": [0, 1]}, "sequences of node ids"),
            ({"paths": [[0.0, 1.0]]}, "expected integers"),
            ({"paths": [[0, 1], [0]]}, "path 1 has 1 routers"),
            ({"paths": [[0, 1], [0, 308]]}, "path 1 contains node 308, which is not a router"),
            ({"paths": np.array([[0, -1, 1]])}, "node -1, which is not a router"),
            ({"paths": [[0, 1], [0, 2]]}, "path 1 contains node 0, which has no link"),
            ({"paths": [[0, 1, 0, 1]]}, "node 1, which is its target"),
            ({"paths": [[first, gateway, second]]}, "does not relay"),
            ({"paths": [[0, 1]], "path_weights": [1, 2]}, r"of shape \(1,\)"),
            ({"paths": [[0, 1]], "path_weights": [np.nan]}, "action nan for path 0"),
        ]:
            with pytest.raises(InputError, match=message):
                episode.step(action)
        assert episode.step({"paths": [[0, 1]], "path_weights": [2]})[4]["epoch"] == 0
