#include "engine/partition/arrival_validation.h"

#include <gmock/gmock.h>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// Routers 0, 1 and 2 form a line. The packet is at router 0, and router 2 is its destination.
class ArrivalValidation : public testing::Test {
 protected:
  ArrivalValidation() {
    scenario_.satellites.resize(3);
    scenario_.traffic = {{.protocol = Protocol::kUdp, .flow_count = 1}};
    scenario_.flows = {{.source = 0, .destination = 2}};
    plan_.first_port = kFirstPorts;
    plan_.ports = kPorts;
    plan_.routes = {.router_count = 3, .columns = kColumns, .low_bytes = next_ports_};
    // An entry is the port plus 1.
    next_ports_[plan_.routes.get_entry(0, 0)] = 1;
    next_ports_[plan_.routes.get_entry(1, 0)] = 2;
  }

  void validate_route(std::initializer_list<std::uint32_t> codes) const {
    Event packet{};
    packet.set_destination(2);
    packet.reset_route();
    std::uint32_t hop = 0;
    for (const std::uint32_t code : codes) packet.set_route_code(hop++, code);
    validate_arrival(scenario_, plan_, packet);
  }

  void expect_error(std::initializer_list<std::uint32_t> codes, const std::string& text) const {
    EXPECT_THAT([&] { validate_route(codes); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(text)));
  }

 private:
  static constexpr std::array<std::uint32_t, 4> kFirstPorts = {0, 1, 3, 4};
  static constexpr std::array<Port, 4> kPorts = {{{1, 0}, {0, 0}, {2, 1}, {1, 1}}};
  static constexpr std::array<std::uint32_t, 3> kColumns = {kNoColumn, kNoColumn, 0};

  std::array<std::uint8_t, 3 * RouteTable::kBatchColumns> next_ports_{};
  Scenario scenario_;
  EpochPlan plan_;
};

TEST_F(ArrivalValidation, ChecksEveryPortOfASourceRoute) {
  EXPECT_NO_THROW(validate_route({0, 1}));
  expect_error({1}, "port 1; expected one below 1");
  expect_error({0, 2}, "port 2; expected one below 2");
}

TEST_F(ArrivalValidation, FollowsTheRouteTableToTheCodesAfterAGap) {
  EXPECT_NO_THROW(validate_route({kEndCode, 1}));
  expect_error({kEndCode, 2}, "port 2; expected one below 2");
  expect_error({kEndCode, kEndCode, kEndCode, 0}, "planned port");
}

}  // namespace
}  // namespace orbitwarp
