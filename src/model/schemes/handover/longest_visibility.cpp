#include <functional>
#include <queue>

#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

class LongestVisibility : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "longest_visibility",
            .help = "Keeps a satellite while it is visible, then takes the longest visible one.",
            .serves_every_site = true};
  }

  bool supports_speculative_choices() const override { return true; }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const override {
    for (const NodeId satellite : selection.get_previous_satellites()) {
      if (selection.is_candidate(satellite)) selection.select_satellite(satellite);
    }
    const NodeId site = selection.get_site();
    const std::size_t count = selection.get_remaining_count();
    // The `count` latest ends so far. A satellite that is not visible at the earliest of them
    // cannot be selected, which one position shows at a small fraction of the cost of a prediction.
    std::priority_queue<TimeNs, std::vector<TimeNs>, std::greater<>> latest_ends_ns;
    selection.select_best_satellites([&](NodeId satellite) -> TimeNs {
      if (latest_ends_ns.size() == count &&
          !context.is_visible(site, satellite, latest_ends_ns.top())) {
        return -kInfiniteTime;
      }
      const TimeNs end_ns = context.predict_visibility_end_ns(site, satellite);
      latest_ends_ns.push(end_ns);
      if (latest_ends_ns.size() > count) latest_ends_ns.pop();
      return end_ns;
    });
  }
};

ORBITWARP_REGISTER_SCHEME(LongestVisibility);

}  // namespace
}  // namespace orbitwarp
