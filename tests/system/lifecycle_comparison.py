"""Compares cluster runs of random scenarios with one process, through random cluster operations.

One scenario in four runs in time ranges. The others have a congestion-control plugin, a schedule
and often applications, and may have mirrors. A run is held at a few epochs. At each, it is fetched,
and then switched or branched, or it loses a worker, a node, its leader or all copies of a trace. It
may then be cancelled and completed by a branch. Last, an interval is replayed.
"""

import random
import signal
import sys
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path

from branch_comparison import ChangeGenerator, export_rows
from congestion_comparison import add_congestion_control
from cut_comparison import TIMED_TABLES, assert_equal_results, assert_saved_part_is_final
from halo_comparison import allow_most_divisions
from inspection import read_json, read_results
from loopback_cluster import FailpointCluster
from plugin_comparison import build_arbitrary_library
from process_signals import send_signal
from program import run_orbitwarp, wait_until
from random_scenarios import count_satellites, write_random_scenario
from reference_comparison import draw_cut_failpoints, draw_halo_failpoints, draw_layout, main
from time_range_comparison import draw_range_layout, write_range_scenario

CLUSTER_SIZE = 4
OPERATION_COUNT = 3
KEEP_OPTION = "--keep-interval-s=0.001"


def add_schedule(settings):
    changes = ChangeGenerator(settings["seed"], settings)
    at_s = changes.uniform(0.1, 0.9) * settings["duration_s"]
    table = {"at_s": round(at_s, 6)}
    for assignment in changes.draw_routing()[:1] + changes.draw_handover():
        key, value = assignment.split("=")
        table[key] = value
    settings["schedule"] = [table]


