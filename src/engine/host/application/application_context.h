#pragma once

#include "engine/host/tcp/flow_settings.h"
#include "orbitwarp/application.h"

namespace orbitwarp {

/// The part of an ApplicationContext that the scenario determines. It sends and records nothing, so
/// a derived class completes it.
class ScenarioApplicationContext : public ApplicationContext {
 public:
  ScenarioApplicationContext(FlowContext flow, bool is_client, TimeNs now_ns)
      : flow_(flow), is_client_(is_client), now_ns_(now_ns) {}

  FlowId get_flow() const final { return flow_.flow; }
  bool is_client() const final { return is_client_; }
  TimeNs get_time_ns() const final { return now_ns_; }
  TimeNs get_start_ns() const final { return flow_.scenario.flows[flow_.flow].start_ns; }
  TimeNs get_stop_ns() const final { return flow_.scenario.flows[flow_.flow].stop_ns; }
  RandomStream create_random_stream(std::uint32_t index) const final;
  TimeNs draw_pause_end_ns(std::uint32_t index, TimeNs start_ns) const final;

 protected:
  ~ScenarioApplicationContext() = default;

  FlowContext flow_;

 private:
  bool is_client_;
  TimeNs now_ns_;
};

}  // namespace orbitwarp
