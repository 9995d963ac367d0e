"""A plugin's options and routing keys are treated like those of a built-in scheme."""

import pytest
from plugin_projects import build_library
from program import SCENARIOS, run_orbitwarp
from studies import compare_as_json

SOURCE = """
#include <cstdlib>
#include <orbitwarp/distributed.h>
using namespace orbitwarp;

const bool kIsLoaded = std::getenv("FORBIDS_LOADING") ? (std::abort(), false) : true;

struct Agent : RouterAgent {
  PortIndex choose_port(RouterContext&, RoutedPacket& packet) override {
    return packet.planned_port;
  }
};

struct Custom : DistributedScheme {
  static SchemeDescription describe_scheme() {
    return {.name = "custom", .options = {{"weight", 2.0, "Unused."}, {"revised", false, "Plan."}}};
  }
  explicit Custom(const SchemeOptions& options) : is_revised(options.get_boolean("revised")) {}
  PlanUse get_plan_use() const override {
    return is_revised ? PlanUse::kRevisedDistances : PlanUse::kNone;
  }
  std::unique_ptr<RouterAgent> create_agent() const override { return std::make_unique<Agent>(); }
  bool is_revised;
};

ORBITWARP_REGISTER_SCHEME(Custom);
"""


@pytest.fixture(scope="module")
def scenario(tmp_path_factory):
    directory = tmp_path_factory.mktemp("plugin")
    build_library(directory, "custom", SOURCE)
    return directory / "custom.toml"


def test_stated_default_is_the_same_variant(scenario, tmp_path, monkeypatch):
    key = "routing.custom.weight"
    runs = [tmp_path / name for name in "abc"]
    for run, settings in zip(runs, [[], [f"{key}=2", "seed=2"], [f"{key}=3"]]):
        overrides = [f"--set={setting}" for setting in ["duration_s=1", *settings]]
        run_orbitwarp("run", scenario, "--processes=1", f"--output={run}", *overrides)
    run_orbitwarp("run", runs[0], f"--output={runs[0]}", "--resume")
    monkeypatch.setenv("FORBIDS_LOADING", "1")
    variants = compare_as_json(*runs)["variants"]
    assert [len(variant["runs"]) for variant in variants] == [2, 1]
    run_orbitwarp("verify", runs[1])


@pytest.mark.parametrize("revised, expected_count", [("false", 2), ("true", 0)])
def test_routing_keys_without_effect_are_reported(scenario, revised, expected_count):
    settings = ["replan=false", "boundary_delay_ms=5", f"custom.revised={revised}"]
    result = run_orbitwarp("check", scenario, *(f"--set=routing.{setting}" for setting in settings))
    assert result.stderr.count("has no effect with this routing.scheme") == expected_count


def test_plugin_test_accepts_a_warmup_beyond_its_epochs(tmp_path):
    path = tmp_path / "warmup.toml"
    path.write_text("output.warmup_s = 30\n" + (SCENARIOS / "small.toml").read_text())
    run_orbitwarp("plugin", "test", path, "--epochs=2", expected_status=0)
