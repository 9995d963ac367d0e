"""A pytest plugin that schedules the tests of a parallel session, the longest first.

Tests that share a module-scoped fixture run on one worker, which sets the fixture up once. Tests
with the marker wall_clock run on dedicated cores. journal/test-time.md has the measurements.
"""

import itertools
import json
import math
import os
import statistics
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from xdist.scheduler import LoadGroupScheduling

RELEASE_DURATIONS_PATH = Path(__file__).with_name("durations.json")
# A test without a recorded duration starts before most others, since it may be long.
DEFAULT_DURATION_S = 10
LONG_RUNNING_DURATION_S = 60
# A parameter set that takes this much longer than the median of its function has its own entry.
OUTLIER_MARGIN_S = 5
# Above this duration, the tests of one fixture are divided among workers.
MAX_GROUP_DURATION_S = 40
DEDICATED_CORE_COUNT = 2
# The mean CPU time of the other tests, per second of their duration.
SHARED_CORE_USAGE = 0.7


@dataclass
class WorkUnit:
    """Tests that one worker runs in sequence."""

    items: list = field(default_factory=list)
    duration_s: float = 0
    dedicated_cores: list[int] = field(default_factory=list)

    def add_item(self, item, duration_s):
        self.items.append(item)
        self.duration_s += duration_s


def get_durations_path():
    """Sanitizers slow some tests by a factor of 10 and others not at all, so they have a file."""
    is_sanitized = Path(os.environ.get("ORBITWARP_BUILD_DIRECTORY", "")).name == "sanitize"
    name = "durations-sanitize.json" if is_sanitized else RELEASE_DURATIONS_PATH.name
    return RELEASE_DURATIONS_PATH.with_name(name)


def read_recorded_durations():
    """A test that the file of this build lacks has its duration of the release build."""
    release_durations_s = json.loads(RELEASE_DURATIONS_PATH.read_text())
    return release_durations_s | json.loads(get_durations_path().read_text())


def get_function_id(node_id):
    return node_id.partition("[")[0]


def predict_duration_s(item, recorded_durations_s):
    is_long_running = item.get_closest_marker("long_running")
    default_s = LONG_RUNNING_DURATION_S if is_long_running else DEFAULT_DURATION_S
    function_duration_s = recorded_durations_s.get(get_function_id(item.nodeid), default_s)
    return recorded_durations_s.get(item.nodeid, function_duration_s)


def find_fixture_key(item):
    """Returns equal keys for tests that can share module-scoped fixtures, and None without any."""
    definitions = item._fixtureinfo.name2fixturedefs
    names = [name for name in definitions if definitions[name][-1].scope == "module"]
    indices = item.callspec.indices if hasattr(item, "callspec") else {}
    return (item.path, *(indices[name] for name in names if name in indices)) if names else None


def create_shared_units(durations_s):
    """`durations_s` maps the tests to their durations."""
    units = []
    units_by_key = {}
    for item, duration_s in durations_s.items():
        key = find_fixture_key(item) or item
        unit = units_by_key.get(key)
        if unit is None or unit.duration_s + duration_s > MAX_GROUP_DURATION_S:
            unit = units_by_key[key] = WorkUnit()
            units.append(unit)
        unit.add_item(item, duration_s)
    return units


def count_dedicated_units(dedicated_durations_s, shared_durations_s, core_count):
    """Divides the cores so that both kinds of tests end at about the same time."""
    dedicated_core_s = DEDICATED_CORE_COUNT * sum(dedicated_durations_s)
    shared_core_s = SHARED_CORE_USAGE * sum(shared_durations_s)
    max_count = core_count // DEDICATED_CORE_COUNT
    if not dedicated_durations_s:
        return 0
    count = math.ceil(max_count * dedicated_core_s / (dedicated_core_s + shared_core_s))
    return max(min(count, len(dedicated_durations_s), max_count - bool(shared_durations_s)), 0)


