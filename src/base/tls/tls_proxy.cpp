#include "base/tls/tls_proxy.h"

#include <netinet/tcp.h>

#include <thread>

#include "base/errors.h"
#include "base/files.h"
#include "base/tls/tls_context.h"
#include "base/tls/tls_stream.h"

namespace orbitwarp {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;
using LocalTlsStream = asio::ssl::stream<asio::local::stream_protocol::socket>;

/// The payload of one TLS record.
constexpr std::size_t kBufferBytes = 16 << 10;

/// Probes a silent peer every 30 s, as etcd does on its own TCP ports. Linux's default is 2 hours.
void enable_keep_alive(tcp::socket& socket) {
  constexpr int kPeriodS = 30;
  socket.set_option(tcp::socket::keep_alive(true));
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
    if (setsockopt(socket.native_handle(), IPPROTO_TCP, option, &kPeriodS, sizeof kPeriodS) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot set the keep-alive period");
  }
}

/// The file of another process's Unix socket. Destruction unlinks it. Thread-safe.
class SocketFile {
 public:
  explicit SocketFile(std::filesystem::path path) : path_(std::move(path)) {}
  ~SocketFile() { unlink(path_.c_str()); }

  /// Returns a path for connect(2) that fits sockaddr_un, and stays valid after unlink_file. Throws
  /// std::system_error until the socket is bound.
  std::string open_address() {
    const std::scoped_lock lock(mutex_);
    if (descriptor_.get() < 0) descriptor_ = open_file(path_, O_PATH);
    return fmt::format("/proc/self/fd/{}", descriptor_.get());
  }

  void unlink_file() {
    open_address();
    unlink(path_.c_str());
  }

 private:
  const std::filesystem::path path_;
  std::mutex mutex_;
  FileDescriptor descriptor_;
};

struct Connection {
  std::unique_ptr<TlsStream> client;
  std::unique_ptr<LocalTlsStream> server;

  void close_sockets() {
    std::error_code ignored;
    client->next_layer().close(ignored);  // NOLINT(bugprone-unused-return-value)
    server->next_layer().close(ignored);  // NOLINT(bugprone-unused-return-value)
  }
};

/// `source` and `destination` are the two ends of `connection`.
template <typename Source, typename Destination>
asio::awaitable<void> forward_bytes(std::shared_ptr<Connection> connection, Source& source,
                                    Destination& destination) {
  try {
    for (Bytes buffer(kBufferBytes, '\0');;) {
      const std::size_t count =
          co_await source.async_read_some(asio::buffer(buffer), use_awaitable);
      co_await asio::async_write(destination, asio::buffer(buffer, count), use_awaitable);
    }
  } catch (const std::exception&) {
    connection->close_sockets();
  }
}

}  // namespace

class TlsProxy::Implementation {
 public:
  explicit Implementation(const TlsProxySettings& settings)
      : server_socket_(settings.server_socket_path) {
    configure_tls_context(tls_context_.native_handle(), settings.credentials_directory,
                          settings.identity_directory);
    try {
      const auto endpoints = tcp::resolver(context_).resolve(tcp::v4(), settings.listen_address,
                                                             std::to_string(settings.port));
      listener_ = tcp::acceptor(context_, endpoints.begin()->endpoint());
    } catch (const std::system_error& error) {
      throw Error("cannot listen on {}:{}: {}", settings.listen_address, settings.port,
                  error.code().message());
    }
    accepting_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      accept_tls_clients(tls_context_.native_handle(), listener_.native_handle(), {}, stop_token,
                         [this](AuthenticatedClient client) {
                           asio::co_spawn(context_, serve_client(std::move(client)),
                                          asio::detached);
                         });
    });
    forwarding_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      const auto work_guard = asio::make_work_guard(context_);
      const std::stop_callback on_stop(stop_token, [this] { context_.stop(); });
      context_.run();
    });
  }

  void unlink_server_socket() { server_socket_.unlink_file(); }

 private:
  asio::awaitable<void> serve_client(AuthenticatedClient client) {
    const auto connection = std::make_shared<Connection>();
    connection->client = create_tls_stream(context_, std::move(client));
    enable_keep_alive(connection->client->next_layer());
    connection->server = std::make_unique<LocalTlsStream>(context_, tls_context_);
    const asio::local::stream_protocol::endpoint endpoint(server_socket_.open_address());
    co_await connection->server->next_layer().async_connect(endpoint, use_awaitable);
    co_await connection->server->async_handshake(TlsStream::client, use_awaitable);
    asio::co_spawn(context_, forward_bytes(connection, *connection->server, *connection->client),
                   asio::detached);
    co_await forward_bytes(connection, *connection->client, *connection->server);
  }

  SocketFile server_socket_;
  asio::ssl::context tls_context_{asio::ssl::context::tls};
  asio::io_context context_{1};
  tcp::acceptor listener_{context_};
  std::jthread accepting_thread_;
  std::jthread forwarding_thread_;
};

TlsProxy::TlsProxy(const TlsProxySettings& settings)
    : implementation_(std::make_unique<Implementation>(settings)) {}

TlsProxy::~TlsProxy() = default;

void TlsProxy::unlink_server_socket() { implementation_->unlink_server_socket(); }

}  // namespace orbitwarp
