// Authenticates the clients of a listening socket, with bounded resources for those that have not
// yet proved their credentials.
#pragma once

#include <openssl/ssl.h>

#include <chrono>
#include <functional>
#include <memory>
#include <stop_token>

#include "base/files.h"

namespace orbitwarp {

/// A connection whose handshake is complete. `session` has read nothing beyond it.
struct AuthenticatedClient {
  /// In non-blocking mode.
  FileDescriptor socket;
  std::unique_ptr<SSL, decltype(&SSL_free)> session{nullptr, SSL_free};
};

struct HandshakeLimits {
  /// An eighth of RLIMIT_NOFILE, and at most 1,024.
  static std::size_t get_default_count();

  /// For a whole handshake.
  std::chrono::milliseconds timeout = std::chrono::seconds(5);
  /// Of the handshakes in progress.
  std::size_t max_count = get_default_count();
};

/// Performs all handshakes on the calling thread, and passes each client with valid credentials to
/// `handle_client`, which must not block. If that throws, the connection is closed. A stop request
/// shuts down `listener`, and makes the call return.
///
/// Beyond `limits.max_count`, handshakes are grouped by the client's address and by whether its
/// ClientHello has arrived, and the oldest of the largest group is closed. If one address has
/// most of the handshakes and a long listen queue forms, its delayed connections are closed without
/// an answer.
void accept_tls_clients(SSL_CTX* context, int listener, const HandshakeLimits& limits,
                        const std::stop_token& stop_token,
                        const std::function<void(AuthenticatedClient)>& handle_client);

}  // namespace orbitwarp
