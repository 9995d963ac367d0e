"""The file of a scheme's file option is an input of the run."""

import json
import shutil

import pytest
from loopback_cluster import LoopbackCluster
from plugin_projects import build_library
from program import run_orbitwarp
from studies import read_summary

SOURCE = """
#include <orbitwarp/routing.h>
using namespace orbitwarp;

class Weighted : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "weighted", .options = {{"weights", OptionFile(), ""}, {"note", "", ""}}};
  }
  explicit Weighted(const SchemeOptions& options)
      : hop_penalty_ns_(options.get_file_content("weights").at(2) * kSecond) {}
  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths([&](const auto& link) { return link.delay_ns + hop_penalty_ns_; });
  }

 private:
  TimeNs hop_penalty_ns_;
};
ORBITWARP_REGISTER_SCHEME(Weighted);
"""
SCENARIO = """
plugins = ["libweighted.so"]
duration_s = 1
shells = [{ planes = 18, satellites_per_plane = 16, altitude_km = 1200, inclination_deg = 55 }]
gateways = { count = 60 }
routing = { scheme = "weighted" }
traffic = [{ name = "peer", pattern = "gateway_pairs", flows = 500, rate_pps = 10 }]
"""
# The third byte is the penalty of a hop in seconds. The first two are not text.
WEIGHTS = {"shortest_delay": b"\0\xff\0", "min_hop": b"\0\xff\x09"}
ARGUMENTS = ["inputs/scenario.toml", "--set=routing.weighted.weights=weights.bin", "--processes=2"]


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    return build_library(tmp_path_factory.mktemp("plugin"), "weighted", SOURCE)


@pytest.fixture
def weights_file(tmp_path, library, monkeypatch):
    monkeypatch.chdir(tmp_path)
    directory = tmp_path / "inputs"
    directory.mkdir()
    shutil.copy(library, directory)
    (directory / "scenario.toml").write_text(SCENARIO)
    (directory / "weights.bin").write_bytes(WEIGHTS["min_hop"])
    return directory / "weights.bin"


def compute_built_in_digest(directory, scheme):
    output = directory / f"built-in-{scheme}"
    run_orbitwarp("run", ARGUMENTS[0], f"--set=routing.scheme={scheme}", "--output", output)
    return read_summary(output)["digest"]


def test_content_reaches_scheme_and_distinguishes_runs(tmp_path, weights_file):
    digests = {scheme: compute_built_in_digest(tmp_path, scheme) for scheme in WEIGHTS}
    assert len(set(digests.values())) == 2
    for scheme, content in WEIGHTS.items():
        weights_file.write_bytes(content)
        run_orbitwarp("run", *ARGUMENTS, "--output", scheme)
        assert read_summary(tmp_path / scheme)["digest"] == digests[scheme]
    shutil.rmtree("inputs")
    run_orbitwarp("verify", "min_hop")
    variants = json.loads(run_orbitwarp("compare", *WEIGHTS, "--json").stdout)["variants"]
    assert len({variant["settings"]["routing.weighted.weights"] for variant in variants}) == 2


@pytest.mark.parametrize("command, option", [("run", "--resume"), ("sweep", "--seeds=2")])
def test_changed_file_is_not_mixed_with_earlier_results(weights_file, command, option):
    arguments = [command, *ARGUMENTS, "--output=results"]
    run_orbitwarp(*arguments)
    weights_file.write_bytes(WEIGHTS["shortest_delay"])
    run_orbitwarp(*arguments, option, expected_status=2)
    weights_file.write_bytes(WEIGHTS["min_hop"])
    run_orbitwarp(*arguments, option)


def test_submit_uploads_file(tmp_path, weights_file):
    expected_digest = compute_built_in_digest(tmp_path, "min_hop")
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run_id = cluster.submit_run(*ARGUMENTS, "--wait")
        cluster.run_command("fetch", run_id, "--output", tmp_path / "fetched")
    assert read_summary(tmp_path / "fetched")["digest"] == expected_digest
    [stored_file] = (tmp_path / "fetched").rglob("*weights.bin")
    assert stored_file.read_bytes() == WEIGHTS["min_hop"]


@pytest.mark.parametrize(
    "setting, message",
    [
        ("weights=absent.bin", "routing.weighted.weights: cannot read inputs/absent.bin"),
        ("weights=3", "routing.weighted.weights: cannot read inputs/3"),
        ('weights=""', "the file option 'weights' is not set"),
        ("note=text", "the file option 'weights' is not set"),
    ],
)
def test_missing_file_is_refused(weights_file, setting, message):
    arguments = ["check", ARGUMENTS[0], f"--set=routing.weighted.{setting}"]
    assert message in run_orbitwarp(*arguments, expected_status=2).stderr


def test_number_is_no_file(weights_file):
    result = run_orbitwarp(
        "check", ARGUMENTS[0], "--set=routing.weighted={weights=3}", expected_status=2
    )
    assert "routing.weighted.weights: expected file, found 3" in result.stderr


def test_string_option_that_names_a_file_stays_a_string_with_a_warning(weights_file):
    arguments = [*ARGUMENTS, "--set=routing.weighted.note=weights.bin", "--output=results"]
    assert "routing.weighted.note: names a file" in run_orbitwarp("run", *arguments).stderr
