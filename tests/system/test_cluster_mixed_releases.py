"""A node of another release reaches etcd before any other node can refuse its version."""

import json
import ssl
import subprocess
from base64 import b64decode, b64encode
from http.client import HTTPSConnection

from loopback_cluster import LoopbackCluster
from program import PROGRAM, wait_until


def call_etcd(cluster, method, **fields):
    certificate = cluster.directory / "credentials/certificate.pem"
    context = ssl.create_default_context(cafile=certificate)
    context.load_cert_chain(certificate, certificate.with_name("private-key.pem"))
    connection = HTTPSConnection("127.0.0.1", cluster.get_node_port(0) + 1, context=context)
    body = {name: b64encode(value.encode()).decode() for name, value in fields.items()}
    connection.request("POST", f"/v3/kv/{method}", json.dumps(body))
    response = connection.getresponse()
    assert response.status == 200
    return json.load(response)


def test_record_of_a_node_without_checksums_is_no_corruption(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        value = b64decode(call_etcd(cluster, "range", key="nodes/local-1")["kvs"][0]["value"])
        record = json.loads(value[value.index(b"{"):]) | {"name": "old"}
        call_etcd(cluster, "put", key="nodes/old", value=json.dumps(record))
        wait_until(lambda: len(cluster.get_cluster_status()["nodes"]) == 3)
        assert cluster.get_cluster_status()["nodes"][2]["state"] == "down"
        assert "is corrupt" not in (tmp_path / "local-0.log").read_text()


def test_node_writes_nothing_to_the_etcd_of_an_earlier_release(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        cluster.run_command("cluster", "add", "new")
        call_etcd(cluster, "deleterange", key="metadata/lineage")
        log_path = tmp_path / "new.log"
        command = [PROGRAM, "node", "--cluster", cluster.file, "--name=new"]
        with log_path.open("w") as log:
            with subprocess.Popen([*command, "--data", tmp_path / "new"], stdout=log) as node:
                try:
                    wait_until(lambda: "earlier release" in log_path.read_text())
                finally:
                    node.kill()
        assert "kvs" not in call_etcd(cluster, "range", key="nodes/new")
