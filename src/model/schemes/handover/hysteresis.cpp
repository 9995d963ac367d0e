#include "orbitwarp/handover.h"

namespace orbitwarp {
namespace {

class Hysteresis : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "hysteresis",
            .help = "Keeps the current satellite unless another is margin_deg higher.",
            .options = {{.name = "margin_deg",
                         .default_value = 10.0,
                         .help = "The elevation advantage that causes a handover.",
                         .minimum = 0,
                         .maximum = 180}},
            .serves_every_site = true};
  }

  explicit Hysteresis(const SchemeOptions& options)
      : margin_deg_(options.get_float("margin_deg")) {}

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const override {
    const std::span<const NodeId> previous = selection.get_previous_satellites();
    // The secondary satellite of a terminal also needs the margin to replace the primary one.
    if (context.get_site_kind() == NodeKind::kTerminal && previous.size() > 1) {
      selection.select_best_satellites(
          [&](NodeId satellite) {
            return get_score(selection, satellite, satellite == previous[0]);
          },
          1);
    }
    selection.select_best_satellites([&](NodeId satellite) {
      return get_score(selection, satellite, selection.is_previous_satellite(satellite));
    });
  }

 private:
  double get_score(const SiteSelection& selection, NodeId satellite, bool has_margin) const {
    if (margin_deg_ == 0 || !has_margin) return selection.get_elevation_sine(satellite);
    // Past 90 degrees the score continues to increase, above the sine of every elevation.
    const double threshold_deg = selection.get_elevation_deg(satellite) + margin_deg_;
    return threshold_deg > 90 ? threshold_deg : math::sin(math::to_radians(threshold_deg));
  }

  double margin_deg_;
};

ORBITWARP_REGISTER_SCHEME(Hysteresis);

}  // namespace
}  // namespace orbitwarp
