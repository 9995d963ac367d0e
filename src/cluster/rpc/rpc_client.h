#pragma once

#include <functional>
#include <list>

#include "cluster/rpc/envelope.h"

namespace orbitwarp {

/// Calls one server over a pool of connections. Thread-safe.
class RpcClient {
 public:
  RpcClient(TlsContext context, Endpoint server)
      : context_(std::move(context)), server_(std::move(server)) {}

  /// `timeout` limits each period without progress.
  template <typename Request>
  typename Request::Response call_method(const Request& request, Milliseconds timeout,
                                         ByteView attachment = {}) {
    return call_envelope(wrap_request(request, attachment), timeout)
        .template get<typename Request::Response>();
  }

  nlohmann::json call_envelope(RequestEnvelope request, Milliseconds timeout);

  /// Gives `exchange` exclusive use of a connection, which is closed if it throws.
  void use_connection(Milliseconds timeout, const std::function<void(TlsConnection&)>& exchange);

  /// Makes the calls in progress fail, and closes all connections.
  void cancel_calls();

  /// Like `cancel_calls`, and makes all later calls fail too.
  void shut_down();

 private:
  using ConnectionList = std::list<TlsConnection>;

  /// Returns an element of `busy_connections_`, which may not be connected yet.
  ConnectionList::iterator acquire_connection();

  const TlsContext context_;
  const Endpoint server_;
  std::mutex mutex_;
  ConnectionList idle_connections_;
  ConnectionList busy_connections_;
  bool is_shut_down_ = false;
};

}  // namespace orbitwarp
