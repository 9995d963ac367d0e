#include "cluster/rpc/rpc_client.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kConnectTimeout = 3s;
constexpr std::size_t kMaxIdleConnections = 32;

}  // namespace

nlohmann::json RpcClient::call_envelope(RequestEnvelope request, Milliseconds timeout) {
  nlohmann::json response;
  use_connection(timeout, [&](TlsConnection& connection) {
    send_request(connection, std::move(request));
    response = receive_response(connection);
  });
  return response;
}

void RpcClient::use_connection(Milliseconds timeout,
                               const std::function<void(TlsConnection&)>& exchange) {
  const auto connection = acquire_connection();
  try {
    if (!connection->is_connected()) {
      connection->connect_to(context_, server_, std::min(timeout, kConnectTimeout));
    }
    connection->set_timeout(timeout);
    exchange(*connection);
  } catch (...) {
    const std::lock_guard lock(mutex_);
    busy_connections_.erase(connection);
    throw;
  }
  const std::lock_guard lock(mutex_);
  idle_connections_.splice(idle_connections_.begin(), busy_connections_, connection);
  if (idle_connections_.size() > kMaxIdleConnections) idle_connections_.pop_back();
}

RpcClient::ConnectionList::iterator RpcClient::acquire_connection() {
  const std::lock_guard lock(mutex_);
  idle_connections_.erase(idle_connections_.begin(),
                          std::ranges::find_if(idle_connections_, &TlsConnection::is_idle));
  // The least recently used connection is the first that the server closes.
  if (idle_connections_.size() > 1 && !idle_connections_.back().is_idle())
    idle_connections_.pop_back();
  if (idle_connections_.empty()) idle_connections_.emplace_front();
  if (is_shut_down_) throw UnavailableError("the client of {} was shut down", server_.host);
  busy_connections_.splice(busy_connections_.begin(), idle_connections_, idle_connections_.begin());
  return busy_connections_.begin();
}

void RpcClient::cancel_calls() {
  const std::lock_guard lock(mutex_);
  idle_connections_.clear();
  for (TlsConnection& connection : busy_connections_) connection.shut_down();
}

void RpcClient::shut_down() {
  {
    const std::lock_guard lock(mutex_);
    is_shut_down_ = true;
  }
  cancel_calls();
}

}  // namespace orbitwarp
