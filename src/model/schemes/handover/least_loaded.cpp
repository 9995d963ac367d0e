#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

class LeastLoaded : public SequentialHandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "least_loaded",
            .help = "Sites choose in id order, each the satellite with the least load so far.",
            .needs_link_counters = true,
            .serves_every_site = true};
  }

  void begin_epoch(const HandoverContext& context) override {
    loads_.assign(context.get_satellite_count(), 0);
  }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) override {
    selection.select_best_satellites([&](NodeId satellite) { return -loads_[satellite]; });
    const std::int64_t site_load = 1 + context.get_site_bytes(selection.get_site());
    for (const NodeId satellite : selection.get_selected_satellites()) {
      loads_[satellite] += site_load;
      // Only the primary satellite carries the traffic of a terminal.
      if (context.get_site_kind() == NodeKind::kTerminal) break;
    }
  }

 private:
  /// By satellite: the load assigned in this epoch.
  std::vector<std::int64_t> loads_;
};

ORBITWARP_REGISTER_SCHEME(LeastLoaded);

}  // namespace
}  // namespace orbitwarp
