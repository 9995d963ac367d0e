#!/usr/bin/env python3
"""Measures what a slow or failing machine costs a run, on nodes that divide this machine's cores.

Each case runs once per program, on a new cluster. `PROGRAM:NAME` activates the failpoint NAME, so
`orbitwarp_failpoints:keep_machines` is the same build without replacements.

cases:
  none        no fault
  paused      from --start-s on, one machine of the run is stopped for 80 ms in every 100
  contended   the same with four busy processes on each of its cores instead
  forced      a failpoint replaces one machine, although none is slow
  all-paused  all nodes are stopped for 30 ms in every 100
  moving      the same for one machine of the run, and another after each --interval-s
  power-loss  one machine of the run vanishes without closing its connections
  failing     one does after each --interval-s, and returns 20 s later
"""

import argparse
import json
import os
import re
import shlex
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

from cluster import PROGRAM, REPOSITORY

sys.path.append(str(REPOSITORY / "tools/audit"))
from isolated_cluster import IsolatedCluster, Node, enter_namespaces  # noqa: E402
from process_signals import send_signal  # noqa: E402

CASES = ["none", "paused", "contended", "forced", "all-paused", "moving", "power-loss", "failing"]
# That of the rate in `status`.
RATE_WINDOW_S = 5
# A run has recovered once it takes at most this many times as long as before the fault.
MAX_SLOWDOWN = 1.2


class Experiment:
    def __init__(self, options: argparse.Namespace, program: str, directory: Path) -> None:
        self.options = options
        path, _, failpoint = program.partition(":")
        cores = sorted(os.sched_getaffinity(0))
        count = len(cores) // options.nodes
        self.core_lists = [cores[index * count:][:count] for index in range(options.nodes)]
        self.cluster = IsolatedCluster(
            Path(path).resolve(), directory, options.nodes, (), self.core_lists, disk_size="8g"
        )
        self.nodes = list(self.cluster.nodes.values())
        for node in self.nodes if failpoint else []:
            (node.failpoint_directory / failpoint).touch()
        self.leader = self.cluster.wait_until_healthy()["leader"]
        self.has_ended = threading.Event()
        self.working_names: list[str] = []

    def select_node(self, index: int = -1) -> Node:
        """A machine of the run other than the leader, if it has one."""
        names = [name for name in self.working_names if name != self.leader] or self.working_names
        return self.cluster.nodes[names[index % len(names)]]

    def pause_nodes(self, nodes: list[Node], pause_s: float, duration_s: float) -> None:
        end_s = time.monotonic() + duration_s
        while time.monotonic() < end_s and not self.has_ended.is_set():
            pids = [pid for node in nodes for pid in node.list_pids()]
            for _ in range(10):
                send_signal(pids, SIGSTOP)
                time.sleep(pause_s)
                send_signal(pids, SIGCONT)
                time.sleep(0.1 - pause_s)

    def occupy_cores(self, node: Node) -> None:
        processes = [
            subprocess.Popen(["taskset", "-c", str(core), "nice", "-5", "sha1sum", "/dev/zero"])
            for core in 4 * self.core_lists[self.nodes.index(node)]
        ]
        self.has_ended.wait()
        for process in processes:
            process.kill()

    def force_switch(self) -> None:
        names = list(self.cluster.nodes)
        spare_name = next(name for name in names if name not in self.working_names)
        next_names = {*self.working_names, spare_name} - {self.select_node().name}
        bits = sum(1 << names.index(name) for name in next_names)
        for node in self.nodes:
            (node.failpoint_directory / "switch_to_nodes").write_text(str(bits))

    def cut_power(self, duration_s: float | None) -> None:
        node = self.select_node()
        self.cluster.cut_links([node], [other for other in self.nodes if other is not node])
        send_signal(node.list_pids(), SIGKILL)
        if not self.has_ended.wait(duration_s):
            self.cluster.cut_links([], [])
            node.start_daemon()

    def repeat_fault(self, inject_fault: Callable[[int], None]) -> None:
        start_s = time.monotonic()
        for index in range(sys.maxsize):
            if self.has_ended.wait(start_s + index * self.options.interval_s - time.monotonic()):
                return
            inject_fault(index)

    def inject_faults(self, case: str) -> None:
        interval_s = self.options.interval_s
        if case == "paused":
            self.pause_nodes([self.select_node()], 0.08, float("inf"))
        elif case == "contended":
            self.occupy_cores(self.select_node())
        elif case == "forced":
            self.force_switch()
        elif case == "all-paused":
            self.pause_nodes(self.nodes, 0.03, float("inf"))
        elif case == "moving":
            self.repeat_fault(
                lambda index: self.pause_nodes([self.select_node(index)], 0.03, interval_s)
            )
        elif case == "power-loss":
            self.cut_power(None)
        elif case == "failing":
            self.repeat_fault(lambda _: self.cut_power(20))

    def run_case(self, case: str) -> dict[str, Any]:
        run_id = self.cluster.run_command("submit", *shlex.split(self.options.run))
        start_s = time.monotonic()
        faults = threading.Thread(target=self.inject_faults, args=[case], daemon=True)
        # Wall seconds and events per second, from the first events on.
        samples: list[tuple[float, float]] = []
        fault_s = None
        status = {"state": "queued"}
        while status["state"] != "finished":
            time.sleep(0.5)
            if (answer := self.cluster.query_json("status", run_id)) is None:
                continue
            status, now_s = answer, time.monotonic() - start_s
            if status["state"] == "failed":
                sys.exit(status["reason"])
            names = sorted({worker["node"] for worker in answer["workers"]})
            self.working_names = names or self.working_names
            if answer["simulated_ns"] > 0:
                samples.append((now_s, answer["events_per_s"] or 0))
            if fault_s is None and samples and now_s >= samples[0][0] + self.options.start_s:
                fault_s = now_s
                faults.start()
        self.has_ended.set()
        if self.options.decisions:
            print(self.cluster.run_command("logs", run_id), file=sys.stderr)
        output_directory = self.cluster.directory / "output"
        if fault_s is not None:
            faults.join()
        self.cluster.run_command("fetch", run_id, "--output", output_directory)
        return {
            "wall_s": round(samples[-1][0], 1),
            "recovery_s": fault_s and measure_recovery_s(samples, fault_s),
            "pauses_s": re.findall("pause_s=([0-9.]+)", "".join(self.list_decisions())),
            "restarts": status["restarts"],
            "suspensions": status["suspensions"],
            "digest": json.loads((output_directory / "stats/summary.json").read_text())["digest"],
        }

    def list_decisions(self) -> list[str]:
        lines = [line for node in self.nodes for line in node.log_path.read_text().splitlines()]
        return [line + "\n" for line in lines if re.search("_s=|_share=|abandons", line)]


