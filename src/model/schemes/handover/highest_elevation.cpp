#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

class HighestElevation : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "highest_elevation",
            .help = "The highest satellite at the start of the epoch.",
            .serves_every_site = true};
  }

  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    selection.select_highest_satellites();
  }
};

ORBITWARP_REGISTER_SCHEME(HighestElevation);

}  // namespace
}  // namespace orbitwarp
