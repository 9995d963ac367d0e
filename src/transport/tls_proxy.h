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
  /// The server's Unix socket. Its directory must exist.
  std::filesystem::path socket_path;
};

/// Terminates TLS for a server that does not limit its unauthenticated connections, and forwards
/// only the clients with valid credentials. It runs on threads of its own, and its destruction
/// closes the port and all connections.
class TlsProxy {
 public:
  /// Throws Error if it cannot listen.
  explicit TlsProxy(const TlsProxySettings& settings);
  ~TlsProxy();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace orbitwarp
