// The planner validates the answers of handover schemes and topologies, and saves their state.

#include <gmock/gmock.h>

#include <iterator>
#include <sstream>

#include "orbitwarp/handover.h"
#include "orbitwarp/topology.h"
#include "unit/model/plan/link_test_network.h"

namespace orbitwarp {
namespace {

/// A scheme whose option `nodes` lists its answer for each epoch, one line each.
template <typename Interface>
class ScriptedScheme : public Interface {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "scripted", .options = {{"nodes", std::string(), "Node ids."}}};
  }

  explicit ScriptedScheme(const SchemeOptions& options) : script_(options.get_string("nodes")) {}

  void declare_state(StateArchive& archive) override { archive(offset_); }

 protected:
  std::vector<NodeId> read_next_answer() {
    const std::size_t length = script_.find('\n', offset_) - offset_;
    std::istringstream line(script_.substr(offset_, length));
    offset_ += length + 1;
    return {std::istream_iterator<NodeId>(line), {}};
  }

 private:
  std::string script_;
  std::size_t offset_ = 0;
};

class ScriptedHandover : public ScriptedScheme<SequentialHandoverScheme> {
 public:
  using ScriptedScheme::ScriptedScheme;

  void choose_satellites(const HandoverContext& /*context*/, SiteSelection& selection) override {
    for (const NodeId node : read_next_answer()) selection.select_satellite(node);
  }
};

/// Links satellite 0 to the listed nodes.
class ScriptedTopology : public ScriptedScheme<TopologyScheme> {
 public:
  using ScriptedScheme::ScriptedScheme;

  void choose_links(TopologyContext& context) override {
    for (const NodeId node : read_next_answer()) context.add_link(0, node);
  }
};

ORBITWARP_REGISTER_SCHEME(ScriptedHandover);
ORBITWARP_REGISTER_SCHEME(ScriptedTopology);

/// Satellites 0 to 6 are above terminal 10, and 6 is in an outage. Satellites 7 and 8 are a quarter
/// and a half turn away, and 9 is above the pole.
Scenario create_scenario() {
  Scenario scenario;
  scenario.duration_ns = 100 * kSecond;
  scenario.shells = {{.planes = 10, .satellites_per_plane = 1}};
  for (const double angle_deg : {0, 1, 2, 3, 4, 5, 6, 90, 180, 90})
    scenario.satellites.push_back({.semi_major_axis_km = 8000, .mean_anomaly_deg = angle_deg});
  scenario.satellites[9].inclination_deg = 90;
  scenario.lasers.max_range_km = 12'000;
  scenario.lasers.max_latitude_deg = 80;
  scenario.terminals.sites.resize(1);
  scenario.outages = {{{6}}};
  return scenario;
}

Scenario create_handover_scenario(const std::string& script) {
  Scenario scenario = create_scenario();
  scenario.terminals.handover_scheme.value = "scripted";
  scenario.handover.options["scripted"].value["nodes"] = {script};
  return scenario;
}

/// Epoch 0 is valid. The scheme reaches its answer for epoch 1 only if its state is restored.
void expect_error_in_second_epoch(const Scenario& scenario, const std::string& message) {
  LinkTestNetwork network(scenario);
  network.plan_next_epoch();
  network.restart_planner();
  EXPECT_THAT([&] { network.plan_next_epoch(); },
              testing::ThrowsMessage<Error>(testing::StrEq(message)));
}

TEST(LinkContextTest, InvalidGroundLinkNamesSchemeEpochAndNodes) {
  for (const auto& [answer, reason] : std::map<std::string, std::string>{
           {"1 2", "nodes 1, 2: its antenna count is 1"},
           {"6", "node 6: it is in an outage or a detected failure"},
           {"7",
            "node 7: it is not visible throughout the epoch, or its link is in a detected failure"},
           {"10", "node 10: it is not a satellite"},
           {"4294967295", "node 4294967295: it is not a satellite"}}) {
    expect_error_in_second_epoch(
        create_handover_scenario("1\n" + answer),
        "handover scheme 'scripted' in epoch 1: cannot link site 10 to " + reason);
  }
}

TEST(LinkContextTest, DuplicateSatelliteIsRejected) {
  Scenario scenario = create_handover_scenario("1 2\n1 1");
  scenario.terminals.antennas = 2;
  expect_error_in_second_epoch(
      scenario,
      "handover scheme 'scripted' in epoch 1: cannot link site 10 to node 1: it is selected twice");
}

TEST(LinkContextTest, FullSatelliteIsRejected) {
  Scenario scenario = create_handover_scenario("1\n2\n1\n1");
  scenario.terminals.sites.resize(2);
  scenario.handover.max_terminals_per_satellite = 1;
  expect_error_in_second_epoch(scenario,
                               "handover scheme 'scripted' in epoch 1: cannot link site 11 to node "
                               "1: it has reached handover.max_terminals_per_satellite");
}

TEST(LinkContextTest, InvalidLaserLinkNamesSchemeEpochAndNodes) {
  for (const auto& [answer, reason] :
       std::map<std::string, std::string>{{"0", "0: both ends are the same satellite"},
                                          {"1 1", "1: it is added twice"},
                                          {"1 2 3 4 5", "5: an end already has 4 laser links"},
                                          {"6", "6: an end is in an outage or a detected failure"},
                                          {"7", "7: it passes less than 80 km above the Earth"},
                                          {"8", "8: its length exceeds lasers.max_range_km"},
                                          {"9", "9: an end exceeds lasers.max_latitude_deg"},
                                          {"10", "10: an end is not a satellite"}}) {
    Scenario scenario = create_scenario();
    scenario.lasers.topology.value = "scripted";
    scenario.lasers.options["scripted"].value["nodes"] = {"1\n" + answer};
    expect_error_in_second_epoch(
        scenario,
        "topology scheme 'scripted' in epoch 1: cannot add a laser link between nodes 0 and " +
            reason);
  }
}

}  // namespace
}  // namespace orbitwarp
