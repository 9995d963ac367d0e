#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

namespace orbitwarp {

struct TlsProxySettings {
  std::string listen_address;
  std::uint16_t port = 0;
  /// The arguments of configure_tls_context.
  std::filesystem::path credentials_directory;
  std::filesystem::path identity_directory;
  /// The Unix socket on which the server will listen, in a directory that other users cannot enter.
  std::filesystem::path server_socket_path;
};

/// Serves a port for a local TLS server that does not limit incomplete handshakes, and forwards
/// only the clients with valid credentials. It runs on threads of its own, and its destruction
/// closes the port and all connections, and unlinks the server's socket.
class TlsProxy {
 public:
  /// Throws Error if it cannot listen.
  explicit TlsProxy(const TlsProxySettings& settings);
  ~TlsProxy();

  /// After this, only the proxy can connect to the server. Throws std::system_error unless the
  /// server has created its socket.
  void unlink_server_socket();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace orbitwarp