class HeldRun:
    """A cluster run whose workers wait before `hold_epoch`."""

    def __init__(self, cluster, directory, scenario, settings, generator, uses_ranges):
        self.cluster = cluster
        self.directory = directory
        self.settings = settings
        self.generator = generator
        self.uses_ranges = uses_ranges
        self.reference = directory / "reference"
        self.failpoints = draw_halo_failpoints(generator) + draw_cut_failpoints(generator)
        self.failpoints.append("add_mirrors_at_once")
        self.epoch_ns = round(settings["epoch_s"] * 1e9)
        epoch_count = round(settings["duration_s"] / settings["epoch_s"])
        self.hold_epochs = sorted(generator.sample(range(1, epoch_count), OPERATION_COUNT))
        self.branch_ids = []
        run_orbitwarp("run", scenario, "--processes=1", "--output", self.reference)
        self.set_failpoints()
        self.id = cluster.submit_run(scenario, *self.draw_options(), KEEP_OPTION)

    def draw_options(self):
        machine_count = min(2, count_satellites(self.settings["shells"]))
        if self.uses_ranges:
            options = draw_range_layout(self.generator, self.settings, [1, 2, 2, 3], machine_count)
            return [f"--machines={machine_count}", *options]
        options = draw_layout(self.generator, self.settings, machine_count)
        mirrors = ["--mirrors"] if machine_count > 1 and self.generator.random() < 0.5 else []
        return [f"--machines={machine_count}", *options, *mirrors]

    def set_failpoints(self, *names):
        holds = [f"before_epoch_{epoch}" for epoch in self.hold_epochs]
        self.cluster.set_failpoints([*self.failpoints, *holds, *names])

    def get_status(self, run_id=None):
        status = self.cluster.get_run_status(run_id or self.id)
        assert status["state"] != "failed", status
        return status

    def wait_for_hold(self):
        # The commit of the epoch before the hold needs the workers' next step.
        least_ns = max((self.hold_epochs[0] - 2) * self.epoch_ns, 0)

        def is_held():
            status = self.get_status()
            return status["workers"] and status["committed_ns"] >= least_ns

        wait_until(is_held)

    def read_log(self):
        return self.cluster.run_command("logs", self.id).stdout

    def switch_nodes(self):
        if self.get_status()["committed_ns"] == 0:
            return
        indices = self.generator.sample(range(CLUSTER_SIZE), self.generator.randint(1, 2))
        earlier_count = self.read_log().count("suspending: ")
        self.set_failpoints(f"switch_to_nodes={sum(1 << index for index in indices)}")
        # The run may already have these nodes, or have too few processes for them.
        with suppress(AssertionError):
            wait_until(lambda: self.read_log().count("suspending: ") > earlier_count, timeout_s=4)

    def kill_worker(self):
        workers = self.get_status()["workers"]
        pids = [worker["pid"] for worker in self.generator.sample(workers, min(len(workers), 1))]
        send_signal(pids, signal.SIGKILL, "machine")

    def restart_node(self, name):
        self.cluster.kill_nodes(name)
        self.cluster.start_nodes()

    def restart_random_node(self):
        self.restart_node(f"local-{self.generator.randrange(CLUSTER_SIZE)}")

    def restart_leader(self):
        self.restart_node(self.cluster.get_cluster_status()["leader"])

    def fetch_run(self, run_id, name):
        output = self.directory / name
        self.cluster.run_command("fetch", run_id, "--output", output, "--checkpoints")
        manifest = read_json(output / "manifest.json")
        objects = [*manifest["statistics"]]
        objects += [trace for segment in manifest["segments"] for trace in segment["traces"]]
        for kept in manifest.get("kept_checkpoints", []):
            objects += kept["statistics"] + kept["checkpoints"]
        names = {path.name for path in (output / "objects").iterdir()}
        assert names == {item["name"] for item in objects}, "fetch left unreferenced objects"
        return output

    def check_saved_part(self):
        output = self.fetch_run(self.id, "run")
        if read_json(output / "manifest.json")["committed_ns"] > 0:
            assert_saved_part_is_final(output, self.reference)

    def lose_object(self):
        """Removes all copies of a saved object, and waits for the recomputation."""
        names = sorted(path.name for path in (self.fetch_run(self.id, "run") / "objects").iterdir())
        # Held branches can occupy the cores that the recomputation needs.
        if not names or self.branch_ids:
            return
        earlier_count = self.read_log().count("recomputing it")
        name = self.generator.choice([name for name in names if name.endswith(".trace")])
        for path in self.cluster.list_copies(self.id, name):
            path.unlink()
        wait_until(lambda: self.read_log().count("recomputing it") > earlier_count)
        wait_until(lambda: "recomputing" not in self.get_status()["reason"])
        self.check_saved_part()

    def start_branch(self):
        at_s = self.generator.randint(0, self.get_status()["committed_ns"] // 1000) / 1e6
        options = ["--from", self.id, f"--at-s={at_s}", *self.draw_options(), KEEP_OPTION]
        self.branch_ids.append(self.cluster.submit_run(*options))

    def check_replay(self, run_id):
        committed_ms = self.get_status(run_id)["committed_ns"] // 10**6
        if committed_ms == 0:
            return
        from_ms = self.generator.randrange(committed_ms)
        to_ms = self.generator.randint(from_ms + 1, committed_ms)
        times = [f"--from-s={from_ms / 1000}", f"--to-s={to_ms / 1000}"]
        output = self.directory / f"replay-{run_id}"
        options = self.generator.choice([["--locally"], self.draw_options()])
        options = [option for option in options if not option.startswith("--time-ranges")]
        self.cluster.run_command("replay", run_id, *times, *options, "--output", output)
        for table in TIMED_TABLES[:2]:
            assert export_rows(output, table) == export_rows(self.reference, table, *times), table

    def apply_operations(self):
        operations = [self.switch_nodes, self.switch_nodes, self.kill_worker, self.lose_object]
        operations += [self.restart_random_node, self.restart_leader, self.start_branch]
        is_cancelled = self.generator.random() < 0.3
        while self.hold_epochs:
            self.wait_for_hold()
            self.check_saved_part()
            self.generator.choice(operations)()
            if is_cancelled and len(self.hold_epochs) == 1:
                self.cluster.run_command("cancel", self.id)
                self.generator.choice([self.lose_object, self.check_saved_part])()
                self.start_branch()
            self.hold_epochs.pop(0)
            self.set_failpoints()
        self.check_replay(self.id)
        return self.branch_ids if is_cancelled else [self.id, *self.branch_ids]

    def check_result(self, run_id):
        wait_until(lambda: self.get_status(run_id)["state"] == "finished")
        output = self.fetch_run(run_id, "run" if run_id == self.id else run_id)
        run_orbitwarp("verify", output)
        assert_equal_results(output, read_results(self.reference))
        names = {path.name for path in (output / "objects").iterdir()}

        def has_only_listed_objects():
            paths = self.cluster.list_copies(run_id, "*.[tsc][rth][aae]*")
            return {path.name for path in paths} == names

        wait_until(has_only_listed_objects)
        assert all(len(self.cluster.list_copies(run_id, name)) >= 2 for name in names)


def compare_lifecycle(library, directory, seed, is_dense=False, cluster=None, **features):
    assert cluster is None, "each scenario starts a cluster of its own"

    def edit_settings(settings):
        allow_most_divisions(settings)
        add_congestion_control(library, settings)
        add_schedule(settings)

    generator = random.Random(f"lifecycle {seed}")
    uses_ranges = seed % 4 == 0
    if uses_ranges:
        scenario, settings = write_range_scenario(directory, seed, is_dense, generator, **features)
    else:
        scenario, settings = write_random_scenario(
            directory, seed, is_dense, edit_settings=edit_settings, **features
        )
    with FailpointCluster(directory, CLUSTER_SIZE) as cluster:
        run = HeldRun(cluster, directory, scenario, settings, generator, uses_ranges)
        for run_id in run.apply_operations():
            run.check_result(run_id)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as project:
        plugin = build_arbitrary_library(Path(project), "congestion")
        sys.exit(main(partial(compare_lifecycle, plugin), __doc__))
