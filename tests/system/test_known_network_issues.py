"""Known issues of a slow network. As a program, this file prints the bytes sent per output byte."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from isolated_cluster import IsolatedCluster, enter_namespaces, run_tool
from program import PROGRAM, SCENARIOS


def measure_traffic_ratio(directory, node_count):
    cluster = IsolatedCluster(PROGRAM, directory, node_count)
    cluster.wait_until_healthy()
    for node in cluster.nodes.values():
        rate_limit = "tbf rate 10mbit burst 32kb latency 50ms"
        run_tool(f"{node.enter_network} tc qdisc add dev eth0 root {rate_limit}")
    options = ["--set=duration_s=100", "--set=output.hop_sample=1", "--processes=1", "--wait"]
    run_id = cluster.run_command("submit", SCENARIOS / "small.toml", *options)

    def get_sent_bytes(node):
        command = f"{node.enter_network} tc -statistics -json qdisc show dev eth0"
        return json.loads(subprocess.check_output(command.split()))[0]["bytes"]

    size_bytes = cluster.query_json("status", run_id)["size_bytes"]
    return max(map(get_sent_bytes, cluster.nodes.values())) / size_bytes


@pytest.mark.release_only
@pytest.mark.xfail(
    reason="a node whose link is saturated sends its output twice, which delays commits",
    raises=AssertionError,
)
def test_output_is_sent_once_on_a_saturated_link(tmp_path):
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, __file__, tmp_path, "3"]
    assert float(subprocess.check_output(command, env=environment)) < 1.25


if __name__ == "__main__":
    enter_namespaces()
    print(measure_traffic_ratio(Path(sys.argv[1]), node_count=int(sys.argv[2])))
