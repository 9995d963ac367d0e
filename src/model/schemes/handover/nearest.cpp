#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

class NearestHandover : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "nearest",
            .help = "The nearest satellite at the start of the epoch.",
            .serves_every_site = true};
  }

  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    selection.select_best_satellites(
        [&](NodeId satellite) { return -selection.get_range_km(satellite); });
  }
};

ORBITWARP_REGISTER_SCHEME(NearestHandover);

}  // namespace
}  // namespace orbitwarp
