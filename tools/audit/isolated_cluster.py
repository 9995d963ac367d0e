"""A cluster on this machine whose nodes each have a network namespace and a small file system.

Works only after enter_namespaces, which keeps its firewall rules, mounts and signals away from the
rest of the machine, and ends all of its processes with the program.
"""

import json
import os
import shutil
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

CLUSTER_SIZE = 4
SLOTS_PER_NODE = 8
DISK_SIZE = "512m"
SUBNET = "10.0.0"
WAIT_TIMEOUT_S = 180

Result = TypeVar("Result")


def enter_namespaces() -> None:
    """Restarts this program as process 1 of new user, mount, network and process namespaces."""
    marker = "ORBITWARP_AUDIT_ISOLATED"
    if marker not in os.environ:
        flags = ["--map-root-user", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]
        environment = os.environ | {marker: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
        os.execvpe("unshare", ["unshare", *flags, sys.executable, *sys.argv], environment)


def wait_until(description: str, get_result: Callable[[], Result | None]) -> Result:
    """Returns the first true result."""
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not (result := get_result()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_S} s until {description}")
        time.sleep(0.1)
    return result


def run_tool(command: str, standard_input: str | None = None) -> None:
    subprocess.run(command.split(), input=standard_input, text=True, check=True)


class Node:
    def __init__(
        self, name: str, address: str, directory: Path, command: list[str], disk_size: str
    ) -> None:
        self.name = name
        self.address = address
        self.disk = directory / name
        self.failpoint_directory = directory / f"{name}-failpoints"
        self.log_path = directory / f"{name}.log"
        self.command = [*command, "--name", name, "--data", str(self.disk)]
        self.enter_network = f"nsenter --net=/run/netns/{name}"
        self.failpoint_directory.mkdir()
        self.disk.mkdir()
        subprocess.run(["mount", "-ttmpfs", f"-osize={disk_size}", "none", self.disk], check=True)
        run_tool(f"ip netns add {name}")
        run_tool(f"ip link add {name} up master switch type veth peer name eth0 netns {name}")
        run_tool(
            f"{self.enter_network} ip -batch -",
            f"address add {address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n",
        )
        self.start_daemon()

    def start_daemon(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [*self.enter_network.split(), *self.command],
                stdout=log,
                stderr=log,
                env=os.environ | {"ORBITWARP_FAILPOINTS": str(self.failpoint_directory)},
            )

    def list_pids(self) -> list[int]:
        """All processes of the node: the daemon, etcd, the machine processes and the workers."""
        output = subprocess.check_output(["ip", "netns", "pids", self.name])
        return [int(pid) for pid in output.split()]

    def drop_packets_from(self, senders: Iterable["Node"], min_size_bytes: int = 0) -> None:
        """Replaces the previous list of senders."""
        rules = "".join(
            f"ip saddr {sender.address} meta length >= {min_size_bytes} drop;" for sender in senders
        )
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        ruleset = f"flush ruleset\ntable ip faults {{\n{chain}\n}}"
        run_tool(f"{self.enter_network} nft -f -", ruleset)

    def list_objects(self) -> list[Path]:
        return [path for path in self.disk.glob("runs/*/objects/*") if path.stat().st_size > 0]

    def erase_disk(self) -> None:
        for path in self.disk.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()


class IsolatedCluster:
    """Clients in the caller's network namespace reach every node, even during a partition."""

    def __init__(
        self,
        program: Path,
        directory: Path,
        node_count: int = CLUSTER_SIZE,
        node_options: Iterable[str] = (),
        core_lists: list[list[int]] | None = None,
        disk_size: str = DISK_SIZE,
    ) -> None:
        self.program = program
        self.directory = directory
        self.cluster_file = directory / "configuration/cluster.toml"
        run_tool("mount -t tmpfs none /run")
        run_tool("ip link set lo up")
        run_tool("ip link add switch up type bridge")
        run_tool(f"ip address add {SUBNET}.254/24 dev switch")
        hosts = ",".join(f"{SUBNET}.{index + 1}" for index in range(node_count))
        subprocess.run(
            [program, "cluster", "init", "--hosts", hosts, "--output", self.cluster_file.parent],
            check=True,
            capture_output=True,
        )
        command = [
            str(program), "node", f"--cluster={self.cluster_file}", f"--slots={SLOTS_PER_NODE}"
        ]
        command += node_options
        self.nodes: dict[str, Node] = {}
        for index, entry in enumerate(tomllib.loads(self.cluster_file.read_text())["nodes"]):
            prefix = ["taskset", "-c", ",".join(map(str, core_lists[index]))] if core_lists else []
            name = entry["name"]
            self.nodes[name] = Node(name, entry["host"], directory, prefix + command, disk_size)

    def write_rotated_files(self) -> list[Path]:
        """Returns a cluster file for each node, in which that node is first."""
        header, *entries = self.cluster_file.read_text().split("[[nodes]]")
        paths = [self.cluster_file.with_name(f"{name}.toml") for name in self.nodes]
        for index, path in enumerate(paths):
            path.write_text("\n[[nodes]]".join([header, *entries[index:], *entries[:index]]))
        return paths

    def run_command(self, *arguments: str | Path) -> str:
        command = [self.program, *arguments, "--cluster", self.cluster_file]
        return subprocess.check_output(command, text=True, timeout=WAIT_TIMEOUT_S).strip()

    def cut_links(self, first: list[Node], second: list[Node]) -> None:
        """Drops all packets between the two sets, and restores all other links."""
        for node in self.nodes.values():
            node.drop_packets_from(second if node in first else first if node in second else [])

    def query_json(self, *arguments: str) -> Any:
        """Returns None if the command fails, and then prints its exit status and stderr."""
        result = subprocess.run(
            [self.program, *arguments, "--json", "--cluster", self.cluster_file],
            capture_output=True,
            text=True,
        )
        if result.returncode == 0:
            return json.loads(result.stdout)
        failure = f"`{' '.join(arguments)}` has exit status {result.returncode}"
        print(f"{time.time():.3f} {failure}: {result.stderr.strip()}", file=sys.stderr)
        return None

    def list_runs(self) -> list[Any]:
        """Empty while the cluster is unavailable."""
        return self.query_json("status") or []

    def wait_until_healthy(self) -> Any:
        """Returns a cluster status in which all nodes, etcd members and copies are present."""

        def get_healthy_status() -> Any:
            if (status := self.query_json("cluster", "status")) is None:
                return None
            voter_count = sum(node["metadata_status"] == "voter" for node in status["nodes"])
            is_healthy = (
                status["under_replicated_objects"] == 0
                and all(node["state"] == "up" for node in status["nodes"])
                and voter_count == (3 if len(status["nodes"]) >= 3 else 1)
            )
            return status if is_healthy else None

        try:
            return wait_until("the cluster is healthy", get_healthy_status)
        except TimeoutError as error:
            exit_statuses = {name: node.process.poll() for name, node in self.nodes.items()}
            error.add_note(f"exit statuses of the daemons: {exit_statuses}")
            error.add_note(f"cluster status: {self.query_json('cluster', 'status')}")
            raise
