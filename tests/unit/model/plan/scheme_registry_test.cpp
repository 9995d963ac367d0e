#include "model/plan/registry/scheme_registry.h"

#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "model/scenario/scheme_options.h"

namespace orbitwarp {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::StartsWith;
using testing::StrEq;
using testing::ThrowsMessage;

SchemeOptions resolve_option(const std::string& name, const OptionValue& value) {
  const SchemeDescription scheme{.name = "example",
                                 .options = {{"gain", 0.5, "", 0, 2},
                                             {"count", 3, "", 1},
                                             {"enabled", true, ""},
                                             {"mode", "fast", ""}}};
  return resolve_options(scheme, {{name, {value, "a.toml:7: key"}}});
}

void expect_option_error(const std::string& name, const OptionValue& value,
                         const std::string& message) {
  EXPECT_THAT([&] { resolve_option(name, value); },
              ThrowsMessage<InputError>(StrEq("a.toml:7: key: " + message)));
}

TEST(SchemeOptionsTest, FillsDefaultsAndConvertsIntegerToFloat) {
  const SchemeOptions options = resolve_option("gain", 2);
  EXPECT_EQ(options.get_float("gain"), 2.0);
  EXPECT_EQ(options.get_integer("count"), 3);
  EXPECT_TRUE(options.get_boolean("enabled"));
  EXPECT_EQ(options.get_string("mode"), "fast");
  EXPECT_THROW(options.get_float("count"), Error);
}

TEST(SchemeOptionsTest, RejectsUnknownKeyWrongTypeAndValueOutOfRange) {
  expect_option_error("gains", 1, "scheme 'example' has no option 'gains'; did you mean \"gain\"?");
  expect_option_error("gain", 2.5, "expected float from 0 to 2, found 2.5");
  expect_option_error("gain", std::nan(""), "expected float from 0 to 2, found nan");
  expect_option_error("count", 0, "expected integer of at least 1, found 0");
  expect_option_error("count", 2.0, "expected integer of at least 1, found 2.0");
  expect_option_error("enabled", "yes", "expected boolean, found \"yes\"");
}

TEST(SchemeRegistryTest, SuggestsSchemeName) {
  Scenario scenario;
  scenario.routing.scheme = {"minhop", "a.toml:2: routing.scheme"};
  EXPECT_THAT([&] { SchemeRegistry().validate_scenario(scenario); },
              ThrowsMessage<InputError>(AllOf(StartsWith("a.toml:2: routing.scheme: unknown"),
                                              EndsWith("did you mean \"min_hop\"?"))));
}

TEST(SchemeRegistryTest, ValidatesOptionsOfUnselectedScheme) {
  Scenario scenario;
  scenario.routing.options["multipath"].value["stretch"] = {0.5, "a.toml:9"};
  EXPECT_THAT([&] { SchemeRegistry().validate_scenario(scenario); },
              ThrowsMessage<InputError>(StartsWith("a.toml:9: expected float of at least 1")));
}

struct ExampleState {
  void declare_state(StateArchive& archive) { archive(number, flags, names, nodes, limits); }
  bool operator==(const ExampleState&) const = default;

  double number = 0;
  std::vector<bool> flags;
  std::map<std::pair<int, int>, std::vector<std::string>> names;
  std::set<NodeId> nodes;
  std::array<std::optional<int>, 2> limits;
};

TEST(StateArchiveTest, RestoreReplacesAllState) {
  ExampleState saved{1.5, {true, false}, {{{1, 2}, {"a", ""}}}, {4, 9}, {7, std::nullopt}};
  StateArchive saving_archive;
  saving_archive(saved);

  ExampleState restored{.nodes = {1}, .limits = {std::nullopt, 3}};
  StateArchive restoring_archive(saving_archive.get_saved_bytes());
  restoring_archive(restored);
  EXPECT_EQ(restored, saved);
  EXPECT_THROW(restoring_archive(restored), std::runtime_error);
}

TEST(StateArchiveTest, IterableStructKeepsAllItsMembers) {
  struct RingBuffer {
    auto begin() { return samples.begin(); }
    auto end() { return samples.end(); }

    std::array<int, 2> samples{};
    int next_index = 0;
  };
  RingBuffer saved{{5, 6}, 1};
  StateArchive saving_archive;
  saving_archive(saved);

  RingBuffer restored;
  StateArchive restoring_archive(saving_archive.get_saved_bytes());
  restoring_archive(restored);
  EXPECT_TRUE(std::ranges::equal(restored, saved));
  EXPECT_EQ(restored.next_index, 1);
}

TEST(StateArchiveTest, NestedOptionalIsSavedAndRestoredUnchanged) {
  using Nested = std::optional<std::optional<int>>;
  const std::array values = {Nested(), Nested(std::in_place), Nested(7)};
  for (const Nested& expected : values) {
    Nested saved = expected;
    StateArchive saving_archive;
    saving_archive(saved);
    EXPECT_EQ(saved, expected);
    for (Nested restored : values) {
      StateArchive restoring_archive(saving_archive.get_saved_bytes());
      restoring_archive(restored);
      EXPECT_EQ(restored, expected);
    }
  }
}

}  // namespace
}  // namespace orbitwarp
