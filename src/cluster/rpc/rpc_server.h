#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "cluster/rpc/envelope.h"

namespace orbitwarp {

/// Serves each authenticated connection on a thread of its own.
class RpcServer {
 public:
  /// Returns the body of the response. An exception is sent to the client.
  using Handler = std::function<nlohmann::json(const RequestEnvelope&, TlsConnection&)>;

  RpcServer(TlsContext context, const Endpoint& endpoint)
      : context_(std::move(context)), listener_(create_listener(endpoint)) {}

  void add_raw_handler(const std::string& method, Handler handler) {
    handlers_.emplace(method, std::move(handler));
  }

  /// `handler` takes a Request and returns its Response, or nothing if that is empty.
  template <typename Request, typename Function>
  void add_handler(Function handler) {
    add_raw_handler(Request::kMethod, [handler](const RequestEnvelope& request, TlsConnection&) {
      if constexpr (std::is_same_v<typename Request::Response, EmptyMessage>) {
        handler(request.body.get<Request>());
        return nlohmann::json();
      } else {
        return nlohmann::json(handler(request.body.get<Request>()));
      }
    });
  }

  /// `check` precedes the handler of each request with a `leader_term`, and throws to refuse it.
  void set_term_check(std::function<void(const RequestEnvelope&)> check) {
    check_term_ = std::move(check);
  }

  /// Serves until the process ends.
  [[noreturn]] void serve_connections();

 private:
  void serve_connection(AuthenticatedClient client) const;

  const TlsContext context_;
  const FileDescriptor listener_;
  std::map<std::string, Handler> handlers_;
  std::function<void(const RequestEnvelope&)> check_term_;
  std::atomic<unsigned> connection_count_ = 0;
};

}  // namespace orbitwarp
