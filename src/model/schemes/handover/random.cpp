#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

class RandomHandover : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "random",
            .help = "A seeded uniform draw in every epoch.",
            .serves_every_site = true};
  }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const override {
    RandomStream random = context.create_random_stream(selection.get_site());
    const std::span<const NodeId> candidates = selection.get_candidates();
    while (selection.get_remaining_count() > 0) {
      const NodeId satellite = candidates[random.draw_index(candidates.size())];
      if (!selection.is_selected(satellite)) selection.select_satellite(satellite);
    }
  }
};

ORBITWARP_REGISTER_SCHEME(RandomHandover);

}  // namespace
}  // namespace orbitwarp
