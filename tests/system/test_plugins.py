"""`orbitwarp schemes`, `plugin new` and `plugin test`, and plugins under `run`."""

import hashlib
import json
import re
import shutil
import subprocess

import pytest
from plugin_projects import build_forwarding_plugin, build_new_plugin
from program import REPOSITORY, SCENARIOS, run_orbitwarp

# By kSchemeApiVersion: the public headers without comments and whitespace. Never edit the entry of
# a released version.
API_HASHES = {
    2: "e246b62d07599824",
    3: "b7cb8e1977acd9e1",
    4: "b1514fff486cad96",
    5: "9bb8a0b4526891af",
    6: "e3dcbabf37b29c31",
}


def run_and_read_summary(scenario, output_directory, *arguments):
    run_orbitwarp("run", scenario, "--output", output_directory, "--processes", 1, *arguments)
    return json.loads((output_directory / "stats/summary.json").read_text())


def test_schemes_lists_built_in_schemes_with_options():
    listing = run_orbitwarp("schemes").stdout
    assert re.findall(r"^routing (\w+)", listing, re.MULTILINE) == [
        "elb", "fast_reroute", "gateway_spread", "geographic", "link_state",
        "load_aware", "min_hop", "min_max_utilization", "multipath", "queue_aware", "replay",
        "shortest_delay"
    ]
    assert "handover hysteresis (version 1, built-in)" in listing
    assert "topology grid" in listing
    assert "stretch = 1.1 (float of at least 1)" in listing


@pytest.mark.parametrize(
    "kind, default_setting",
    [
        ("routing", "routing.scheme=shortest_delay"),
        ("handover", "handover.scheme=highest_elevation"),
        ("topology", "lasers.topology=grid"),
    ],
)
def test_new_plugin_builds_and_changes_result(tmp_path, kind, default_setting):
    scenario = build_new_plugin(tmp_path / "my project", kind)
    assert f"{kind} custom (version 1, libcustom.so)" in run_orbitwarp("schemes", scenario).stdout
    summary = run_and_read_summary(scenario, tmp_path / "custom")
    default_summary = run_and_read_summary(scenario, tmp_path / "default", "--set", default_setting)
    assert summary["packets_delivered"] > 0.9 * summary["packets_created"]
    assert summary["digest"] != default_summary["digest"]
    run_orbitwarp("verify", tmp_path / "custom")


@pytest.mark.parametrize(
    "name, message",
    [("../x", "invalid NAME"), ("2x", "invalid NAME"), ("min_hop", "built-in routing scheme")],
)
def test_new_refuses_name(tmp_path, name, message):
    arguments = ["plugin", "new", "routing", name, "--output", tmp_path]
    assert message in run_orbitwarp(*arguments, expected_status=2).stderr
    assert not list(tmp_path.iterdir())


def test_new_overwrites_no_file(tmp_path):
    (tmp_path / "custom.cpp").write_text("edited")
    run_orbitwarp("plugin", "new", "routing", "custom", "--output", tmp_path, expected_status=2)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["edited"]


def test_schemes_refuses_file_that_is_not_plugin(tmp_path):
    scenario = tmp_path / "a.toml"
    scenario.write_text('plugins = ["other.so"]\n' + (SCENARIOS / "small.toml").read_text())
    (tmp_path / "other.so").write_text("text")
    error = run_orbitwarp("schemes", scenario, expected_status=2).stderr
    assert re.search(r"a\.toml:1: plugins.*: cannot load plugin", error)
    subprocess.run(["cc", "-shared", "-xc", "/dev/null", "-o", tmp_path / "other.so"], check=True)
    assert "registers no scheme" in run_orbitwarp("schemes", scenario, expected_status=2).stderr


def test_api_version_changes_with_the_public_headers():
    text = "".join(path.read_text() for path in sorted(REPOSITORY.glob("include/**/*.h")))
    version = int(re.search(r"kSchemeApiVersion = (\d+)", text)[1])
    api_hash = hashlib.sha256(re.sub(r"//.*|\s", "", text).encode()).hexdigest()[:16]
    assert API_HASHES.get(version) == api_hash, "increase kSchemeApiVersion and add its hash"


