// The stored actions of a policy, which the schemes `replay` read. See docs/formats.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "orbitwarp/routing.h"

namespace orbitwarp {

struct ActionFileHeader {
  static constexpr std::uint32_t kFirstVersion = 1;
  /// Routing actions may have weighted paths.
  static constexpr std::uint32_t kPathVersion = 2;

  std::array<char, 8> magic = {'O', 'W', 'A', 'C', 'T', 'I', 'O', 'N'};
  std::uint32_t format_version = kFirstVersion;
  /// That of a NodeId for handover, and of a Weight for routing.
  std::uint32_t value_bytes = 0;
};

/// Precedes the values of each epoch.
struct ActionHeader {
  /// Identifies what the values refer to: the number of sites, or compute_link_fingerprint().
  std::uint64_t fingerprint = 0;
  std::uint64_t value_count = 0;
};

/// In the order in which plan_shortest_paths asks for their weights.
inline std::vector<DirectedLink> list_directed_links(const RoutingContext& context) {
  std::vector<DirectedLink> links;
  for (NodeId router = 0; router < context.get_router_count(); ++router) {
    for (const DirectedLink& link : context.get_links(router)) links.push_back(link);
  }
  return links;
}

inline std::uint64_t compute_link_fingerprint(const std::vector<DirectedLink>& links) {
  constexpr std::uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  std::uint64_t fingerprint = 0;
  for (const DirectedLink& link : links)
    fingerprint = (fingerprint * kMultiplier + link.from) * kMultiplier + link.to;
  return fingerprint;
}

/// `values` has a weight for each of `link_count` links. Each path follows as the number of its
/// routers, the bits of its weight, and its routers.
inline void apply_routing_action(RoutingContext& context, std::size_t link_count,
                                 std::span<const Weight> values) {
  if (values.size() < link_count)
    throw std::runtime_error("the action does not have one weight per link");
  auto weight = values.begin();
  context.plan_shortest_paths([&](const DirectedLink& /*link*/) { return *weight++; });
  for (values = values.subspan(link_count); !values.empty();) {
    const auto router_count = static_cast<std::size_t>(values[0]);
    if (values.size() < 2 || router_count > values.size() - 2)
      throw std::runtime_error("a path of the action is truncated");
    const std::span routers = values.subspan(2, router_count);
    context.add_path(std::vector<NodeId>(routers.begin(), routers.end()),
                     std::bit_cast<double>(values[1]));
    values = values.subspan(2 + router_count);
  }
}

inline SchemeDescription describe_replay_scheme() {
  return {.name = "replay",
          .help = "Repeats the actions that a policy chose in orbitwarp.Environment.",
          .options = {{"actions", OptionFile(), "The stored actions."},
                      {"policy", std::string(), "The name by which `compare` groups the runs."}}};
}

template <typename Value>
class ActionFile {
 public:
  explicit ActionFile(const SchemeOptions& options) {
    std::string_view content = options.get_file_content("actions");
    const auto header = read_values<ActionFileHeader>(content, 1).front();
    if (header.magic != ActionFileHeader().magic || header.value_bytes != sizeof(Value))
      throw std::runtime_error("actions is not an action file for this kind of scheme");
    if (header.format_version < ActionFileHeader::kFirstVersion ||
        header.format_version > ActionFileHeader::kPathVersion) {
      throw std::runtime_error("the action file has the unknown format version " +
                               std::to_string(header.format_version));
    }
    while (!content.empty()) {
      const auto action = read_values<ActionHeader>(content, 1).front();
      actions_.push_back({action.fingerprint, read_values<Value>(content, action.value_count)});
    }
  }

  const std::vector<Value>& get_action(Epoch epoch, std::uint64_t fingerprint) const {
    if (epoch >= actions_.size()) {
      throw std::runtime_error("the action file ends after " + std::to_string(actions_.size()) +
                               " epochs");
    }
    if (actions_[epoch].fingerprint != fingerprint)
      throw std::runtime_error("the action was chosen for other sites or links");
    return actions_[epoch].values;
  }

 private:
  struct Action {
    std::uint64_t fingerprint;
    std::vector<Value> values;
  };

  template <typename Element>
  static std::vector<Element> read_values(std::string_view& content, std::size_t count) {
    if (count > content.size() / sizeof(Element))
      throw std::runtime_error("the action file is truncated");
    std::vector<Element> values(count);
    content.remove_prefix(
        content.copy(reinterpret_cast<char*>(values.data()), count * sizeof(Element)));
    return values;
  }

  /// By epoch.
  std::vector<Action> actions_;
};

}  // namespace orbitwarp
