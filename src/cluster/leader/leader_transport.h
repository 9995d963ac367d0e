#pragma once

#include "cluster/protocol/node_transport.h"

namespace orbitwarp {

/// Adds a leader's term to each of its requests.
class LeaderTransport final : public NodeTransport {
 public:
  LeaderTransport(std::unique_ptr<NodeTransport> transport, const LeaderTerm& term)
      : transport_(std::move(transport)), term_(term) {}

  nlohmann::json call_envelope(const Endpoint& node, RequestEnvelope request,
                               Milliseconds timeout) override {
    request.leader_term = term_;
    return transport_->call_envelope(node, std::move(request), timeout);
  }
  Bytes download_object(const std::string& run_id, const LocatedObject& located) override {
    return transport_->download_object(run_id, located);
  }
  void cancel_calls(const Endpoint& node) override { transport_->cancel_calls(node); }
  void shut_down() override { transport_->shut_down(); }

 private:
  const std::unique_ptr<NodeTransport> transport_;
  const LeaderTerm term_;
};

}  // namespace orbitwarp
