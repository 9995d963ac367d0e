"""Injects faults into an IsolatedCluster while runs are executing, and records them."""

import contextlib
import errno
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals
from typing import Any

from history import Fault, append_record
from isolated_cluster import SLOTS_PER_NODE, IsolatedCluster, Node, wait_until
from process_signals import deliver_signal, send_signal

# Shorter and longer than the timeout after which an unresponsive process counts as lost.
SHORT_FAULT_S = 7
LONG_FAULT_S = 16
MIRROR_KEYS = ("node", "mirror_node")


def has_active_thread(pid: int) -> bool:
    """A thread completes its file system call before it stops."""
    try:
        paths = list(Path(f"/proc/{pid}/task").glob("*/stat"))
        return any(path.read_text().rpartition(") ")[2][0] in "RD" for path in paths)
    except (FileNotFoundError, ProcessLookupError):
        return True


def signal_node(node: Node, signal: Signals) -> list[int]:
    """Returns the signalled pids. Only the daemon must exist, since a run may end at any time."""
    pids = send_signal(node.list_pids(), signal)
    if node.process.pid not in pids:
        raise ProcessLookupError(f"{signal.name} did not reach the daemon of {node.name}")
    return pids


@contextlib.contextmanager
def pause_processes(pids: list[int], argument: str | None = None) -> Iterator[None]:
    deliver_signal(pids, SIGSTOP, argument)
    yield
    send_signal(pids, SIGCONT, argument)


@contextlib.contextmanager
def freeze_disk(node: Node) -> Iterator[None]:
    """Waits until all processes of `node` have stopped, also those that it forks meanwhile."""

    def stop_processes() -> bool:
        pids = node.list_pids()
        send_signal(pids, SIGSTOP)
        return not any(map(has_active_thread, pids)) and node.list_pids() == pids

    wait_until(f"all processes of {node.name} have stopped", stop_processes)
    yield
    send_signal(node.list_pids(), SIGCONT)


@contextlib.contextmanager
def stop_daemons(nodes: list[Node], signal: Signals = SIGKILL) -> Iterator[None]:
    for node in nodes:
        node.process.send_signal(signal)
    for node in nodes:
        wait_until(f"all processes of {node.name} have exited", lambda: not node.list_pids())
        node.process.wait()
    yield
    for node in nodes:
        node.start_daemon()


