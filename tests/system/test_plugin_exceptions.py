"""An exception of any type in a plugin is reported with the scheme, the epoch and the node."""

import os
import re

import pytest
from plugin_projects import build_library, build_new_plugin
from program import run_orbitwarp

SOURCE = """
#include <cstdlib>
#include <orbitwarp/distributed.h>
#include <orbitwarp/forwarding.h>
using namespace orbitwarp;

struct Fault {};

void check_fault(std::string_view function) {
  if (function == std::getenv("THROWS_TEXT")) throw "text";
  if (function == std::getenv("THROWS_STRUCT")) throw Fault();
}

const bool kIsInitialized = (check_fault("initializer"), true);

struct Forwarding : ForwardingScheme {
  static SchemeDescription describe_scheme() {
    check_fault("describe_scheme");
    return {.name = "faulty"};
  }
  Forwarding() { check_fault("constructor"); }
  void declare_state(StateArchive&) override { check_fault("declare_state"); }
  void plan_routes(RoutingContext& context) override {
    check_fault("plan_routes");
    context.plan_shortest_paths(&DirectedLink::delay_ns);
  }
  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    check_fault("choose_port");
    return context.planned_port;
  }
};

struct Agent : RouterAgent {
  PortIndex choose_port(RouterContext&, RoutedPacket& packet) override {
    check_fault("agent");
    return packet.planned_port;
  }
};

struct Distributed : DistributedScheme {
  static SchemeDescription describe_scheme() { return {.name = "agents"}; }
  std::unique_ptr<RouterAgent> create_agent() const override { return std::make_unique<Agent>(); }
};

ORBITWARP_REGISTER_SCHEME(Forwarding);
ORBITWARP_REGISTER_SCHEME(Distributed);
"""
CASES = [
    ("initializer", "faulty", 2, r"libfaulty\.so: a static initializer failed"),
    ("describe_scheme", "faulty", 2, r"libfaulty\.so: describe_scheme failed"),
    ("constructor", "faulty", 2, "cannot construct scheme 'faulty'"),
    ("declare_state", "faulty", 1, "routing scheme 'faulty' in declare_state"),
    ("plan_routes", "faulty", 1, "routing scheme 'faulty' in epoch 0"),
    ("choose_port", "faulty", 1, r"routing scheme 'faulty' in epoch 0: node \d+ at \d+ ns"),
    ("agent", "agents", 1, r"routing scheme 'agents' in epoch 0: node \d+ at \d+ ns"),
]


@pytest.mark.parametrize(
    "variable, message", [("THROWS_TEXT", "text"), ("THROWS_STRUCT", "an exception of type Fault")]
)
def test_exception_is_reported_with_its_context(tmp_path, variable, message):
    build_library(tmp_path, "faulty", SOURCE)
    for function, scheme, expected_status, context in CASES:
        error = run_orbitwarp(
            *("run", tmp_path / "faulty.toml", f"--set=routing.scheme={scheme}"),
            *("--processes=1", "--output", tmp_path / function),
            expected_status=expected_status,
            env=os.environ | {"THROWS_TEXT": "", "THROWS_STRUCT": "", variable: function},
        ).stderr
        assert re.search(f"{context}: {message}", error), error
    for function, scheme, *_ in CASES[-3:]:
        error = run_orbitwarp(
            *("run", tmp_path / "faulty.toml", "--set=routing.scheme=min_hop"),
            f"--set=schedule=[{{at_s=0.001, routing.scheme='{scheme}'}}]",
            *("--processes=1", "--output", tmp_path / f"scheduled-{function}"),
            expected_status=1,
            env=os.environ | {"THROWS_TEXT": "", "THROWS_STRUCT": "", variable: function},
        ).stderr
        assert f"routing scheme '{scheme}' in epoch 1" in error, error


@pytest.mark.release_only
def test_exception_of_a_plugin_with_a_static_runtime_is_reported(tmp_path):
    signature = "plan_routes(RoutingContext& context) override {"
    statement = 'if (context.get_epoch() == 0) throw std::runtime_error("no table");'
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LDFLAGS", "-static-libstdc++ -static-libgcc")
        scenario = build_new_plugin(tmp_path, "routing", [(signature, signature + statement)])
    result = run_orbitwarp("run", scenario, f"--output={tmp_path}/run", expected_status=1)
    assert "in epoch 0: no table" in result.stderr
