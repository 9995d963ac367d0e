"""Checks branches and replays of seeded random scenarios.

A branch must equal a run of its scenario from time 0, which must equal the reference simulator, and
its past must be that of its parent. A replay must have the rows of a fully sampled run.
"""

import random
import shutil
import sys

import plugin_comparison
from congestion_comparison import add_congestion_control
from cut_comparison import TIMED_TABLES, assert_equal_results
from inspection import read_files, read_json, read_results
from program import run_orbitwarp
from random_scenarios import (
    HANDOVER_SCHEMES,
    ROUTING_SCHEMES,
    ScenarioGenerator,
    count_satellites,
    format_toml,
    write_random_scenario,
)
from reference_comparison import (
    compare_with_reference,
    draw_cut_failpoints,
    draw_halo_failpoints,
    draw_layout,
    main,
    run_with_failpoints,
)

CENTRAL_SCHEMES = [*ROUTING_SCHEMES, "gateway_spread", "min_max_utilization"]
DISTRIBUTED_SCHEMES = ["link_state", "elb", "geographic", "fast_reroute"]
KEEP_ALL = ["--keep-interval-s=0.001", "--checkpoint-interval-s=0"]


class ChangeGenerator(ScenarioGenerator):
    """Draws the overrides of branches of the random scenario with `settings`."""

    def __init__(self, seed, settings):
        super().__init__(seed)
        self.settings = settings
        self.epoch_ms = round(settings["epoch_s"] * 1000)
        self.duration_ms = round(settings["duration_s"] * 1000)
        self.at_ms = 0
        self.table_count = 0
        self.has_plugin = settings["routing"]["scheme"] in plugin_comparison.CENTRAL_SCHEMES
        self.has_notices = "plugins" in settings and not self.has_plugin
        self.has_agents = settings["routing"]["scheme"] in DISTRIBUTED_SCHEMES

    def draw_time_s(self):
        """Often the time of the branch itself, when packets are already queued."""
        offset_ms = self.choice([0, 0.001, self.epoch_ms / 3, self.uniform(0, 3 * self.epoch_ms)])
        return round((self.at_ms + offset_ms) / 1000, 9)

    def draw_interval(self):
        start_s = self.draw_time_s()
        length_s = self.epoch_ms * self.choice([0.0001, 0.3, 2, 100]) / 1000
        return {"start_s": start_s, "stop_s": round(start_s + length_s, 9)}

    def delay_table(self, table):
        """Senders get notice of the handovers of a boundary during the epoch before it."""
        for key in ("start_s", "stop_s"):
            if table.get(key) is not None:
                table[key] = round(table[key] + self.epoch_ms / 1000, 9)

    def draw_routing(self):
        if self.has_agents:
            return []
        # An agent of a long ring floods for minutes, and so does one of a long run.
        is_small = count_satellites(self.settings["shells"]) < 200 and self.epoch_ms < 5000
        schemes = CENTRAL_SCHEMES + is_small * DISTRIBUTED_SCHEMES
        scheme = self.choice(plugin_comparison.CENTRAL_SCHEMES if self.has_plugin else schemes)
        self.has_agents = scheme in DISTRIBUTED_SCHEMES
        return [f"routing.scheme={scheme}", f"routing.multipath.stretch={self.choice([1.2, 2])}"]

    def draw_handover(self):
        key = self.choice(["handover.scheme", "handover.scheme", "gateways.handover"])
        return [f"{key}={self.choice(HANDOVER_SCHEMES + self.has_plugin * 9 * ['arbitrary'])}"]

    def draw_failure(self):
        node_count = count_satellites(self.settings["shells"]) + 4
        links = {**self.draw_interval(), "laser_fraction": 0.3}
        table = self.choice([self.draw_downtime(node_count), self.draw_downtime(node_count), links])
        table["detection_s"] = self.epoch_ms * self.choice([0, 0.2, 1]) / 1000
        if self.has_notices:
            self.delay_table(table)
        return [f"failures+={format_toml(table)}"]

    def draw_outage(self):
        # A congestion control may be told of the next boundary's handovers.
        start_s = (self.at_ms // self.epoch_ms + 2) * self.epoch_ms / 1000
        return [f"outages+={format_toml({'start_s': start_s, 'satellite_fraction': 0.2})}"]

    def draw_new_traffic(self):
        self.table_count += 1
        table = self.draw_traffic(f"-added{self.table_count}") | self.draw_interval()
        if self.random() < 0.3:
            keys = ("name", "pattern", "flows", "pairs", "start_s")
            table = {key: table.get(key) for key in keys}
            table |= {"application": self.choice(["web", "call"]), "think_s": 0.01}
        # A copy, so that these draws do not change the other tables.
        generator = random.Random(hash(self.getstate()[1]))
        table["priority"] = generator.choice([None, 3])
        if table.get("protocol") == "tcp":
            table["ecn"] = generator.random() < 0.5
            if self.has_notices:
                lead_ns = generator.choice([0, 1, self.epoch_ms * 10**6])
                table |= {"congestion_control": "arbitrary", "arbitrary": {"lead_ns": lead_ns}}
        return [f"traffic+={format_toml(table)}"]

    def draw_later_tables(self):
        """Changes or disables the tables of the first parent that have not started."""
        changes = []
        for key in ("failures", "traffic"):
            for index, table in enumerate(self.settings[key]):
                if table.get("start_s", 0) * 1000 < self.at_ms or self.table_count > 0:
                    continue
                if self.has_notices and key == "failures":
                    continue
                table |= self.choice([self.draw_interval(), {"start_s": 1e6, "stop_s": 1e6}])
                changes += [f"{key}.{index}.{name}={table[name]}" for name in ("start_s", "stop_s")]
                if key == "traffic":
                    changes.append(f"traffic.{index}.packet_bytes=777")
        return changes

    def draw_duration(self):
        self.duration_ms += self.epoch_ms * self.choice([-1, 2.5])
        self.duration_ms = max(self.duration_ms, self.at_ms, 3 * self.epoch_ms)
        return [f"duration_s={self.duration_ms / 1000}"]

    def draw_branch(self):
        """Returns the time of the next branch, which is not before the last, and its overrides."""
        time_ms = self.uniform(max(self.at_ms, self.epoch_ms), self.duration_ms)
        boundary_ms = time_ms // self.epoch_ms * self.epoch_ms
        self.at_ms = max(self.at_ms, self.choice([int(time_ms), boundary_ms, boundary_ms]))
        draws = [self.draw_later_tables, self.draw_routing, self.draw_handover, self.draw_failure]
        draws += [self.draw_outage, self.draw_duration]
        draws += [] if self.has_plugin else [self.draw_new_traffic]
        changes = [change for draw in draws if self.random() < 0.5 for change in draw()]
        return self.at_ms / 1000, changes


def run_on_random_layout(generator, settings, *arguments):
    failpoints = draw_halo_failpoints(generator) + draw_cut_failpoints(generator)
    layout = [option for option in draw_layout(generator, settings) if option not in KEEP_ALL]
    result = run_with_failpoints(failpoints, *arguments, *layout)
    assert result.returncode == 0, (result.stderr.splitlines()[-1], arguments)
    return result


def export_rows(directory, table, *options):
    return run_orbitwarp("export", directory, table, *options).stdout


def assert_replay_has_all_rows(directory, sparse_run, full_run, generator, settings):
    """The two runs differ only in their samples."""
    duration_ms = read_json(full_run / "manifest.json")["duration_ns"] // 10**6
    from_ms = generator.randrange(duration_ms)
    to_ms = from_ms + generator.choice([1, generator.randint(1, duration_ms)])
    times = [f"--from-s={from_ms / 1000}", f"--to-s={to_ms / 1000}"]
    flows = generator.choice([[], [], [f"--flow={generator.randrange(4)}"]])
    output = directory / "replay"
    arguments = [sparse_run, *times, *flows, "--output", output]
    run_on_random_layout(generator, settings, "replay", *arguments)
    for table in TIMED_TABLES:
        options = [] if table in ("packets", "hops") else flows
        expected_rows = export_rows(full_run, table, *times, *flows)
        assert export_rows(output, table, *options) == expected_rows, table
    assert export_rows(output, "handovers") == export_rows(full_run, "handovers", *times)
    run_orbitwarp("explain", output)
    run_orbitwarp("explain", output, "--flow=0")


def compare_random_branches(
    directory, seed, is_dense=False, cluster=None, library=None, congestion_library=None, **features
):
    """Returns the number of branches that started from a checkpoint.

    `library` and `congestion_library` are the plugins with the arbitrary schemes.
    """
    assert cluster is None, "test_cluster_branches.py has the branches of a cluster"
    generator = random.Random(f"branch {seed}")

    def choose_scheme(settings):
        is_small = count_satellites(settings["shells"]) < 200 and settings["epoch_s"] < 5
        if congestion_library:
            add_congestion_control(congestion_library, settings)
        elif library:
            scheme = generator.choice(plugin_comparison.CENTRAL_SCHEMES)
            plugin_comparison.select_central_scheme(library, scheme, seed, settings)
        elif is_small and generator.random() < 0.25:
            settings["routing"]["scheme"] = generator.choice(DISTRIBUTED_SCHEMES)

    scenario, settings = write_random_scenario(
        directory, seed, is_dense, edit_settings=choose_scheme, **features
    )
    changes = ChangeGenerator(seed, settings)
    parent = directory / "parent"
    run_on_random_layout(generator, settings, "run", scenario, *KEEP_ALL, "--output", parent)
    inherited_count = 0
    for generation in range(2):
        at_s, overrides = changes.draw_branch()
        parent_files = read_files(parent)
        branch = directory / f"branch{generation}"
        arguments = ["--from", parent, f"--at-s={at_s}", *(f"--set={text}" for text in overrides)]
        run_on_random_layout(generator, settings, "run", *arguments, *KEEP_ALL, "--output", branch)
        inherited_count += "origin" in read_json(branch / "manifest.json")
        assert read_files(parent) == parent_files
        for table in TIMED_TABLES:
            past = [table, f"--to-s={at_s}"]
            assert export_rows(branch, *past) == export_rows(parent, *past), (table, arguments)
        shutil.rmtree(parent)
        scheduled = directory / f"scheduled{generation}"
        run_on_random_layout(generator, settings, "run", branch, "--output", scheduled)
        assert_equal_results(branch, read_results(scheduled))
        parent = branch
    compare_with_reference(parent, parent)

    sparse_run = directory / "sparse"
    keys = ("packet_sample", "hop_sample")
    samples = [f"--set=output.{key}={generator.choice([0, 3])}" for key in keys]
    arguments = ["--from", parent, f"--at-s={settings['epoch_s']}", *samples, *KEEP_ALL]
    run_on_random_layout(generator, settings, "run", *arguments, "--output", sparse_run)
    run_orbitwarp("verify", sparse_run)
    assert_replay_has_all_rows(directory, sparse_run, parent, generator, settings)
    return inherited_count


if __name__ == "__main__":
    sys.exit(main(compare_random_branches, __doc__))
