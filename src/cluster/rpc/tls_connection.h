// Blocking, mutually authenticated connections that carry size-limited messages.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/errors.h"
#include "base/files.h"
#include "run/timing.h"

namespace orbitwarp {

/// A node or the cluster did not answer. The request may have been executed, and may be repeated.
class UnavailableError : public Error {
 public:
  using Error::Error;
};

/// A node has no space for a write. The request may succeed later.
class DiskFullError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

inline constexpr std::uint32_t kMaxMessageBytes = 256 << 20;

struct Endpoint {
  std::string host;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

struct AuthenticatedClient;
using TlsContext = std::shared_ptr<SSL_CTX>;

/// See configure_tls_context.
TlsContext create_tls_context(const std::filesystem::path& credentials_directory);

/// Port 0 selects a free port. Throws std::system_error.
FileDescriptor create_listener(const Endpoint& endpoint);
std::uint16_t get_listener_port(const FileDescriptor& listener);

/// A message is a 32-bit little-endian length and that many bytes. Every failure throws
/// UnavailableError and leaves the connection unusable. Only `shut_down` is thread-safe.
class TlsConnection {
 public:
  /// Not yet connected.
  TlsConnection();
  TlsConnection(AuthenticatedClient client, Milliseconds timeout);

  void connect_to(const TlsContext& context, const Endpoint& server, Milliseconds timeout);
  bool is_connected() const { return session_ != nullptr; }

  /// The longest time for which a later transfer may make no progress.
  void set_timeout(Milliseconds timeout);

  void send_message(ByteView message);
  /// The result is valid until the next call.
  ByteView receive_message();

  /// False if the peer has closed the connection or sent something.
  bool is_idle() const;

  /// Makes a `connect_to` in progress, and current and later transfers, fail.
  void shut_down();

 private:
  void enable_buffering();
  void receive_bytes(char* destination, std::size_t size_bytes);
  void check_transfer(int result) const;

  std::string peer_name_;
  FileDescriptor socket_;
  std::shared_ptr<SSL> session_;
  Bytes receive_buffer_;
  /// That of `socket_`.
  Milliseconds timeout_{};
};

}  // namespace orbitwarp
