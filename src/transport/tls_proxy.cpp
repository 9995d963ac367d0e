#include "transport/tls_proxy.h"

#include <thread>

#include "base/errors.h"
#include "transport/tls_context.h"
#include "transport/tls_stream.h"

namespace orbitwarp {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;

/// The payload of one TLS record.
constexpr std::size_t kBufferBytes = 16 << 10;

struct Connection {
  std::unique_ptr<TlsStream> client;
  std::unique_ptr<TlsStream> server;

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
  explicit Implementation(const TlsProxySettings& settings) {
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
    reservation_.set_option(tcp::socket::reuse_address(true));
    server_ = reservation_.local_endpoint();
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

  std::uint16_t get_server_port() const { return server_.port(); }

 private:
  asio::awaitable<void> serve_client(AuthenticatedClient client) {
    const auto connection = std::make_shared<Connection>();
    connection->client = create_tls_stream(context_, std::move(client));
    connection->client->next_layer().set_option(tcp::socket::keep_alive(true));
    connection->server = std::make_unique<TlsStream>(context_, tls_context_);
    co_await connection->server->next_layer().async_connect(server_, use_awaitable);
    connection->server->next_layer().set_option(tcp::no_delay(true));
    co_await connection->server->async_handshake(TlsStream::client, use_awaitable);
    asio::co_spawn(context_, forward_bytes(connection, *connection->server, *connection->client),
                   asio::detached);
    co_await forward_bytes(connection, *connection->client, *connection->server);
  }

  tcp::endpoint server_;
  asio::ssl::context tls_context_{asio::ssl::context::tls};
  asio::io_context context_{1};
  tcp::acceptor listener_{context_};
  /// Bound to `server_`, so that the kernel assigns that port to no other socket.
  tcp::socket reservation_{context_, tcp::endpoint(asio::ip::make_address(kServerAddress), 0)};
  std::jthread accepting_thread_;
  std::jthread forwarding_thread_;
};

TlsProxy::TlsProxy(const TlsProxySettings& settings)
    : implementation_(std::make_unique<Implementation>(settings)) {}

TlsProxy::~TlsProxy() = default;

std::uint16_t TlsProxy::get_server_port() const { return implementation_->get_server_port(); }

}  // namespace orbitwarp
