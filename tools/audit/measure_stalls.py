#!/usr/bin/env python3
"""Measures each run's longest time without a commit, as a client sees it, during one fault.

It fills an idle cluster with one run on two machines and one run for each other node, queues
further runs behind them, and prints the roles of the nodes. Inject the fault once it prints
"measuring". It deletes its runs at the end.

With --fault instead of --cluster, it starts six isolated nodes on this machine and injects the
fault itself. --program must then be orbitwarp_failpoints.
"""

import argparse
import json
import shlex
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL, SIGSTOP
from typing import Any

from fault_injector import pause_processes, signal_node
from isolated_cluster import IsolatedCluster, Node, enter_namespaces, wait_until
from process_signals import deliver_signal

REPOSITORY = Path(__file__).resolve().parents[2]
DEFAULT_WORKLOAD = f"{REPOSITORY}/scenarios/reference.toml --set duration_s=3600"
LOCAL_NODE_COUNT = 6
QUEUED_RUN_COUNT = 4


class Observation:
    def __init__(self, status: Any) -> None:
        self.first_status = self.last_status = status
        self.commit_s = time.monotonic()
        self.stall_s = 0.0
        self.stall_end = ""
        self.state_counts: Counter[str] = Counter()

    def add_status(self, status: Any) -> None:
        stall_s = time.monotonic() - self.commit_s
        if self.last_status["state"] != "finished" and stall_s > self.stall_s:
            self.stall_s, self.stall_end = stall_s, time.strftime("%T")
        if status["committed_ns"] > self.last_status["committed_ns"]:
            self.commit_s = time.monotonic()
        self.state_counts[status["state"]] += 1
        self.last_status = status

    def __str__(self) -> str:
        restart_count = self.last_status["restarts"] - self.first_status["restarts"]
        return (
            f"{self.stall_s:.1f} s until {self.stall_end}, {restart_count} restarts, "
            f"{dict(self.state_counts)} {self.last_status['reason']}"
        )


class Client:
    def __init__(self, program: Path, cluster_file: Path) -> None:
        self.program = program
        self.cluster_file = cluster_file
        self.run_ids: list[str] = []

    def run_command(self, *arguments: str) -> str:
        command = [str(self.program), *arguments, f"--cluster={self.cluster_file}"]
        return subprocess.check_output(command, text=True).strip()

    def query_json(self, *arguments: str) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def submit_run(self, *arguments: str) -> str:
        self.run_ids.append(self.run_command("submit", *arguments))
        return self.run_ids[-1]

    def start_run(self, *arguments: str) -> tuple[str, list[str]]:
        """Returns its id and its nodes, after its first commit."""
        run_id = self.submit_run(*arguments)

        def list_nodes() -> list[str]:
            status = self.query_json("status", run_id)
            workers = status["workers"] if status["committed_ns"] else []
            return sorted({worker["node"] for worker in workers})

        return run_id, wait_until("a commit", list_nodes)

    def find_leader_and_partner(self) -> list[str]:
        status = self.query_json("cluster", "status")
        names = [node["name"] for node in status["nodes"]]
        return [status["leader"], names[(names.index(status["leader"]) ^ 1) % len(names)]]

    def observe_runs(self, duration_s: float) -> dict[str, Observation]:
        end_s = time.monotonic() + duration_s
        observations = {status["id"]: Observation(status) for status in self.query_json("status")}
        while time.monotonic() < end_s:
            time.sleep(0.1)
            for status in self.query_json("status"):
                observations.setdefault(status["id"], Observation(status)).add_status(status)
        return observations


