// Applications: the traffic of a `[[traffic]]` table with the key `application`, and its metrics.
//
// Each flow has two endpoints, which may run on different machines and share nothing but messages.
// The *server* is at the flow's source, and the *client* at its destination.
#pragma once

#include <memory>

#include "orbitwarp/application_profile.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// The constants of one endpoint. Apart from is_client, both ends of a flow get the same results.
class ApplicationFlow {
 public:
  virtual FlowId get_flow() const = 0;
  virtual bool is_client() const = 0;
  /// `start_s` and `stop_s` of the flow. The latter may be kInfiniteTime.
  virtual TimeNs get_start_ns() const = 0;
  virtual TimeNs get_stop_ns() const = 0;
  /// Depends only on the seed, the flow and `index`. With the index of a page or a session, its
  /// draws are equal under every routing and handover scheme.
  virtual RandomStream create_random_stream(std::uint32_t index) const = 0;
  /// The end of pause number `index`, if it begins at `start_ns`. It follows the table's `think_s`,
  /// `rate_skew` and `load`. It is after `start_ns`, and kInfiniteTime unless it is before
  /// `stop_s`.
  virtual TimeNs draw_pause_end_ns(std::uint32_t index, TimeNs start_ns) const = 0;

 protected:
  ~ApplicationFlow() = default;
};

struct Message {
  std::uint64_t size_bytes = 0;
  /// The sender's value. It is all of the content that the simulation carries.
  std::uint64_t tag = 0;
  /// When its first byte became readable.
  TimeNs first_byte_ns = 0;
};

/// Valid during one call of an endpoint.
class ApplicationContext : public ApplicationFlow {
 public:
  virtual TimeNs get_time_ns() const = 0;
  /// Over TCP, `size_bytes` is from 1 to 10^12. The client's first message opens the connection,
  /// and the server's messages wait for that. Over UDP it is from 12 to 8,972, and the packet has
  /// 28 bytes more.
  virtual void send_message(std::uint64_t size_bytes, std::uint64_t tag) = 0;
  /// Adds to the metric with the index `metric`, for this flow and the current time. Both values
  /// are rounded to millionths. `amount` is from -10^12 to 10^12, and `weight` from 0 to 10^12.
  virtual void record_metric(std::size_t metric, double amount, double weight = 1) = 0;

 protected:
  ~ApplicationContext() = default;
};

/// One end of a flow. It may read its Application, and may change only its own members.
class ApplicationEndpoint {
 public:
  virtual ~ApplicationEndpoint() = default;

  /// When handle_timer is due, or kInfiniteTime. The engine asks after the construction and after
  /// each call. After receive_message, a time that has been reached means 1 ns later.
  virtual TimeNs get_timer_ns() const { return kInfiniteTime; }
  /// Must advance get_timer_ns beyond the current time.
  virtual void handle_timer(ApplicationContext& /*context*/) {}
  /// Called when the last byte of `message` has arrived.
  virtual void receive_message(ApplicationContext& context, const Message& message) = 0;
  /// Lists every member that changes, as in `archive(timer_ns_, count_)`. The engine restores them
  /// into a new endpoint after a restart, and whenever the site moves to another process.
  virtual void declare_state(StateArchive& /*archive*/) {}
};

/// One instance serves all flows of a traffic table, and outlives their endpoints.
class Application : public Scheme {
 public:
  static constexpr SchemeKind kKind = SchemeKind::kApplication;

  virtual ApplicationProfile get_profile() const = 0;
  /// `flow` is valid only during the call.
  virtual std::unique_ptr<ApplicationEndpoint> create_endpoint(
      const ApplicationFlow& flow) const = 0;
};

}  // namespace orbitwarp
