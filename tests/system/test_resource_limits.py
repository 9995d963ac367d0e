"""Limits that batch systems and containers set."""

import json
import subprocess

import pytest
from inspection import read_json
from program import PROGRAM, SCENARIOS, run_orbitwarp

SMALL_RUN = [SCENARIOS / "small.toml", "--set=duration_s=5"]


# AddressSanitizer reserves terabytes.
@pytest.mark.release_only
def test_small_scenario_needs_little_address_space(tmp_path):
    limited = [f"--as={4 << 30}", PROGRAM]
    run_orbitwarp(*limited, "check", *SMALL_RUN, program="prlimit")
    options = ["--processes=2", "--output", tmp_path]
    run_orbitwarp(*limited, "run", *SMALL_RUN, *options, program="prlimit")
    assert read_json(tmp_path / "run.json")["restarts"] == 0


def test_cpu_quota_limits_the_default_process_count(tmp_path):
    (tmp_path / "cgroup").write_text("0::/job\n")
    (tmp_path / "mountinfo").write_text(f"1 1 0:1 / {tmp_path} rw - cgroup2 cgroup2 rw\n")
    (tmp_path / "job").mkdir()
    (tmp_path / "job/cpu.max").write_text("150000 100000\n")
    script = 'for name in cgroup mountinfo; do mount --bind $name /proc/$$/$name; done; exec "$@"'
    command = [PROGRAM, "check", *SMALL_RUN, "--set=traffic.peer.rate_pps=1000", "--json"]
    output = subprocess.check_output(
        ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh", *command], cwd=tmp_path
    )
    estimate = json.loads(output)
    assert estimate["packet_events"] > 1e6 and estimate["processes"] == 1
