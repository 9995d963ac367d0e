"""A node of another release reaches etcd before any other node can refuse its version."""

import json
import subprocess

from loopback_cluster import LoopbackCluster
from program import PROGRAM, wait_until


def run_etcdctl(cluster, *arguments):
    (key,) = (cluster.directory / "credentials").glob("*key*")
    (certificate,) = (cluster.directory / "credentials").glob("*cert*")
    command = ["etcdctl", f"--endpoints=https://127.0.0.1:{cluster.get_node_port(0) + 1}"]
    command += [f"--cacert={certificate}", f"--cert={certificate}", f"--key={key}"]
    return subprocess.check_output([*command, "--command-timeout=60s", *arguments], text=True)


def test_record_of_a_node_without_checksums_is_no_corruption(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        value = run_etcdctl(cluster, "get", "nodes/local-1", "--print-value-only")
        record = json.loads(value[value.index("{"):]) | {"name": "old"}
        run_etcdctl(cluster, "put", "nodes/old", json.dumps(record))
        wait_until(lambda: len(cluster.get_cluster_status()["nodes"]) == 3)
        assert cluster.get_cluster_status()["nodes"][2]["state"] == "down"
        assert "is corrupt" not in (tmp_path / "local-0.log").read_text()


def test_node_writes_nothing_to_the_etcd_of_an_earlier_release(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        cluster.run_command("cluster", "add", "new")
        run_etcdctl(cluster, "del", "metadata/lineage")
        log_path = tmp_path / "new.log"
        command = [PROGRAM, "node", "--cluster", cluster.file, "--name=new"]
        with log_path.open("w") as log:
            with subprocess.Popen([*command, "--data", tmp_path / "new"], stdout=log) as node:
                try:
                    wait_until(lambda: "earlier release" in log_path.read_text())
                finally:
                    node.kill()
        assert run_etcdctl(cluster, "get", "nodes/new") == ""
