"""Authentication and input limits of a cluster that the test starts on loopback."""

import json
import socket
import ssl
import struct
from pathlib import Path

import pytest
from loopback_cluster import LONG_RUN, LoopbackCluster
from program import run_orbitwarp

# The node's own port, and etcd's client and peer ports.
PORT_OFFSETS = [0, 1, 2]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LoopbackCluster(tmp_path_factory.mktemp("cluster"), 2) as started_cluster:
        yield started_cluster


def open_connection(port, cluster_directory, timeout_s=30):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if cluster_directory:
        credentials = cluster_directory / "credentials"
        context.load_cert_chain(credentials / "certificate.pem", credentials / "private-key.pem")
    return context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout_s))


def exchange_bytes(cluster, request):
    with open_connection(cluster.get_node_port(0), cluster.directory) as connection:
        connection.sendall(request)
        stream = connection.makefile("rb")
        return json.loads(stream.read(*struct.unpack("<I", stream.read(4))))


def read_log(cluster, run_id, model_version=5):
    versions = {"protocol_version": 5, "model_version": model_version}
    request = {"method": "read_log", "body": {"run_id": run_id}, "has_attachment": False}
    message = json.dumps(versions | request).encode()
    return exchange_bytes(cluster, struct.pack("<I", len(message)) + message)


def check_port_refuses_missing_and_foreign_credentials(port, tmp_path):
    run_orbitwarp("cluster", "init", "--hosts=127.0.0.1", "--output", tmp_path)
    for cluster_directory in (None, tmp_path):
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            open_connection(port, cluster_directory).recv(1)


@pytest.mark.parametrize("port_offset", PORT_OFFSETS)
def test_node_port_requires_credentials(cluster, tmp_path, port_offset):
    port = cluster.get_node_port(0) + port_offset
    check_port_refuses_missing_and_foreign_credentials(port, tmp_path)


def find_run_port(worker_pid):
    """The worker's parent, the machine process, has the listening socket as descriptor 4."""
    machine_pid = Path(f"/proc/{worker_pid}/stat").read_text().rpartition(") ")[2].split()[1]
    inode = Path(f"/proc/{machine_pid}/fd/4").stat().st_ino
    sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return next(int(fields[1][-4:], 16) for fields in sockets if fields[9] == str(inode))


def test_run_port_requires_credentials_and_the_run_continues(cluster, tmp_path):
    run_id = cluster.submit_run(*LONG_RUN, "--machines=2")
    cluster.wait_for_commit(run_id)
    port = find_run_port(cluster.get_run_status(run_id)["workers"][0]["pid"])
    check_port_refuses_missing_and_foreign_credentials(port, tmp_path)
    cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])
    cluster.run_command("cancel", run_id)
    assert cluster.get_run_status(run_id)["restarts"] == 0


def test_private_keys_are_private_to_their_owner(cluster):
    paths = [path for path in cluster.directory.rglob("*.pem") if "PRIVATE" in path.read_text()]
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}


def test_oversized_message_is_refused(cluster):
    assert "the limit is" in exchange_bytes(cluster, struct.pack("<I", 1 << 30))["error"]


def test_other_model_version_is_refused(cluster):
    assert "model version" in read_log(cluster, "run", model_version=999)["error"]


def test_name_cannot_leave_the_data_directory(cluster):
    assert read_log(cluster, "run") == {"body": ""}
    assert "not a plain file name" in read_log(cluster, "../run")["error"]
