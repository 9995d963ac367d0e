"""What a plugin prints to standard output does not mix with the results of a command."""

import json

import pytest
from loopback_cluster import LoopbackCluster
from plugin_projects import build_new_plugin
from program import run_orbitwarp

from orbitwarp import Environment

MARKER = "from the plugin"
PRINT_FUNCTION = f"""
#include <unistd.h>
#include <iostream>
bool print_markers() {{
  printf("{MARKER}: printf\\n");
  std::cout << "{MARKER}: cout" << std::endl;
  return write(1, "{MARKER}: write\\n", {len(MARKER) + 8}) > 0;
}}
const bool has_printed = print_markers();
"""


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    replacements = [
        ("using namespace", PRINT_FUNCTION + "using namespace"),
        ("* kMillisecond) {}", "* kMillisecond) { print_markers(); }"),
    ]
    return build_new_plugin(tmp_path_factory.mktemp("plugin"), "routing", replacements)


def test_output_of_a_plugin_goes_to_standard_error(tmp_path, scenario):
    short_run = ["--set=duration_s=15", "--processes=1", "--output"]
    for arguments, expected_text in [
        (["check", scenario], "Estimates:"),
        (["schemes", scenario], "routing custom"),
        (["plugin", "test", scenario, "--epochs=2"], "passed"),
        (["run", scenario, *short_run, tmp_path / "run"], "The results are in"),
        (["sweep", scenario, *short_run, tmp_path / "sweep"], "peer"),
    ]:
        result = run_orbitwarp(*arguments)
        assert expected_text in result.stdout and MARKER not in result.stdout
        for function in ("printf", "cout", "write"):
            assert f"{MARKER}: {function}" in result.stderr
        assert expected_text not in result.stderr
    assert json.loads(run_orbitwarp("check", scenario, "--json").stdout)


def test_environment_starts_with_a_plugin_that_prints(scenario):
    with Environment(scenario) as environment:
        assert environment.reset(seed=1)[0]["mask"].any()


def test_submit_prints_only_the_run_id(tmp_path, scenario):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        output = cluster.run_command("submit", scenario, "--set=duration_s=15").stdout
        statuses = json.loads(cluster.run_command("status", "--all", "--json").stdout)
    assert output.splitlines() == [status["id"] for status in statuses]
