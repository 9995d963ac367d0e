#include "../action_file.h"
#include "assigned_handover.h"

namespace orbitwarp {
namespace {

class ReplayHandover : public AssignedHandover {
 public:
  static SchemeDescription describe_scheme() { return describe_replay_scheme(); }

  explicit ReplayHandover(const SchemeOptions& options) : actions_(options) {}

 private:
  std::span<const NodeId> get_assignment(const HandoverContext& context) override {
    return actions_.get_action(context.get_epoch(), context.get_site_count());
  }

  ActionFile<NodeId> actions_;
};

ORBITWARP_REGISTER_SCHEME(ReplayHandover);

}  // namespace
}  // namespace orbitwarp
