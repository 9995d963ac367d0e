"""A cluster from `orbitwarp cluster up`, driven through the command line."""

import glob
import json
import os
import signal
import subprocess
import tomllib
from contextlib import contextmanager

from inspection import is_running, read_files, read_json
from process_signals import send_signal
from program import (
    FAILPOINT_PROGRAM,
    PROGRAM,
    SCENARIOS,
    run_orbitwarp,
    wait_until,
    write_failpoints,
)

SHORT_RUN = [SCENARIOS / "small.toml", "--set=duration_s=4", "--set=epoch_s=1"]
# Outlasts every test, and writes little.
LONG_RUN = [
    SCENARIOS / "small.toml",
    "--set=duration_s=100000",
    "--set=output.packet_sample=0",
    "--set=output.hop_sample=0",
    "--set=output.series_flows=0",
    "--checkpoint-interval-s=0.1",
]


def list_matching_paths(directory, pattern):
    """Unlike Path.glob, this tolerates a directory that a node removes meanwhile."""
    paths = glob.glob(pattern, root_dir=directory, include_hidden=True)
    return sorted(directory / path for path in paths)


class LoopbackCluster:
    def __init__(self, directory, node_count, program=PROGRAM):
        self.program = program
        self.directory = directory
        self.node_count = node_count
        self.file = directory / "cluster.toml"

    def __enter__(self):
        try:
            self.start_nodes()
        except AssertionError:
            self.stop_nodes()
            raise
        return self

    def __exit__(self, *exception):
        self.stop_nodes()

    def start_nodes(self):
        arguments = ["--local", self.node_count, "--data", self.directory, "--slots=2"]
        run_orbitwarp("cluster", "up", *arguments, program=self.program)

    def stop_nodes(self):
        run_orbitwarp("cluster", "down", "--data", self.directory, program=self.program)

    @contextmanager
    def run_node(self, name, cluster_file=None):
        """Runs one node, and yields the path of its log once it listens or waits for others."""
        log_path = self.directory / f"{name}.log"
        options = ["--cluster", cluster_file or self.file, "--data", self.directory / name]
        command = [self.program, "node", "--name", name, *options]
        with log_path.open("w") as log, subprocess.Popen(command, stdout=log) as process:
            try:
                wait_until(lambda: any(map(log_path.read_text().count, ("listens", "waiting"))))
                yield log_path
            finally:
                process.kill()

    def run_command(self, *arguments, **options):
        options = {"program": self.program} | options
        return run_orbitwarp(*arguments, "--cluster", self.file, **options)

    def submit_run(self, *arguments):
        return self.run_command("submit", *arguments).stdout.strip()

    def get_run_status(self, run_id):
        return json.loads(self.run_command("status", run_id, "--json").stdout)

    def get_cluster_status(self):
        return json.loads(self.run_command("cluster", "status", "--json").stdout)

    def add_node(self, name):
        self.run_command("cluster", "add", name)
        self.node_count += 1
        self.start_nodes()

    def remove_node(self, name):
        self.run_command("cluster", "remove", name, timeout_s=120)
        self.node_count -= 1

    def kill_nodes(self, *names):
        pids = [node["pid"] for node in self.get_cluster_status()["nodes"] if node["name"] in names]
        assert send_signal(pids, signal.SIGKILL, "node") == pids
        wait_until(lambda: not any(map(is_running, pids)))

    def get_node_port(self, node_index):
        return tomllib.loads(self.file.read_text())["nodes"][node_index]["port"]

    def wait_for_state(self, run_id, state):
        wait_until(lambda: self.get_run_status(run_id)["state"] == state)

    def wait_for_commit(self, run_id, after_ns=0):
        wait_until(lambda: self.get_run_status(run_id)["committed_ns"] > after_ns)

    def list_copies(self, run_id, object_name="*"):
        return list_matching_paths(self.directory, f"*/runs/{run_id}/objects/{object_name}")


class FailpointCluster(LoopbackCluster):
    """Its failpoints are the files in `failpoint_directory`."""

    def __init__(self, directory, node_count=3):
        super().__init__(directory / "cluster", node_count)
        self.failpoint_directory = directory / "failpoints"
        self.failpoint_directory.mkdir()

    def start_nodes(self):
        arguments = ["--local", self.node_count, "--data", self.directory, "--slots=8"]
        environment = os.environ | {"ORBITWARP_FAILPOINTS": self.failpoint_directory}
        run_orbitwarp("cluster", "up", *arguments, program=FAILPOINT_PROGRAM, env=environment)

    def set_failpoints(self, names):
        """Activates `names`, and then deactivates all others."""
        names = write_failpoints(self.failpoint_directory, names)
        for path in self.failpoint_directory.iterdir():
            if path.name not in names:
                path.unlink()


class SavedRun:
    """A run that has ended, with the output that it had before a fault."""

    def __init__(self, cluster, directory, run_id=None):
        self.cluster = cluster
        self.directory = directory
        self.id = run_id or cluster.submit_run(*SHORT_RUN, "--wait")
        self.expected_output = self.fetch_output("before")
        manifest = read_json(directory / "before/manifest.json")
        self.trace_name = manifest["segments"][0]["traces"][0]["name"]
        wait_until(lambda: cluster.get_cluster_status()["under_replicated_objects"] == 0)

    def fetch_output(self, directory_name):
        output_directory = self.directory / directory_name
        self.cluster.run_command("fetch", self.id, "--output", output_directory)
        packets = run_orbitwarp("export", output_directory, "packets").stdout
        return read_files(output_directory / "stats"), packets

    def list_trace_copies(self):
        return self.cluster.list_copies(self.id, self.trace_name)

    def check_output(self):
        assert self.fetch_output("after") == self.expected_output