def measure_recovery_s(samples: list[tuple[float, float]], fault_s: float) -> float | None:
    """From the fault until `status` shows nearly the normal rate again. A replay counts as work."""
    normal_rate = statistics.median(
        rate for time_s, rate in samples if fault_s - RATE_WINDOW_S <= time_s <= fault_s
    )
    for time_s, rate in samples:
        if time_s >= fault_s + RATE_WINDOW_S and MAX_SLOWDOWN * rate >= normal_rate:
            return round(time_s - fault_s, 1)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("run", help="the arguments of `submit`, as one word")
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--program", action="append", help="repeatable; default: the release build")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--start-s", type=float, default=20, help="after the first events")
    parser.add_argument("--interval-s", type=float, default=60)
    parser.add_argument("--decisions", action="store_true", help="print the leader's decisions")
    parser.add_argument("--child", nargs=3, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.child:
        enter_namespaces()
        program, case, directory = options.child
        experiment = Experiment(options, program, Path(directory))
        figures = experiment.run_case(case)
        if options.decisions:
            print(*experiment.list_decisions(), sep="", file=sys.stderr)
        print(json.dumps(figures))
        return
    digests = set()
    for case in options.cases:
        for program in options.program or [str(PROGRAM)]:
            with tempfile.TemporaryDirectory() as directory:
                command = [sys.executable, *sys.argv, "--child", program, case, directory]
                figures = json.loads(subprocess.check_output(command))
            digests.add(figures["digest"])
            print(case, program, *(f"{key}={value}" for key, value in figures.items()), flush=True)
    if len(digests) > 1:
        sys.exit(f"the same inputs gave the digests {sorted(digests)}")


if __name__ == "__main__":
    main()
