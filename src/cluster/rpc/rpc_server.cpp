#include "cluster/rpc/rpc_server.h"

#include <thread>

#include "base/tls/tls_acceptor.h"

namespace orbitwarp {
namespace {

/// Of clients with credentials.
constexpr unsigned kMaxConnections = 4096;
constexpr Milliseconds kIdleTimeout = 60s;

}  // namespace

void RpcServer::serve_connections() {
  const auto start_thread = [this](AuthenticatedClient client) {
    if (connection_count_ >= kMaxConnections) return;
    ++connection_count_;
    // It also decrements the count if the thread cannot start.
    const std::shared_ptr<void> count_guard(nullptr, [this](void*) { --connection_count_; });
    std::thread([this, count_guard, client = std::move(client)]() mutable {
      try {
        serve_connection(std::move(client));
      } catch (const std::exception&) {
        // The peer has closed the connection.
      }
    }).detach();
  };
  while (true) accept_tls_clients(context_.get(), listener_.get(), {}, {}, start_thread);
}

void RpcServer::serve_connection(AuthenticatedClient client) const {
  TlsConnection connection(std::move(client), kIdleTimeout);
  try {
    while (true) {
      connection.set_timeout(kIdleTimeout);
      const RequestEnvelope request = receive_request(connection);
      const auto handler = handlers_.find(request.method);
      if (handler == handlers_.end()) throw Error("unknown method \"{}\"", request.method);
      if (request.leader_term) check_term_(request);
      send_response(connection, handler->second(request, connection));
    }
  } catch (const std::exception& error) {
    send_error(connection, error);
  }
}

}  // namespace orbitwarp
