// CUBIC that does not take the losses of a handover for congestion. The idea is that of SaTCP (Cao
// and Zhang, INFOCOM 2023).
#include <orbitwarp/cubic.h>

using namespace orbitwarp;

namespace {

class FreezingCubic : public Cubic {
 public:
  FreezingCubic(const CongestionConnection& connection, TimeNs freeze_ns)
      : Cubic(connection.is_persistent()), freeze_ns_(freeze_ns) {}

  void handle_handover(const HandoverNotice& notice) override {
    frozen_until_ns_ = notice.handover_ns + freeze_ns_;
    frozen_window_ = window_;
  }

  void declare_state(StateArchive& archive) override {
    Cubic::declare_state(archive);
    archive(frozen_until_ns_, frozen_window_);
  }

 private:
  // The result is the window at the end of the recovery. After a timeout, slow start returns to it.
  std::int32_t handle_congestion(TimeNs now_ns, CongestionSignal signal) override {
    if (signal == CongestionSignal::kLoss && now_ns < frozen_until_ns_) return frozen_window_;
    return Cubic::handle_congestion(now_ns, signal);
  }

  TimeNs freeze_ns_;
  TimeNs frozen_until_ns_ = 0;
  std::int32_t frozen_window_ = 0;
};

}  // namespace

class HandoverFreeze : public CongestionScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "handover_freeze",
            .help = "CUBIC that keeps its window through the losses of a handover.",
            .options = {{"lead_ms", 10, "How long before a handover the freeze begins.", 1, 60'000},
                        {"freeze_ms", 500, "How long after the handover it ends.", 0, 60'000}}};
  }

  explicit HandoverFreeze(const SchemeOptions& options)
      : lead_ns_(options.get_integer("lead_ms") * kMillisecond),
        freeze_ns_(options.get_integer("freeze_ms") * kMillisecond) {}

  CongestionProfile get_profile() const override { return {.handover_lead_ns = lead_ns_}; }

  std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const override {
    return std::make_unique<FreezingCubic>(connection, freeze_ns_);
  }

 private:
  TimeNs lead_ns_;
  TimeNs freeze_ns_;
};

ORBITWARP_REGISTER_SCHEME(HandoverFreeze);
