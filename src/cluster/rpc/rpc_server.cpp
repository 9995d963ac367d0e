#include "cluster/rpc/rpc_server.h"

#include <sys/socket.h>

#include <thread>

namespace orbitwarp {
namespace {

constexpr unsigned kMaxConnections = 4096;
constexpr Milliseconds kHandshakeTimeout = 5s;
constexpr Milliseconds kIdleTimeout = 60s;

}  // namespace

void RpcServer::serve_connections() {
  while (true) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (socket.get() < 0 || connection_count_ >= kMaxConnections) {
      std::this_thread::sleep_for(10ms);
      continue;
    }
    ++connection_count_;
    std::thread([this, socket = std::move(socket)]() mutable {
      try {
        serve_connection(std::move(socket));
      } catch (const std::exception&) {
        // The peer has no credentials, or has closed the connection.
      }
      --connection_count_;
    }).detach();
  }
}

void RpcServer::serve_connection(FileDescriptor socket) const {
  TlsConnection connection(context_, std::move(socket), kHandshakeTimeout);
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