class FaultInjector:
    """Each public method injects one fault, and returns once it has undone it."""

    def __init__(self, cluster: IsolatedCluster, fault_path: Path, seed: int) -> None:
        self.cluster = cluster
        self.nodes = list(cluster.nodes.values())
        self.fault_path = fault_path
        self.random = random.Random(seed)
        self.excluded_duration_ns: int | None = None

    @contextlib.contextmanager
    def _record_fault(self, kind: str, nodes: list[Node], **fields: Any) -> Iterator[None]:
        fault = Fault(kind, time.time(), nodes=[node.name for node in nodes], **fields)
        print(f"{fault.start_s:.3f} {kind}: {' '.join(fault.nodes)}", flush=True)
        yield
        fault.end_s = time.time()
        append_record(self.fault_path, fault)

    @contextlib.contextmanager
    def _activate_failpoints(self, *names: str) -> Iterator[None]:
        paths = [node.failpoint_directory / name for node in self.nodes for name in names]
        for path in paths:
            path.touch()
        yield
        for path in paths:
            path.unlink()

    def _select_run(self) -> Any:
        """Returns the status of a run that has saved output and is far from its end."""

        def list_candidates() -> list[Any]:
            return [
                run
                for run in self.cluster.list_runs()
                if run["state"] == "running"
                and run["committed_ns"] > 0
                and run["simulated_ns"] < 0.7 * run["duration_ns"]
                and run["duration_ns"] != self.excluded_duration_ns
            ]

        return self.random.choice(wait_until("a run executes", list_candidates))

    def _select_worker(self) -> tuple[Node, int]:
        worker = self.random.choice(self._select_run()["workers"])
        return self.cluster.nodes[worker["node"]], worker["pid"]

    def _signal_worker(self, signal: Signals) -> tuple[Node, int]:
        """Selects another worker if the first has exited since the status that listed it."""

        def try_signal() -> tuple[Node, int] | None:
            node, pid = self._select_worker()
            return (node, pid) if send_signal([pid], signal, "machine") else None

        return wait_until(f"a worker has received {signal.name}", try_signal)

    def _select_node(self, role: str) -> Node:
        if role == "coordinator":
            return self.cluster.nodes[self._select_run()["coordinator"]["node"]]
        return self._select_worker()[0]

    def _select_copies(self) -> list[list[Node]]:
        """Returns the two nodes of each mirrored machine of a run that has several."""

        def list_copies() -> list[list[Node]] | None:
            machines = [
                self.random.sample([self.cluster.nodes[mirror[key]] for key in MIRROR_KEYS], 2)
                for mirror in self._select_run()["mirrors"]
            ]
            return self.random.sample(machines, len(machines)) if len(machines) > 1 else None

        return wait_until("a run has two mirrors", list_copies)

    def _select_etcd_members(self, count: int) -> tuple[list[Node], list[int]]:
        self._select_run()
        status = self.cluster.wait_until_healthy()
        members = self.random.sample([node for node in status["nodes"] if node["etcd_pid"]], count)
        return (
            [self.cluster.nodes[member["name"]] for member in members],
            [member["etcd_pid"] for member in members],
        )

    def inject_into_branch(
        self, inject_fault: Callable[["FaultInjector"], None], parent_duration_s: float
    ) -> None:
        """Keeps `inject_fault` from selecting a parent, whose status the history lacks."""
        self.excluded_duration_ns = round(parent_duration_s * 1e9)
        inject_fault(self)
        self.excluded_duration_ns = None

    def kill_worker(self) -> None:
        node, pid = self._signal_worker(SIGKILL)
        with self._record_fault("kill worker", [node], pid=pid, stops_workers=True):
            time.sleep(1)

    def pause_worker(self, duration_s: float) -> None:
        node, pid = self._signal_worker(SIGSTOP)
        with self._record_fault("pause worker", [node], pid=pid, stops_workers=True):
            time.sleep(duration_s)
        send_signal([pid], SIGCONT, "machine")

    def kill_node(self, role: str, duration_s: float) -> None:
        node = self._select_node(role)
        with self._record_fault(f"kill {role}'s node", [node], stops_workers=True):
            with stop_daemons([node]):
                time.sleep(duration_s)

    def pause_node(self, role: str, duration_s: float) -> None:
        node = self._select_node(role)
        pids = signal_node(node, SIGSTOP)
        with self._record_fault(f"pause {role}'s node", [node], stops_workers=True):
            time.sleep(duration_s)
        send_signal(pids, SIGCONT)

    def pause_coordinator(self) -> None:
        """Its workers and its etcd member continue, and it resumes after a failover."""
        coordinator = self._select_run()["coordinator"]
        with pause_processes([coordinator["pid"]], "node"):
            with self._record_fault("pause coordinator", [self.cluster.nodes[coordinator["node"]]]):
                time.sleep(LONG_FAULT_S)

    def preempt_runs(self, killed_role: str) -> None:
        """An urgent run takes all slots, and a node is killed while the others are suspended."""

        def has_started() -> bool:
            return any(run["id"] == run_id and run["cores"] for run in self.cluster.list_runs())

        node = self._select_node(killed_role)
        run_id = self.cluster.run_command(
            "submit",
            Path(__file__).with_name("workload.toml"),
            "--priority=1",
            f"--machines={len(self.nodes)}",
            f"--processes={SLOTS_PER_NODE * len(self.nodes)}",
        )
        wait_until("the urgent run has started", has_started)
        with self._record_fault(f"preempt, kill {killed_role}'s node", [node], stops_workers=True):
            with stop_daemons([node]):
                time.sleep(1)
        self.cluster.wait_until_healthy()
        self.cluster.run_command("delete", run_id)

    def kill_etcd(self, member_count: int) -> None:
        nodes, pids = self._select_etcd_members(member_count)
        deliver_signal(pids, SIGKILL, "etcd")
        with self._record_fault("kill etcd", nodes):
            time.sleep(2)

    def pause_etcd(self, member_count: int) -> None:
        nodes, pids = self._select_etcd_members(member_count)
        with pause_processes(pids, "etcd"), self._record_fault("pause etcd", nodes):
            time.sleep(SHORT_FAULT_S)

    def restart_cluster(self, signal: Signals) -> None:
        self._select_run()
        with self._record_fault(f"{signal.name} to all", self.nodes, affects_both_copies=True):
            with stop_daemons(self.nodes, signal):
                pass

    def crash_at_failpoint(self, name: str) -> None:
        """The first node that reaches the failpoint dies, and loses its disk half of the time."""

        def list_crashed_nodes() -> list[Node]:
            return [node for node in self.nodes if node.process.poll() is not None]

        for node in self.nodes:
            (node.failpoint_directory / name).touch()
        wait_until(f"a node reaches the failpoint {name}", list_crashed_nodes)
        crashed = []
        for node in self.nodes:
            try:
                (node.failpoint_directory / name).unlink()
            except FileNotFoundError:
                crashed.append(node)
        with self._record_fault(
            f"crash at {name}", crashed, stops_workers=True, affects_both_copies=len(crashed) > 1
        ), stop_daemons(crashed):
            if self.random.random() < 0.5:
                crashed[0].erase_disk()

    def partition_network(self, role: str, direction: str, node_count: int = 1) -> None:
        """`direction` is the traffic of the separated nodes that is lost: in, out or both."""
        first = self._select_node(role)
        others = [node for node in self.nodes if node is not first]
        self.random.shuffle(others)
        separated = [first, *(others.pop() for _ in range(node_count - 1))]
        for node in separated:
            node.drop_packets_from([] if direction == "out" else others)
        for node in others:
            node.drop_packets_from([] if direction == "in" else separated)
        kind = f"partition {role}'s node ({direction})"
        with self._record_fault(kind, separated, affects_both_copies=node_count > 1):
            time.sleep(LONG_FAULT_S)
        self.cluster.cut_links([], [])

    def cut_link(self) -> None:
        """Between two machines of a run that both reach the leader, until the run has finished."""

        def select_run_and_followers() -> tuple[str, list[Node]] | None:
            run = self._select_run()
            names = {worker["node"] for worker in run["workers"]} - {run["coordinator"]["node"]}
            nodes = [self.cluster.nodes[name] for name in sorted(names)[:2]]
            return (run["id"], nodes) if len(nodes) == 2 else None

        def has_finished() -> bool:
            return bool(self.cluster.query_json("status", run_id)["state"] == "finished")

        run_id, nodes = wait_until("a run has two followers", select_run_and_followers)
        self.cluster.cut_links(nodes[:1], nodes[1:])
        with self._record_fault("cut link", nodes):
            wait_until("the run has finished elsewhere", has_finished)
        self.cluster.cut_links([], [])

    def pause_copies(self, copy_count: int) -> None:
        """Pauses the nodes of one or both copies of a machine."""
        nodes = self._select_copies()[0][:copy_count]
        pids = [pid for node in nodes for pid in signal_node(node, SIGSTOP)]
        with self._record_fault(
            "pause copies", nodes, stops_workers=True, affects_both_copies=copy_count > 1
        ):
            time.sleep(SHORT_FAULT_S)
        send_signal(pids, SIGCONT)

    def kill_copies_in_turn(self) -> None:
        first, second = self._select_copies()[0]
        with self._record_fault("kill first copy", [first], stops_workers=True):
            with stop_daemons([first]):
                time.sleep(1)
                with self._record_fault(
                    "kill second copy", [second], stops_workers=True, affects_both_copies=True
                ), stop_daemons([second]):
                    time.sleep(1)

    def kill_node_during_rejoin(self) -> None:
        """A copy is dropped, and a node is killed while the run prepares the new one."""

        def drop_copy() -> Any:
            run = self._select_run()
            pid = self.random.choice(run["workers"])["pid"]
            is_mirrored = 2 * len(run["mirrors"]) == len(run["workers"])
            is_early = run["simulated_ns"] < 0.3 * run["duration_ns"]
            is_killed = is_mirrored and is_early and send_signal([pid], SIGKILL, "machine")
            return run if is_killed else None

        def is_preparing() -> bool:
            return "switch: adding mirrors" in self.cluster.run_command("logs", run["id"])

        with self._activate_failpoints("slow_steps", "add_mirrors_at_once"):
            run: Any = wait_until("a copy is dropped", drop_copy)
            # The new generation cannot take over while it waits for its checkpoint.
            with self._activate_failpoints("before_checkpoint_read"):
                wait_until("the run prepares a switch", is_preparing)
                node = self.cluster.nodes[self.random.choice(run["workers"])["node"]]
                with self._record_fault("kill node during rejoin", [node], stops_workers=True):
                    with stop_daemons([node]):
                        time.sleep(1)
            self._select_copies()

    def cut_link_between_copies(self) -> None:
        """One copy of a machine hears nothing from one copy of its neighbor."""
        (receiver, _), (sender, _), *_ = self._select_copies()
        receiver.drop_packets_from([sender])
        with self._record_fault("one-way cut", [receiver, sender]):
            time.sleep(SHORT_FAULT_S)
        self.cluster.cut_links([], [])

    def fill_disk(self) -> None:
        node = self._select_node("worker")
        filler_path = node.disk / "filler"
        with filler_path.open("wb") as filler, self._record_fault("full disk", [node]):
            deadline_s = time.monotonic() + SHORT_FAULT_S
            while time.monotonic() < deadline_s:
                size_bytes = filler_path.stat().st_size
                free_bytes = min(shutil.disk_usage(node.disk).free, 1 << 24)
                try:
                    os.posix_fallocate(filler.fileno(), size_bytes, max(free_bytes, 1))
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    time.sleep(0.01)
        filler_path.unlink()

    def flip_bits(self) -> None:
        """Flips one bit in every object on one node's disk, and waits for the scrub."""
        node = self._select_node("worker")
        corrupt_contents: dict[Path, bytearray] = {}

        def is_still_corrupt(path: Path) -> bool:
            with contextlib.suppress(FileNotFoundError):
                return path.read_bytes() == corrupt_contents[path]
            return False

        with self._record_fault("flip bits", [node]), freeze_disk(node):
            for path in node.list_objects():
                content = bytearray(path.read_bytes())
                content[self.random.randrange(len(content))] ^= 1 << self.random.randrange(8)
                path.write_bytes(content)
                corrupt_contents[path] = content
        wait_until("the scrub", lambda: not any(map(is_still_corrupt, corrupt_contents)))

    def empty_disk(self, role: str) -> None:
        node = self._select_node(role)
        with self._record_fault("empty disk", [node], stops_workers=True), stop_daemons([node]):
            node.erase_disk()

    def roll_back_disk(self, restarts_cluster: bool) -> None:
        """The node is an etcd member, and the old copy lacks at least one accepted run."""
        (node,), _ = self._select_etcd_members(1)
        backup = self.cluster.directory / "backup"
        with freeze_disk(node):
            shutil.copytree(node.disk, backup)
        run_count = len(wait_until("a status", self.cluster.list_runs))
        wait_until("a new run", lambda: len(self.cluster.list_runs()) > run_count)
        self._select_run()
        nodes = self.nodes if restarts_cluster else [node]
        with self._record_fault(
            "roll back disk", nodes, stops_workers=True, affects_both_copies=restarts_cluster
        ), stop_daemons(nodes):
            node.erase_disk()
            shutil.copytree(backup, node.disk, dirs_exist_ok=True)
        shutil.rmtree(backup)

    def roll_back_disk_after_archival(self) -> None:
        """The old disk of an etcd member shows a run as running that is now in the history."""
        (node,), _ = self._select_etcd_members(1)
        run_id = self._select_run()["id"]
        backup = self.cluster.directory / "backup"
        with freeze_disk(node):
            shutil.copytree(node.disk, backup)
        wait_until(
            "the history has the run",
            lambda: run_id.encode() in (node.disk / "history.db").read_bytes(),
        )
        self._select_run()
        with self._record_fault("roll back history", [node], stops_workers=True):
            with stop_daemons([node]):
                node.erase_disk()
                shutil.copytree(backup, node.disk, dirs_exist_ok=True)
        shutil.rmtree(backup)

    def remove_and_admit_node(self, role: str) -> None:
        node = self._select_node(role)
        with self._record_fault(f"remove {role}'s node", []):
            self.cluster.run_command("cluster", "remove", node.name)
            self._select_run()
        self.cluster.run_command("cluster", "undrain", node.name)
