"""The tests ignore the settings of the user who runs them."""

import os
import subprocess
import sys

from program import REPOSITORY, SCENARIOS, run_orbitwarp


def test_sweep_runs_locally(tmp_path):
    run_orbitwarp("sweep", SCENARIOS / "small.toml", "--set=duration_s=0.1", "--output", tmp_path)
    assert (tmp_path / "report.html").is_file()


def test_tests_pass_with_a_cluster_in_the_environment(tmp_path):
    test = f"{__file__}::test_sweep_runs_locally"
    subprocess.run(
        [sys.executable, "-m", "pytest", "--basetemp", tmp_path / "inner", test],
        cwd=REPOSITORY,
        env=os.environ | {"ORBITWARP_CLUSTER": str(tmp_path / "absent.toml")},
        check=True,
    )