def test_plugin_of_another_api_version_is_refused(tmp_path, monkeypatch):
    header = shutil.copytree(REPOSITORY / "include", tmp_path / "include") / "orbitwarp/scheme.h"
    header.write_text(re.sub(r"(?<=kSchemeApiVersion = )\d+", "999", header.read_text()))
    monkeypatch.setenv("CXXFLAGS", f"-I{tmp_path / 'include'}")
    scenario = build_new_plugin(tmp_path / "plugin", "handover")
    assert "API version 999" in run_orbitwarp("schemes", scenario, expected_status=2).stderr


def test_plugin_test_catches_static_counter_in_planning(tmp_path):
    # Node 400 is a terminal. It loses its link at the third choice, unless a restart resets the
    # counter. The steady start makes those choices before epoch 0, and no restart repeats it.
    statement = "selection.select_best_satellites("
    counter = "static int count = 0; if (selection.get_site() == 400 && ++count > 2) return;"
    scenario = build_new_plugin(tmp_path, "handover", [(statement, counter + statement)])
    for steady_start, epoch in [("false", 2), ("true", 1)]:
        setting = f"--set=handover.steady_start={steady_start}"
        error = run_orbitwarp("plugin", "test", scenario, setting, expected_status=1).stderr
        assert f"epoch {epoch}, node 400: only one run links it" in error


def test_plugin_test_names_the_link_instead_of_a_packet_in_its_queue(tmp_path):
    # Node 400 keeps its link in epoch 3 only if a restart resets the counter.
    statement = "selection.select_best_satellites("
    counter = """void begin_epoch(const HandoverContext& context) override {
      if (context.get_epoch() > 0) ++count;
    }
    int count = 0;
    private:"""
    condition = "if (selection.get_site() == 400 && count > 2) return;"
    replacements = [("private:", counter), (statement, condition + statement)]
    scenario = build_new_plugin(tmp_path, "handover", replacements)
    flow = 'name="a", pattern="pairs", pairs=[["terminal-92", "gateway-0"]], rate_pps=10'
    settings = ["--set=terminals.uplink_mbps=0.02", f"--set=traffic=[{{{flow}}}]"]
    settings.append("--set=epoch_s=1")
    error = run_orbitwarp("plugin", "test", scenario, *settings, expected_status=1).stderr
    assert "epoch 3, node 400: only one run links it" in error


def test_plugin_test_catches_rand_in_forwarding(tmp_path):
    scenario = build_forwarding_plugin(
        tmp_path,
        "return context.time_ns > 20 * kSecond && rand() % 9 == 0 ? kNoPort"
        ": context.planned_port;",
    )
    error = run_orbitwarp("plugin", "test", scenario, expected_status=1).stderr
    assert re.search(r"epoch 1, node \d+: only one run .* at 20\d{9} ns", error)


def test_routes_with_dead_ends_run_on_several_processes(tmp_path):
    plan_routes = """void plan_routes(RoutingContext& context) override {
      plan_complete_routes(context);
      for (NodeId router = 0; router < context.get_router_count(); router += 10) {
        for (NodeId target : context.get_targets()) context.set_next_hop(router, target, kNoNode);
      }
    }
    void plan_complete_routes(RoutingContext& context)"""
    replacement = ("void plan_routes(RoutingContext& context) override", plan_routes)
    scenario = build_new_plugin(tmp_path, "routing", [replacement])
    expected = run_and_read_summary(scenario, tmp_path / "sequential")
    assert expected["packets_dropped"]["no_route"] > 0.1 * expected["packets_created"]
    run_orbitwarp("run", scenario, "--output", tmp_path / "parallel", "--processes", 3)
    assert json.loads((tmp_path / "parallel/stats/summary.json").read_text()) == expected


def test_next_hop_that_is_not_neighbor_fails_run(tmp_path):
    scenario = build_forwarding_plugin(tmp_path, "return 99;")
    error = run_orbitwarp("run", scenario, "--output", tmp_path / "run", expected_status=1).stderr
    assert re.search(
        r"routing scheme 'custom' in epoch 0: the next hop of node \d+ toward node \d+ is not a",
        error,
    )


def test_plugin_that_always_crashes_fails_run(tmp_path):
    scenario = build_forwarding_plugin(tmp_path, "abort();")
    error = run_orbitwarp("run", scenario, "--output", tmp_path / "run", expected_status=1).stderr
    assert "the run failed" in error
