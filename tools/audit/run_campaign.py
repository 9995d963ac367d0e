#!/usr/bin/env python3
"""Runs a seeded sequence of faults on an isolated cluster while clients record.

Writes history.jsonl and faults.jsonl for check_history.py, and the log of each node, to the output
directory. The seed selects the order of the faults and their targets.
"""

import argparse
import os
import shlex
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from signal import SIGKILL, SIGTERM

from fault_injector import LONG_FAULT_S, SHORT_FAULT_S, FaultInjector
from forced_switches import start_forced_switches
from isolated_cluster import CLUSTER_SIZE, IsolatedCluster, enter_namespaces

AUDIT_DIRECTORY = Path(__file__).resolve().parent
PARENT_DURATION_S = 1.5
WORKLOAD_OPTIONS = {
    "automatic": [
        "--set seed=1 --processes 2 --machines 2",
        "--set seed=2 --set routing.scheme=load_aware --processes 3 --machines 3 "
        "--partition random",
        "--set seed=3 --processes 1 --machines 1",
    ],
    "modes": [
        "--set seed=4 --processes 4 --machines 2 --halo-ms 0",
        "--set seed=5 --processes 3 --machines 3 --halo-ms all",
    ],
    "two-machines": [
        "--set seed=6 --processes 2 --machines 2",
        "--set seed=7 --processes 1 --machines 1",
    ],
    "mirrors": [
        "--set seed=8 --processes 2 --machines 2 --mirrors --halo-ms 0",
        "--set seed=9 --processes 3 --machines 3 --mirrors",
    ],
    "branches": [
        "--set seed=10 --set duration_s=3 --processes 2 --machines 2 --keep-interval-s 0.5 "
        """--set 'schedule+={at_s=1.5, routing.scheme="load_aware"}'""",
        "--set seed=11 --set duration_s=3 --processes 1 --machines 1 --keep-interval-s 0.5 "
        "--set 'failures+={satellite_fraction=0.1, start_s=1.5}' "
        """--set 'traffic+={name="late", pattern="terminal_pairs", flows=5, rate_pps=9, """
        "start_s=1.5}'",
    ],
    "time-ranges": ["--processes 3 --machines 3 --time-ranges 3"],
}
FAILPOINTS = [
    "commit_before_copies",
    "commit_after_copies",
    "commit_after_swap",
    "commit_after_first_marker",
    "commit_after_markers",
    "submit_after_copies",
    "submit_before_response",
]

CAMPAIGNS: dict[str, list[Callable[[FaultInjector], None]]] = {
    "workers": [
        *[FaultInjector.kill_worker] * 3,
        partial(FaultInjector.pause_worker, duration_s=SHORT_FAULT_S),
        partial(FaultInjector.pause_worker, duration_s=LONG_FAULT_S),
        partial(FaultInjector.kill_node, role="worker", duration_s=LONG_FAULT_S),
        partial(FaultInjector.pause_node, role="worker", duration_s=SHORT_FAULT_S),
        partial(FaultInjector.pause_node, role="worker", duration_s=LONG_FAULT_S),
    ],
    "coordinators": [
        FaultInjector.pause_coordinator,
        partial(FaultInjector.kill_node, role="coordinator", duration_s=1),
        partial(FaultInjector.pause_node, role="coordinator", duration_s=LONG_FAULT_S),
        *(partial(FaultInjector.kill_etcd, member_count=count) for count in (1, 2, 3)),
        *(partial(FaultInjector.pause_etcd, member_count=count) for count in (1, 2)),
        *(partial(FaultInjector.restart_cluster, signal=signal) for signal in (SIGKILL, SIGTERM)),
    ],
    "commit": [partial(FaultInjector.crash_at_failpoint, name=name) for name in FAILPOINTS],
    "network": [
        partial(FaultInjector.partition_network, role="worker", direction="both"),
        partial(FaultInjector.partition_network, role="worker", direction="both", node_count=2),
        *(
            partial(FaultInjector.partition_network, role="coordinator", direction=direction)
            for direction in ("in", "out", "both")
        ),
    ],
    "cut-link": [FaultInjector.cut_link],
    "disks": [
        FaultInjector.fill_disk,
        FaultInjector.flip_bits,
        *(partial(FaultInjector.empty_disk, role=role) for role in ("worker", "coordinator")),
        *(partial(FaultInjector.roll_back_disk, restarts_cluster=flag) for flag in (False, True)),
    ],
    "lost-disk": [partial(FaultInjector.empty_disk, role="worker")],
    "two-nodes": [
        partial(FaultInjector.kill_node, role="worker", duration_s=1),
        partial(FaultInjector.empty_disk, role="coordinator"),
        FaultInjector.roll_back_disk_after_archival,
    ],
    "membership": [
        partial(FaultInjector.remove_and_admit_node, role="coordinator"),
        partial(FaultInjector.empty_disk, role="coordinator"),
        FaultInjector.roll_back_disk_after_archival,
    ],
    "preemption": [
        FaultInjector.kill_worker,
        partial(FaultInjector.preempt_runs, killed_role="worker"),
        partial(FaultInjector.preempt_runs, killed_role="coordinator"),
    ],
    "switches": [
        FaultInjector.kill_worker,
        partial(FaultInjector.kill_node, role="coordinator", duration_s=1),
        partial(FaultInjector.pause_node, role="worker", duration_s=SHORT_FAULT_S),
        partial(FaultInjector.partition_network, role="worker", direction="both"),
        partial(FaultInjector.roll_back_disk, restarts_cluster=False),
    ],
    "mirrors": [
        FaultInjector.kill_worker,
        *(partial(FaultInjector.pause_copies, copy_count=count) for count in (1, 2)),
        FaultInjector.kill_copies_in_turn,
        FaultInjector.kill_node_during_rejoin,
        FaultInjector.cut_link_between_copies,
        partial(FaultInjector.kill_node, role="coordinator", duration_s=1),
        partial(FaultInjector.roll_back_disk, restarts_cluster=False),
    ],
    "branches": [
        FaultInjector.kill_worker,
        partial(FaultInjector.crash_at_failpoint, name="submit_after_links"),
        partial(FaultInjector.kill_node, role="coordinator", duration_s=1),
        partial(FaultInjector.partition_network, role="worker", direction="both"),
        partial(FaultInjector.empty_disk, role="worker"),
        partial(FaultInjector.roll_back_disk, restarts_cluster=False),
        *(
            partial(
                FaultInjector.inject_into_branch,
                inject_fault=inject_fault,
                parent_duration_s=PARENT_DURATION_S,
            )
            for inject_fault in (
                FaultInjector.kill_worker,
                partial(FaultInjector.empty_disk, role="worker"),
            )
        ),
    ],
    "mixed": [
        FaultInjector.kill_worker,
        partial(FaultInjector.pause_worker, duration_s=SHORT_FAULT_S),
        partial(FaultInjector.partition_network, role="worker", direction="both"),
        partial(FaultInjector.empty_disk, role="worker"),
        partial(FaultInjector.crash_at_failpoint, name="commit_after_copies"),
        partial(FaultInjector.preempt_runs, killed_role="worker"),
    ],
}
# The clients of these campaigns ask every node, share keys and use filters.
SMALL_CLUSTER_SIZES = {"two-nodes": 2, "membership": 3}


