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
};

/// Serves a port for a local TLS server that does not limit incomplete handshakes, and forwards
/// only the clients with valid credentials. It runs on threads of its own, and its destruction
/// closes the port and all connections.
class TlsProxy {
 public:
  static constexpr const char* kServerAddress = "127.0.0.1";

  /// Throws Error if it cannot listen.
  explicit TlsProxy(const TlsProxySettings& settings);
  ~TlsProxy();

  /// A port that the proxy has reserved. The server must listen on it, with SO_REUSEADDR.
  std::uint16_t get_server_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace orbitwarp