class LocalFaults:
    """Each method receives the nodes of the run on two machines. No fault is undone."""

    def __init__(self, cluster: IsolatedCluster, client: Client) -> None:
        self.cluster = cluster
        self.client = client
        self.nodes = list(cluster.nodes.values())

    def find_leader_and_partner(self) -> list[Node]:
        return [self.cluster.nodes[name] for name in self.client.find_leader_and_partner()]

    def elect_one_of(self, candidates: list[Node]) -> None:
        while (leader := self.find_leader_and_partner()[0]) not in candidates:
            with pause_processes([leader.process.pid]):
                wait_until("a failover", lambda: self.find_leader_and_partner()[0] is not leader)
            self.cluster.wait_until_healthy()

    def destroy_node(self, node: Node) -> None:
        self.cluster.cut_links([node], [other for other in self.nodes if other is not node])
        signal_node(node, SIGKILL)

    def lose_leader(self, _: list[Node]) -> None:
        self.destroy_node(self.find_leader_and_partner()[0])

    def lose_machine(self, _: list[Node]) -> None:
        self.destroy_node(self.nodes[-1])

    def slow_partner(self, _: list[Node]) -> None:
        (self.find_leader_and_partner()[1].failpoint_directory / "slow_disk").touch()

    def separate_leader(self, _: list[Node]) -> None:
        minority = self.find_leader_and_partner()
        self.cluster.cut_links(minority, [node for node in self.nodes if node not in minority])

    def cut_link(self, run_nodes: list[Node]) -> None:
        self.cluster.cut_links(run_nodes[:1], run_nodes[1:])

    def pause_followers(self, _: list[Node]) -> None:
        """Their etcd members continue."""
        leader = self.find_leader_and_partner()[0]
        deliver_signal([node.process.pid for node in self.nodes if node is not leader], SIGSTOP)


# Each fault has the indices of the nodes that may lead before it. Only the third etcd member has a
# partner that is none, so that the two can be in a minority.
FAULTS: dict[str, tuple[Callable[[LocalFaults, list[Node]], None], slice]] = {
    "none": (lambda faults, nodes: None, slice(3)),
    "lost-leader": (LocalFaults.lose_leader, slice(3)),
    "slow-partner": (LocalFaults.slow_partner, slice(3)),
    "minority": (LocalFaults.separate_leader, slice(2, 3)),
    "cut-link": (LocalFaults.cut_link, slice(3)),
    "lost-machine": (LocalFaults.lose_machine, slice(3)),
    "single-node": (LocalFaults.pause_followers, slice(1)),
}


def measure_stalls(
    client: Client, options: argparse.Namespace, inject_fault: Callable[[list[str]], None]
) -> None:
    nodes = client.query_json("cluster", "status")["nodes"]
    workload = shlex.split(options.workload)
    process_count = max(nodes[0]["cores"] - 1, 1)
    runs = [client.start_run(*workload, "--machines=2", f"--processes={2 * process_count}")]
    workload.append(f"--processes={process_count}")
    runs += [client.start_run(*workload) for _ in nodes[2:]]
    for _ in range(QUEUED_RUN_COUNT):
        client.submit_run(*workload)
    print("leader and partner:", *client.find_leader_and_partner())
    print("etcd members:", *(node["name"] for node in nodes if node["etcd_pid"]))
    print("run on two machines:", *runs[0][1])
    print("measuring", flush=True)
    with ThreadPoolExecutor() as executor:
        observations = executor.submit(client.observe_runs, options.duration_s)
        time.sleep(2)
        inject_fault(runs[0][1])
    for run_id, names in runs:
        print(f"run on {' and '.join(names)}: {observations.result()[run_id]}")
    start_s = time.monotonic()
    client.run_command("cancel", runs[-1][0])
    print(f"cancel of the last one: {time.monotonic() - start_s:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--cluster", type=Path)
    target.add_argument("--fault", choices=FAULTS)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/orbitwarp")
    parser.add_argument("--workload", default=DEFAULT_WORKLOAD, help="must outlast the measurement")
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--output", type=Path, default="stalls", help="with --fault: for the logs")
    options = parser.parse_args()
    if options.cluster:
        client = Client(options.program, options.cluster)
        try:
            measure_stalls(client, options, lambda names: None)
        finally:
            for run_id in reversed(client.run_ids):
                client.run_command("delete", run_id)
        return

    enter_namespaces()
    options.output.mkdir(parents=True)
    cluster = IsolatedCluster(
        options.program.resolve(), options.output.resolve(), LOCAL_NODE_COUNT, ["--cores=1"]
    )
    # The workers then leave this machine's cores to the daemons.
    for node in cluster.nodes.values():
        (node.failpoint_directory / "slow_epochs").touch()
    cluster.wait_until_healthy()
    client = Client(cluster.program, cluster.cluster_file)
    faults = LocalFaults(cluster, client)
    inject_fault, leader_indices = FAULTS[options.fault]
    faults.elect_one_of(faults.nodes[leader_indices])
    measure_stalls(
        client, options, lambda names: inject_fault(faults, [cluster.nodes[name] for name in names])
    )


if __name__ == "__main__":
    main()
