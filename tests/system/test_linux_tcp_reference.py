"""TCP's goodput against a value that bench/validation/validate_linux_tcp.py measured with Linux."""

import importlib
from argparse import Namespace
from statistics import mean

import pytest
from program import REPOSITORY

import orbitwarp


# The rates are those of docs/validation.md.
@pytest.mark.release_only
@pytest.mark.parametrize(
    "case, linux_mbps",
    [
        (("random", "cubic", "alone"), 31.17),
        (("least_loaded", "bbr", "two_way"), 11.26),
    ],
)
def test_goodput_agrees_with_linux(tmp_path, monkeypatch, case, linux_mbps):
    monkeypatch.syspath_prepend(REPOSITORY / "bench/validation")
    validation = importlib.import_module("validate_linux_tcp")
    scenarios = validation.write_scenarios(
        Namespace(constellation="walker", output=tmp_path),
        validation.Case(*case),
    )
    runs = [orbitwarp.run(path, path.with_suffix(""), processes=1) for path in scenarios]
    totals = [run.read_summary()["total"] for run in runs]
    goodput_mbps = mean(total["goodput_bps"] / total["flows"] for total in totals) / 1e6
    assert goodput_mbps == pytest.approx(linux_mbps, rel=validation.TOLERANCE)
