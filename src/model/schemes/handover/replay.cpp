#include <map>

#include "../action_file.h"
#include "assigned_handover.h"

namespace orbitwarp {
namespace {

/// SiteSelection checks only the sites that have a candidate which is not full.
void validate_action(const HandoverContext& context, std::span<const NodeId> satellites) {
  const std::size_t antenna_count = satellites.size() / context.get_site_count();
  std::map<NodeId, NodeId> site_counts;
  for (NodeId site_index = 0; site_index < context.get_site_count(); ++site_index) {
    const NodeId site = context.get_first_site() + site_index;
    for (const NodeId satellite : satellites.subspan(site_index * antenna_count, antenna_count)) {
      if (satellite == kNoNode) continue;
      const auto throw_error = [&](const char* reason) {
        throw std::runtime_error("the action links site " + std::to_string(site) + " to node " +
                                 std::to_string(satellite) + ", but " + reason);
      };
      if (context.get_site_candidates(site).get_candidates().empty())
        throw_error(
            "it is not visible throughout the epoch, or an outage or a failure excludes the link");
      if (++site_counts[satellite] > context.get_max_sites_per_satellite())
        throw_error("it has reached handover.max_terminals_per_satellite");
    }
  }
}

class ReplayHandover : public AssignedHandover {
 public:
  static SchemeDescription describe_scheme() { return describe_replay_scheme(); }

  explicit ReplayHandover(const SchemeOptions& options) : actions_(options) {}

 private:
  std::span<const NodeId> get_assignment(const HandoverContext& context) override {
    const std::span action = actions_.get_action(context.get_epoch(), context.get_site_count());
    if (!action.empty()) validate_action(context, action);
    return action;
  }

  ActionFile<NodeId> actions_;
};

ORBITWARP_REGISTER_SCHEME(ReplayHandover);

}  // namespace
}  // namespace orbitwarp
