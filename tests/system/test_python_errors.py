"""Unusual arguments and faults of the Python package."""

import io
import os
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
from program import REPOSITORY, SCENARIOS

import orbitwarp
from orbitwarp import _cluster
from orbitwarp._program import call_program, format_value

pytestmark = pytest.mark.release_only

SCENARIO = SCENARIOS / "small.toml"
SETTINGS = {"duration_s": 1}


@pytest.fixture
def mock_program(tmp_path, monkeypatch):
    """The path of an executable that replaces the program. The test writes its content."""
    path = tmp_path / "program"
    path.touch(0o755)
    monkeypatch.setenv("ORBITWARP_PROGRAM", str(path))
    return path


@pytest.mark.parametrize("statement", ["pass", "sys.stderr = None", "sys.stderr.close()"])
def test_call_returns_if_standard_error_is_not_writable(mock_program, statement):
    # More output than a pipe buffers.
    mock_program.write_text("#!/bin/sh\nexec seq 100000 >&2\n")
    script = f"import sys, orbitwarp; {statement}; print(orbitwarp.run('a', 'b').directory.name)"
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as broken_pipe:
        result = subprocess.run(
            [sys.executable, "-c", script],
            stdout=subprocess.PIPE,
            stderr=broken_pipe,
            env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")},
            timeout=60,
        )
    assert result.stdout == b"b\n"


def test_error_has_the_message_if_standard_error_is_closed(mock_program, monkeypatch):
    mock_program.write_text("#!/bin/sh\necho progress >&2\necho cause >&2\nexit 2\n")
    monkeypatch.setattr(sys, "stderr", io.StringIO())
    sys.stderr.close()
    with pytest.raises(orbitwarp.InputError, match="cause"):
        call_program("run", quiet=False)


def test_output_may_be_any_path_like(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "run").mkdir()
    (entry,) = os.scandir(tmp_path)
    run = orbitwarp.run(SCENARIO, entry, settings=SETTINGS, processes=1, quiet=True)
    assert os.listdir() == ["run"] and run.read_summary()["finished"]


@pytest.mark.parametrize(
    "value, expected",
    [
        (np.array([[1, 2], [3, 4]]), "[[1, 2], [3, 4]]"),
        (np.array([0.1, 2], np.float32), "[0.1, 2.0]"),
        (pd.Series(["A", "b"]), '["A", "b"]'),
    ],
)
def test_array_setting_is_a_list(value, expected):
    assert format_value(value) == expected


@pytest.mark.parametrize(
    "options, message",
    [({"settings": {"name": "x" * 2**22}}, "scenario file"), ({"sync": "a\0"}, "null byte")],
    ids=["too_long", "null_byte"],
)
def test_argument_that_the_system_refuses_is_input_error(tmp_path, options, message):
    with pytest.raises(orbitwarp.InputError, match=message):
        orbitwarp.run(SCENARIO, tmp_path / "run", **options)


def test_program_that_is_not_executable_raises(mock_program, tmp_path):
    mock_program.chmod(0o644)
    with pytest.raises(orbitwarp.OrbitWarpError, match="Permission denied"):
        orbitwarp.run(SCENARIO, tmp_path / "run")


@pytest.mark.parametrize(
    "read_file, name",
    [
        (lambda path: orbitwarp.Run(path).read_summary(), "stats/summary.json"),
        (lambda path: orbitwarp.Run(path).read_execution(), "run.json"),
        (lambda path: orbitwarp.Run(path).read_statistics("flows"), "stats/flows.csv"),
        (lambda path: orbitwarp.Sweep(path).list_runs(), "sweep.json"),
    ],
)
def test_missing_or_empty_file_raises_with_its_name(tmp_path, read_file, name):
    with pytest.raises(orbitwarp.InputError, match=name):
        read_file(tmp_path)
    (tmp_path / "stats").mkdir()
    (tmp_path / name).touch()
    with pytest.raises(orbitwarp.OrbitWarpError, match=name):
        read_file(tmp_path)


def test_invalid_chunk_rows_is_input_error(tmp_path):
    with pytest.raises(orbitwarp.InputError, match="chunk_rows"):
        next(orbitwarp.Run(tmp_path).read_chunks("packets", chunk_rows=0))


@pytest.mark.parametrize("values", ["abc", {"a": 1}, 3])
def test_vary_refuses_a_single_value(tmp_path, values):
    with pytest.raises(orbitwarp.InputError, match=r"vary\['name'\]: expected a list"):
        orbitwarp.sweep(SCENARIO, tmp_path / "sweep", vary={"name": values}, settings=SETTINGS)
    assert not (tmp_path / "sweep").exists()


@pytest.mark.parametrize("control", ["handover", "routing"])
def test_ragged_action_is_input_error(control):
    with orbitwarp.Environment(SCENARIO, control, settings=SETTINGS, processes=1) as environment:
        environment.reset(seed=1)
        with pytest.raises(orbitwarp.InputError, match="invalid action"):
            environment.step([[0, 1], [0]])


def test_first_episode_has_the_configured_seed_after_np_random_is_read():
    pytest.importorskip("gymnasium")
    seeds = []
    for reads_generator in (False, True):
        settings = SETTINGS | {"seed": 7}
        with orbitwarp.Environment(SCENARIO, settings=settings, processes=1) as environment:
            if reads_generator:
                environment.np_random.random()
            seeds.append([environment.reset()[1]["seed"] for _ in range(2)])
    assert seeds[0] == seeds[1] and seeds[0][0] == 7 != seeds[0][1]


def test_wait_times_out_if_the_cluster_does_not_answer(mock_program, monkeypatch):
    mock_program.write_text("#!/bin/sh\nexec sleep 30\n")
    monkeypatch.setattr(_cluster, "_MIN_STATUS_TIMEOUT_S", 0)
    with pytest.raises(TimeoutError, match="timeout_s=0.1"):
        orbitwarp.wait(orbitwarp.Submission("run-1"), timeout_s=0.1)
