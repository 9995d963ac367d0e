"""Three nodes whose links have a limited rate."""

import json
import subprocess

import pytest
from isolated_cluster import IsolatedCluster, run_tool, wait_until
from namespace_call import call_in_namespaces
from program import PROGRAM, SCENARIOS

pytestmark = [pytest.mark.release_only, pytest.mark.wall_clock]
RUN_ARGUMENTS = [SCENARIOS / "small.toml", "--set=output.hop_sample=1", "--processes=1"]


def start_cluster(directory):
    cluster = IsolatedCluster(PROGRAM, directory, node_count=3)
    cluster.wait_until_healthy()
    return cluster


def measure_traffic_ratio(directory):
    """Returns the bytes that the busiest node sends per byte of output."""
    cluster = start_cluster(directory)
    for node in cluster.nodes.values():
        rate_limit = "tbf rate 10mbit burst 32kb latency 50ms"
        run_tool(f"{node.enter_network} tc qdisc add dev eth0 root {rate_limit}")
    run_id = cluster.run_command("submit", *RUN_ARGUMENTS, "--set=duration_s=100", "--wait")

    def get_sent_bytes(node):
        command = f"{node.enter_network} tc -statistics -json qdisc show dev eth0"
        return json.loads(subprocess.check_output(command.split()))[0]["bytes"]

    size_bytes = cluster.query_json("status", run_id)["size_bytes"]
    return max(map(get_sent_bytes, cluster.nodes.values())) / size_bytes


def count_third_node_traces(directory):
    """Limits only the traffic from a run's node to its partner, which still answers the leader."""
    cluster = start_cluster(directory)
    nodes = list(cluster.nodes.values())
    partners = dict(zip(nodes, [nodes[1], nodes[0], nodes[0]]))
    for node, partner in partners.items():
        run_tool(
            f"{node.enter_network} tc -batch -",
            "qdisc add dev eth0 root handle 1: htb\n"
            "class add dev eth0 parent 1: classid 1:1 htb rate 4mbit\n"
            "qdisc add dev eth0 parent 1:1 tbf rate 2mbit burst 16kb latency 20ms\n"
            f"filter add dev eth0 parent 1: u32 match ip dst {partner.address} flowid 1:1\n",
        )
    run_id = cluster.run_command("submit", *RUN_ARGUMENTS, "--set=duration_s=100")
    workers = wait_until("the run starts", lambda: cluster.query_json("status", run_id)["workers"])
    source = cluster.nodes[workers[0]["node"]]
    wait_until("the run ends", lambda: cluster.query_json("status", run_id)["state"] == "finished")
    (third_node,) = set(nodes) - {source, partners[source]}
    return sum(path.suffix == ".trace" for path in third_node.list_objects())


def test_output_is_sent_once_on_a_saturated_link(tmp_path):
    assert call_in_namespaces(measure_traffic_ratio, tmp_path) < 1.25


def test_copies_avoid_a_slow_link_to_the_partner(tmp_path):
    assert call_in_namespaces(count_third_node_traces, tmp_path) > 0
