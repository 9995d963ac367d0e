// Delays each epoch's plan by a second, so that a run commits once a second with little CPU time.
#include <orbitwarp/handover.h>

#include <chrono>
#include <thread>

namespace {

class PacedHandover : public orbitwarp::HandoverScheme {
 public:
  static orbitwarp::SchemeDescription describe_scheme() {
    return {.name = "paced", .version = 1, .help = "The highest satellite, after a second."};
  }
  explicit PacedHandover(const orbitwarp::SchemeOptions& /*options*/) {}

  void begin_epoch(const orbitwarp::HandoverContext& /*context*/) override {
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  void choose_satellites(const orbitwarp::HandoverContext& /*context*/,
                         orbitwarp::SiteSelection& selection) const override {
    selection.select_best_satellites(
        [&](orbitwarp::NodeId satellite) { return selection.get_elevation_deg(satellite); });
  }
};

}  // namespace

ORBITWARP_REGISTER_SCHEME(PacedHandover);
