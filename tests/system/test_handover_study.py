"""The worked study in examples/."""

import os
import sys

import pytest
from program import REPOSITORY, run_orbitwarp
from studies import write_scenario

pytestmark = pytest.mark.release_only


def test_changes_by_flow_include_the_median(tmp_path):
    arguments = [REPOSITORY / "examples/handover_study.py", write_scenario(tmp_path), "study"]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")}
    result = run_orbitwarp(*arguments, program=sys.executable, env=environment, cwd=tmp_path)
    assert "50%" in result.stdout.partition("Change of a flow's mean delay")[2]
