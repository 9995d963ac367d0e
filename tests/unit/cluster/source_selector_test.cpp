#include "cluster/client/source_selector.h"

#include <gmock/gmock.h>

#include <thread>

namespace orbitwarp {
namespace {

TEST(SourceSelectorTest, FailedSourceIsTriedLast) {
  const LocatedObject object{{"object"}, {{"first", 1}, {"second", 1}}};
  std::string unreachable_host = "first";
  std::vector<std::string> tried_hosts;
  SourceSelector selector;
  const auto download = [&](const LocatedObject& located) {
    tried_hosts.push_back(located.sources.at(0).host);
    if (tried_hosts.back() != unreachable_host) return;
    std::this_thread::sleep_for(1ms);
    throw UnavailableError("timeout");
  };
  selector.try_sources(object, download);
  selector.try_sources(object, download);
  EXPECT_THAT(std::exchange(tried_hosts, {}), testing::ElementsAre("first", "second", "second"));
  unreachable_host = "second";
  selector.try_sources(object, download);
  EXPECT_THAT(tried_hosts, testing::ElementsAre("second", "first"));
  EXPECT_THROW(selector.try_sources({{"object"}, {{"second", 1}}}, download), UnavailableError);
}

}  // namespace
}  // namespace orbitwarp
