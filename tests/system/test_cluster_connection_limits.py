"""Connections without credentials to a cluster that the test starts on loopback."""

import contextlib
import os
import resource
import select
import signal
import socket
import ssl
import time
from pathlib import Path

import pytest
from loopback_cluster import LONG_RUN, LoopbackCluster
from process_signals import send_signal
from program import run_orbitwarp, wait_until
from test_cluster_security import PORT_OFFSETS, find_run_port, open_connection

DESCRIPTOR_LIMIT = 1024
CONNECTION_COUNT = 1100


class LimitedCluster(LoopbackCluster):
    def start_nodes(self):
        def limit_descriptors():
            resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))

        arguments = ["--local", self.node_count, "--data", self.directory, "--slots=2"]
        run_orbitwarp("cluster", "up", *arguments, preexec_fn=limit_descriptors)


@pytest.fixture
def cluster(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    with LimitedCluster(tmp_path, 2) as started_cluster:
        yield started_cluster
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def create_client_hello():
    output = ssl.MemoryBIO()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="node").do_handshake()
    return output.read()


@contextlib.contextmanager
def hold_connections(port, payload):
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), 30))
            connection.sendall(payload)
            connections.append(connection)
        yield connections


def list_node_pids(cluster):
    return [(node["pid"], node["etcd_pid"]) for node in cluster.get_cluster_status()["nodes"]]


def check_etcd_answers(cluster, port, timeout_s=30):
    with open_connection(port, cluster.directory, timeout_s) as connection:
        connection.sendall(b"GET /version HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("port_offset", [*PORT_OFFSETS, "run"])
@pytest.mark.wall_clock  # A node that sends no heartbeat for some seconds restarts the run.
def test_incomplete_handshakes_disturb_no_client_node_or_run(cluster, port_offset):
    run_id = cluster.submit_run(*LONG_RUN, "--machines=2")
    cluster.wait_for_commit(run_id)
    if port_offset == "run":
        port = find_run_port(cluster.get_run_status(run_id)["workers"][0]["pid"])
    else:
        port = cluster.get_node_port(0) + port_offset
    node_pids = list_node_pids(cluster)
    for payload in (b"", create_client_hello()):
        with hold_connections(port, payload):
            if port_offset in PORT_OFFSETS[1:]:
                check_etcd_answers(cluster, port)
            for _ in range(2):
                cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])
            assert len(os.listdir(f"/proc/{node_pids[0][0]}/task")) < 150
    assert cluster.get_run_status(run_id)["restarts"] == 0
    assert list_node_pids(cluster) == node_pids


def is_answered(connection):
    try:
        return bool(connection.recv(1))
    except ConnectionResetError:
        return False


def test_delayed_flood_is_closed_without_answers_and_the_next_client_is_served(cluster):
    node_pid, port = list_node_pids(cluster)[0][0], cluster.get_node_port(0)
    client_hello = create_client_hello()
    assert send_signal([node_pid], signal.SIGSTOP, "node")
    with contextlib.ExitStack() as stack:
        try:
            flood = stack.enter_context(hold_connections(port, client_hello))
            last_client = stack.enter_context(socket.create_connection(("127.0.0.1", port), 30))
            last_client.sendall(client_hello)
            time.sleep(0.5)
        finally:
            send_signal([node_pid], signal.SIGCONT, "node")
        assert is_answered(last_client)
        # The node keeps DESCRIPTOR_LIMIT / 8 handshakes, and accepts connections in batches.
        assert sum(map(is_answered, flood)) < DESCRIPTOR_LIMIT / 4


def list_listening_addresses(pid):
    """Returns the TCP ports and the names of the Unix sockets on which a process listens."""
    links = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(os.readlink(path))

    def read_rows(table, inode_index):
        rows = map(str.split, Path(f"/proc/{pid}/net/{table}").read_text().splitlines()[1:])
        return [row for row in rows if f"socket:[{row[inode_index]}]" in links]

    # The state TCP_LISTEN, and the flag __SO_ACCEPTCON.
    ports = {int(row[1].split(":")[1], 16) for row in read_rows("tcp", 9) if row[3] == "0A"}
    return ports, {row[7] for row in read_rows("unix", 6) if row[3] == "00010000"}


def wait_for_voter(cluster):
    wait_until(lambda: cluster.get_cluster_status()["nodes"][0]["metadata_status"] == "voter")


def test_local_process_reaches_etcd_only_through_the_node(cluster):
    wait_for_voter(cluster)
    etcd_pid = list_node_pids(cluster)[0][1]
    ports, socket_names = list_listening_addresses(etcd_pid)
    assert not ports
    assert socket_names
    for name in socket_names:
        # An abstract socket, whose name starts with @, has no permissions.
        assert not name.startswith("@")
        with socket.socket(socket.AF_UNIX) as connection, pytest.raises(FileNotFoundError):
            connection.connect(str(Path(f"/proc/{etcd_pid}/cwd", name)))
    for port_offset in PORT_OFFSETS[1:]:
        check_etcd_answers(cluster, cluster.get_node_port(0) + port_offset)


def test_member_with_a_long_data_path_starts_and_keeps_no_socket_file(tmp_path):
    # The address of a Unix socket has at most 108 bytes.
    with LoopbackCluster(tmp_path / ("x" * 120), 2) as cluster:
        wait_for_voter(cluster)
        assert not [path for path in tmp_path.rglob("*") if path.is_socket()]


@pytest.mark.wall_clock
def test_slow_handshake_is_closed(tmp_path):
    with LoopbackCluster(tmp_path, 1) as cluster:
        with socket.create_connection(("127.0.0.1", cluster.get_node_port(0))) as connection:
            # The header of a TLS record of 512 bytes. The timeout of a handshake is 5 s.
            connection.sendall(b"\x16\x03\x01\x02\x00")
            for _ in range(40):
                if select.select([connection], [], [], 0.25)[0]:
                    return
                connection.sendall(b"\0")
            pytest.fail("the connection is still open after 10 s")
