"""The scheduling plugin runs every test once, shares fixtures and reserves cores."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from scheduling import count_dedicated_units, summarize_durations

SAMPLE_TESTS = """
import json, os, pathlib, pytest, time

@pytest.fixture(scope="module", params=["a", "b"])
def shared(request):
    return request.param

@pytest.fixture(autouse=True)
def record_process(request):
    record = {"pid": os.getpid(), "cores": sorted(os.sched_getaffinity(0))}
    with pathlib.Path(f"{request.node.name}.json").open("x") as file:
        json.dump(record, file)

@pytest.mark.parametrize("index", range(3))
def test_shared(shared, index): pass

@pytest.mark.wall_clock
def test_bounded():
    while not pathlib.Path("test_shared[a-0].json").exists():
        time.sleep(0.01)
"""


def test_parallel_session_shares_fixtures_and_reserves_cores(tmp_path):
    (tmp_path / "test_sample.py").write_text(SAMPLE_TESTS)
    options = ["-p", "scheduling", "--numprocesses=3", "--basetemp", tmp_path / "inner"]
    subprocess.run(
        [sys.executable, "-m", "pytest", *options],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parent)},
        timeout=600,
        check=True,
    )
    records = {path.stem: json.loads(path.read_text()) for path in tmp_path.glob("*.json")}
    assert len(records) == 7
    for parameter in "ab":
        assert len({records[f"test_shared[{parameter}-{index}]"]["pid"] for index in range(3)}) == 1
    cores = sorted(os.sched_getaffinity(0))
    actual_cores = [records[name]["cores"] for name in ("test_bounded", "test_shared[a-0]")]
    assert actual_cores == ([cores[:2], cores[2:]] if len(cores) >= 4 else [cores, cores])


@pytest.mark.parametrize(
    "dedicated_durations_s, shared_durations_s, core_count, expected_count",
    [
        ([], [], 32, 0),
        ([100] * 20, [1], 1, 0),
        ([100] * 20, [1], 2, 0),
        ([100] * 20, [1], 32, 15),
        ([100] * 20, [], 32, 16),
        ([100] * 3, [], 32, 3),
        ([1], [1000], 32, 1),
    ],
)
def test_both_kinds_of_tests_get_cores(
    dedicated_durations_s, shared_durations_s, core_count, expected_count
):
    count = count_dedicated_units(dedicated_durations_s, shared_durations_s, core_count)
    assert count == expected_count


def test_only_a_slow_parameter_set_has_its_own_duration():
    durations_s = {"f[1]": 0.2, "f[2]": 1.5, "f[3]": 30, "f_other": 3}
    assert summarize_durations(durations_s) == {"f": 2, "f[3]": 30, "f_other": 3}
