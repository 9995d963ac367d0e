#include "parallel/policy/policy_schemes.h"

#include "model/schemes/handover/assigned_handover.h"
#include "parallel/policy/demand_observation.h"
#include "parallel/policy/handover_observation.h"
#include "parallel/policy/routing_observation.h"

namespace orbitwarp {
namespace {

class PolicyHandover : public AssignedHandover {
 public:
  static SchemeDescription describe_scheme() { return {.name = kPolicySchemeName}; }

 private:
  std::span<const NodeId> get_assignment(const HandoverContext& context) override {
    PolicySession& session = PolicySession::get_current();
    const std::uint64_t site_count = context.get_site_count();
    action_ = session.request_action<NodeId>(
        observation_.observe_epoch(context, session),
        {site_count, site_count * session.get_scenario().terminals.antennas});
    return action_;
  }

  HandoverObservation observation_;
  std::vector<NodeId> action_;
};

class PolicyRouting : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = kPolicySchemeName}; }

  void plan_routes(RoutingContext& context) override {
    PolicySession& session = PolicySession::get_current();
    const std::vector<DirectedLink> links = list_directed_links(context);
    // These arrays are small enough for the socket.
    session.receive_observation_memory();
    const RoutingObservation observation(links, session);
    apply_routing_action(context, links.size(),
                         request_action(context, observation.create_message(),
                                        {compute_link_fingerprint(links), links.size()}));
  }

 private:
  /// `message` and `header` cover the links.
  virtual std::vector<Weight> request_action(const RoutingContext& /*context*/,
                                             PolicyMessage&& message,
                                             const ActionHeader& header) const {
    return PolicySession::get_current().request_action<Weight>(message, header);
  }
};

class PolicyPaths : public PolicyRouting {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = kPathPolicySchemeName, .needs_demand = true};
  }

 private:
  std::vector<Weight> request_action(const RoutingContext& context, PolicyMessage&& message,
                                     const ActionHeader& header) const override {
    PolicySession& session = PolicySession::get_current();
    const DemandObservation observation(context, count_max_demands(session.get_scenario()));
    observation.add_arrays(message);
    return session.request_sized_action<Weight>(message, header.fingerprint);
  }
};

}  // namespace

void register_policy_schemes() {
  ORBITWARP_REGISTER_SCHEME(PolicyHandover);
  ORBITWARP_REGISTER_SCHEME(PolicyRouting);
  ORBITWARP_REGISTER_SCHEME(PolicyPaths);
}

}  // namespace orbitwarp