def create_work_units(durations_s, cores):
    """Returns the units in the order of their start. With too few `cores`, none is dedicated."""
    bounded = [item for item in durations_s if item.get_closest_marker("wall_clock")]
    shared_durations_s = {item: durations_s[item] for item in durations_s if item not in bounded}
    unit_count = count_dedicated_units(
        [durations_s[item] for item in bounded], shared_durations_s.values(), len(cores)
    )
    core_iterator = iter(cores)
    dedicated_units = [
        WorkUnit(dedicated_cores=list(itertools.islice(core_iterator, DEDICATED_CORE_COUNT)))
        for _ in range(unit_count)
    ]
    if dedicated_units:
        for item in sorted(bounded, key=durations_s.get, reverse=True):
            min(dedicated_units, key=lambda unit: unit.duration_s).add_item(item, durations_s[item])
    shared_units = create_shared_units(shared_durations_s if dedicated_units else durations_s)
    return sorted(dedicated_units + shared_units, key=lambda unit: unit.duration_s, reverse=True)


def summarize_durations(durations_s):
    """Returns the content of durations.json for `durations_s`, which has one entry per test."""
    summary = {}
    for function_id, group in itertools.groupby(sorted(durations_s), get_function_id):
        node_ids = list(group)
        median_s = statistics.median_low(durations_s[node_id] for node_id in node_ids)
        summary[function_id] = math.ceil(median_s)
        for node_id in node_ids:
            if durations_s[node_id] > median_s + OUTLIER_MARGIN_S:
                summary[node_id] = math.ceil(durations_s[node_id])
    return summary


class DurationRecorder:
    def __init__(self):
        self.durations_s = defaultdict(float)

    def pytest_runtest_logreport(self, report):
        self.durations_s[report.nodeid.partition("@unit")[0]] += report.duration

    def pytest_sessionfinish(self):
        summary = summarize_durations(self.durations_s)
        get_durations_path().write_text(json.dumps(summary, indent=0) + "\n")


class CoreAllocator:
    """Pins a worker before each test. The dedicated cores of a unit are shared after its end."""

    def __init__(self, units, cores, session_directory):
        self.units = [unit for unit in units if unit.dedicated_cores]
        self.cores = cores
        self.session_directory = session_directory

    def get_end_marker_path(self, unit):
        return self.session_directory / f"core-{unit.dedicated_cores[0]}-released"

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_protocol(self, item):
        own_unit = next((unit for unit in self.units if item in unit.items), None)
        active_units = [unit for unit in self.units if not self.get_end_marker_path(unit).exists()]
        shared_cores = set(self.cores).difference(*(unit.dedicated_cores for unit in active_units))
        os.sched_setaffinity(0, own_unit.dedicated_cores if own_unit else shared_cores)
        yield
        if own_unit and item is own_unit.items[-1]:
            self.get_end_marker_path(own_unit).touch()


def pytest_addoption(parser):
    parser.addoption(
        "--record-durations",
        action="store_true",
        help="replace the recorded durations of this build with those of this session",
    )


def pytest_configure(config):
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


def pytest_xdist_make_scheduler(config, log):
    return LoadGroupScheduling(config, log)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Each worker computes the same units, after the deselection by -k and -m."""
    if not hasattr(config, "workerinput"):
        return
    recorded_durations_s = read_recorded_durations()
    durations_s = {item: predict_duration_s(item, recorded_durations_s) for item in items}
    cores = sorted(os.sched_getaffinity(0))
    units = create_work_units(durations_s, cores)
    # The base directory of each worker is in that of the session.
    config.pluginmanager.register(CoreAllocator(units, cores, Path(config.option.basetemp).parent))
    for index, unit in enumerate(units):
        if len(unit.items) > 1:
            for item in unit.items:
                # LoadGroupScheduling sends the tests with one such suffix to one worker.
                item._nodeid += f"@unit{index}"
    items[:] = [item for unit in units for item in unit.items]
