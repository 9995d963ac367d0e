"""Workers and plugins that end or pause in unusual ways."""

import ctypes
import os
import re

import pytest
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from plugin_projects import build_forwarding_plugin, build_new_plugin
from program import run_orbitwarp, wait_until

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207


@pytest.mark.parametrize(
    "statement, cause", [("std::exit(0)", "status 0"), ("abort()", "signal 6")]
)
def test_plugin_that_always_ends_its_worker_fails_after_five_starts(tmp_path, statement, cause):
    # The delay lets a start commit its first two epochs.
    condition = 'context.time_ns > 30 * kSecond && std::system("sleep 0.5") == 0'
    scenario = build_forwarding_plugin(
        tmp_path / "plugin", f"if ({condition}) {statement}; return context.planned_port;"
    )
    options = ["--set=duration_s=40", "--set=epoch_s=1", "--checkpoint-interval-s=600"]
    result = run_orbitwarp("run", scenario, *options, f"--output={tmp_path}/run", expected_status=1)
    expected = r"crashed 5 times without passing the checkpoint after epoch ([1-9]|10); last cause"
    assert re.search(f"{expected}.*{cause}", result.stderr), result.stderr


def test_worker_that_a_debugger_holds_halts_its_run_until_the_replay(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        run_id = cluster.submit_run(*LONG_RUN)
        cluster.wait_for_commit(run_id)
        pid = cluster.get_run_status(run_id)["workers"][0]["pid"]
        ptrace = ctypes.CDLL(None).ptrace
        if ptrace(PTRACE_SEIZE, pid, None, None) != 0:
            pytest.skip("this user may not trace its processes")
        assert ptrace(PTRACE_INTERRUPT, pid, None, None) == 0
        wait_until(lambda: str(pid) in cluster.get_run_status(run_id)["reason"])
        assert cluster.get_run_status(run_id)["state"] == "halted"
        wait_until(lambda: cluster.get_run_status(run_id)["restarts"] == 1)
        os.waitpid(pid, 0)
        cluster.wait_for_commit(run_id, cluster.get_run_status(run_id)["committed_ns"])


def test_long_exception_message_fails_only_its_run(tmp_path):
    statement = "throw std::runtime_error(std::string(2'000'000, 'x'));"
    signature = "plan_routes(RoutingContext& context) override {"
    replacement = (signature, signature + statement)
    scenario = build_new_plugin(tmp_path / "plugin", "routing", [replacement])
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run_id = cluster.submit_run(scenario)
        cluster.wait_for_state(run_id, "failed")
        assert 1000 < cluster.get_run_status(run_id)["reason"].count("x") <= 4096
        cluster.submit_run(*SHORT_RUN, "--wait")
