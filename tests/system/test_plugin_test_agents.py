"""`plugin test` on the agents of distributed routing schemes."""

import pytest
from plugin_projects import build_library
from program import REPOSITORY, run_orbitwarp

SOURCE = """
#include <orbitwarp/distributed.h>
using namespace orbitwarp;

struct Agent : RouterAgent {
  explicit Agent(std::string_view fault) : fault(fault) {}
  void declare_state(StateArchive& archive) override {
    if (fault != "undeclared_member") archive(is_started);
  }
  void start_router(RouterContext& context) override {
    is_started = true;
    context.set_timer(0, 20 * kSecond);
  }
  void handle_timer(RouterContext& context, TimerId) override {
    if (context.get_router() != 0) return;
    // A restart resets this variable. The message delays no data packet.
    static bool has_sent = false;
    const bool is_faulty = fault == "control_packets" && std::exchange(has_sent, true);
    context.send_message(0, is_faulty ? "ab" : "a");
    context.set_timer(0, 15 * kSecond);
  }
  PortIndex choose_port(RouterContext&, RoutedPacket& packet) override {
    return is_started ? packet.planned_port : kNoPort;
  }

  std::string_view fault;
  bool is_started = false;
};

struct Faulty : DistributedScheme {
  static SchemeDescription describe_scheme() {
    return {.name = "faulty", .options = {{"fault", std::string(), "Selects the fault."}}};
  }
  explicit Faulty(const SchemeOptions& options) : fault(options.get_string("fault")) {}
  std::unique_ptr<RouterAgent> create_agent() const override {
    return std::make_unique<Agent>(fault);
  }

  std::string fault;
};

ORBITWARP_REGISTER_SCHEME(Faulty);
"""


@pytest.fixture(scope="module")
def command(tmp_path_factory):
    directory = tmp_path_factory.mktemp("plugin")
    build_library(directory, "faulty", SOURCE)
    return ["plugin", "test", directory / "faulty.toml", "--epochs=3"]


def test_correct_agent_passes(command):
    result = run_orbitwarp(*command)
    assert "passed" in result.stdout
    assert "override declares_all_agent_state" in result.stderr


def test_difference_in_control_packets_alone_is_found(command):
    setting = "--set=routing.faulty.fault=control_packets"
    result = run_orbitwarp(*command, setting, expected_status=1)
    assert "epoch 2, the control packets" in result.stderr


def test_undeclared_member_is_found(command):
    setting = "--set=routing.faulty.fault=undeclared_member"
    error = run_orbitwarp(*command, setting, expected_status=1).stderr
    assert "keep their undeclared members differs" in error and "epoch 1, node" in error


@pytest.mark.parametrize("scheme", ["elb", "fast_reroute", "geographic", "link_state"])
def test_built_in_agents_pass(scheme):
    scenario = REPOSITORY / "tests/samples/udp-checkpoint-v3/input/scenario.toml"
    failure = "--set=failures=[{laser_fraction=0.1, start_s=0.9, stop_s=1.9, detection_s=0.05}]"
    result = run_orbitwarp("plugin", "test", scenario, f"--set=routing.scheme={scheme}", failure)
    assert "undeclared members" in result.stderr