def start_recorder(cluster: IsolatedCluster, workloads: str) -> subprocess.Popen[bytes]:
    client_options = [f"--cluster={cluster.cluster_file}"]
    if len(cluster.nodes) < CLUSTER_SIZE:
        client_options = [f"--cluster={path}" for path in cluster.write_rotated_files()]
        client_options.append("--conditional-requests")
    file_name = "range_workload.toml" if workloads == "time-ranges" else "workload.toml"
    scenario = shlex.quote(str(AUDIT_DIRECTORY / file_name))
    recorder = [str(AUDIT_DIRECTORY / "record_history.py")]
    if workloads == "branches":
        recorder = [str(AUDIT_DIRECTORY / "record_branches.py"), f"--at-s={PARENT_DURATION_S}"]
    return subprocess.Popen(
        [
            sys.executable,
            *recorder,
            f"--program={cluster.program}",
            *client_options,
            f"--history={cluster.directory / 'history.jsonl'}",
            "--duration-s=inf",
            "--drain-timeout-s=600",
            "--fetch-interval-s=1.5",
            "--run-options=--processes 1",
            *(f"--export={table}" for table in ("links", "packets", "hops")),
            *(
                f"--workload={scenario} {options} --checkpoint-interval-s 0"
                for options in WORKLOAD_OPTIONS[workloads]
            ),
        ],
        env=os.environ | {"TMPDIR": "/run"},
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", choices=CAMPAIGNS)
    parser.add_argument("--program", type=Path, required=True, help="orbitwarp_failpoints")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--workloads", choices=WORKLOAD_OPTIONS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--failpoint", action="append", default=[], help="active on all nodes")
    parser.add_argument("--cuts", action="store_true", help="take checkpoints within the epochs")
    options = parser.parse_args()
    enter_namespaces()

    options.output.mkdir(parents=True)
    node_count = SMALL_CLUSTER_SIZES.get(options.campaign, CLUSTER_SIZE)
    cluster = IsolatedCluster(options.program.resolve(), options.output.resolve(), node_count)
    injector = FaultInjector(cluster, cluster.directory / "faults.jsonl", options.seed)
    # Slow commits make a tiny run last for seconds on any machine, and widen the races.
    failpoints = ["slow_commit", *options.failpoint]
    if options.workloads == "time-ranges":  # A range does not wait for commits.
        failpoints.append("slow_epochs")
    if options.cuts:
        failpoints.append("seeded_cuts")
    for failpoint in failpoints:
        for node in cluster.nodes.values():
            (node.failpoint_directory / failpoint).touch()
    cluster.wait_until_healthy()
    default_workloads = "two-machines" if node_count < CLUSTER_SIZE else "automatic"
    if options.campaign in ("mirrors", "branches"):
        default_workloads = options.campaign
    recorder = start_recorder(cluster, options.workloads or default_workloads)
    if options.campaign == "switches":
        start_forced_switches(cluster, options.seed)
    faults = CAMPAIGNS[options.campaign]
    for inject_fault in injector.random.sample(faults, len(faults)):
        inject_fault(injector)
        # A deliberately broken build need not become healthy while new runs keep arriving.
        for failpoint in options.failpoint:
            for node in cluster.nodes.values():
                (node.failpoint_directory / failpoint).unlink(missing_ok=True)
        cluster.wait_until_healthy()
    recorder.terminate()
    return recorder.wait()


if __name__ == "__main__":
    sys.exit(main())
