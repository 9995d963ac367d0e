"""TCP's goodput against a value that bench/validation/validate_linux_tcp.py measured with Linux."""

import importlib
from argparse import Namespace
from statistics import mean

import pytest
from program import REPOSITORY

import orbitwarp

# From docs/validation.md. It was measured on a busy machine.
LINUX_GOODPUT_MBPS = 27.30


@pytest.mark.release_only
@pytest.mark.xfail(
    reason="with random handovers, CUBIC's goodput is more than 10% above that measured with Linux",
    raises=AssertionError,
    strict=True,
)
def test_cubic_with_random_handovers_agrees_with_linux(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY / "bench/validation")
    validation = importlib.import_module("validate_linux_tcp")
    scenarios = validation.write_scenarios(
        Namespace(constellation="walker", output=tmp_path),
        validation.Case("random", "cubic", "alone"),
    )
    runs = [orbitwarp.run(path, path.with_suffix(""), processes=1) for path in scenarios]
    goodput_mbps = mean(run.read_summary()["total"]["goodput_bps"] for run in runs) / 1e6
    assert goodput_mbps == pytest.approx(LINUX_GOODPUT_MBPS, rel=validation.TOLERANCE)
