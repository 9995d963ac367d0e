#include "cluster/rpc/tls_connection.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <utility>

#include "base/tls/openssl_error.h"
#include "base/tls/tls_acceptor.h"
#include "base/tls/tls_context.h"

namespace orbitwarp {
namespace {

/// Several TLS records share one system call.
constexpr long kSendBufferBytes = 256 << 10;
/// Bounds the bytes in flight. Otherwise copies fill the network's queues, behind which etcd and
/// the leader's requests wait. The kernel doubles it.
constexpr int kSocketSendBufferBytes = 200 << 10;

sockaddr resolve_endpoint(const Endpoint& endpoint) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &results);
  if (status != 0)
    throw UnavailableError("cannot resolve {}: {}", endpoint.host, gai_strerror(status));
  const sockaddr address = *results->ai_addr;
  freeaddrinfo(results);
  return address;
}

FileDescriptor create_socket() {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (descriptor.get() < 0) throw_system_error("cannot create a socket");
  return descriptor;
}

template <typename Value>
void set_socket_option(const FileDescriptor& socket, int level, int name, Value value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof value) != 0) {
    throw_system_error("cannot configure a socket");
  }
}

/// A socket with a timeout fails with EINTR after SIGSTOP and SIGCONT, even without a handler.
template <typename Transfer>
int repeat_while_interrupted(const Transfer& transfer) {
  while (true) {
    ERR_clear_error();
    errno = 0;
    if (const int result = transfer(); result > 0 || errno != EINTR) return result;
  }
}

}  // namespace

TlsContext create_tls_context(const std::filesystem::path& credentials_directory) {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  check_openssl(context != nullptr, "create a TLS context");
  configure_tls_context(context.get(), credentials_directory);
  return context;
}

FileDescriptor create_listener(const Endpoint& endpoint) {
  const sockaddr address = resolve_endpoint(endpoint);
  FileDescriptor listener = create_socket();
  set_socket_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(listener.get(), &address, sizeof address) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    throw_system_error(fmt::format("cannot listen on {}:{}", endpoint.host, endpoint.port));
  }
  return listener;
}

std::uint16_t get_listener_port(const FileDescriptor& listener) {
  sockaddr_in address{};
  socklen_t size_bytes = sizeof address;
  if (getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size_bytes) != 0) {
    throw_system_error("cannot read the address of a socket");
  }
  return ntohs(address.sin_port);
}

TlsConnection::TlsConnection() : socket_(create_socket()) {}

void TlsConnection::connect_to(const TlsContext& context, const Endpoint& server,
                               Milliseconds timeout) {
  peer_name_ = fmt::format("{}:{}", server.host, server.port);
  set_timeout(timeout);
  const sockaddr address = resolve_endpoint(server);
  if (connect(socket_.get(), &address, sizeof address) != 0) check_transfer(0);
  set_socket_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  session_.reset(SSL_new(context.get()), SSL_free);
  check_openssl(session_ && SSL_set_fd(session_.get(), socket_.get()) == 1, "create a TLS session");
  check_transfer(repeat_while_interrupted([&] { return SSL_connect(session_.get()); }));
  enable_buffering();
}

TlsConnection::TlsConnection(AuthenticatedClient client, Milliseconds timeout)
    : peer_name_("a client"),
      socket_(std::move(client.socket)),
      session_(std::move(client.session)) {
  if (fcntl(socket_.get(), F_SETFL, 0) != 0) throw_system_error("cannot make a socket blocking");
  set_timeout(timeout);
  set_socket_option(socket_, SOL_SOCKET, SO_SNDBUF, kSocketSendBufferBytes);
  enable_buffering();
}

void TlsConnection::enable_buffering() {
  SSL_set_read_ahead(session_.get(), 1);
  std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_f_buffer()), BIO_free);
  BIO* socket = SSL_get_wbio(session_.get());
  check_openssl(buffer && BIO_set_write_buffer_size(buffer.get(), kSendBufferBytes) == 1 &&
                    BIO_up_ref(socket) == 1,
                "create a send buffer");
  SSL_set0_wbio(session_.get(), BIO_push(buffer.release(), socket));
}

void TlsConnection::set_timeout(Milliseconds timeout) {
  if (std::exchange(timeout_, timeout) == timeout) return;
  const timeval value{.tv_sec = timeout.count() / 1000, .tv_usec = timeout.count() % 1000 * 1000};
  set_socket_option(socket_, SOL_SOCKET, SO_RCVTIMEO, value);
  set_socket_option(socket_, SOL_SOCKET, SO_SNDTIMEO, value);
}

void TlsConnection::send_message(ByteView message) {
  const std::uint32_t size_bytes = message.size();
  for (const ByteView bytes : {view_bytes(size_bytes), message}) {
    if (bytes.empty()) continue;
    check_transfer(repeat_while_interrupted(
        [&] { return SSL_write(session_.get(), bytes.data(), bytes.size()); }));
  }
  check_transfer(repeat_while_interrupted([&] { return BIO_flush(SSL_get_wbio(session_.get())); }));
}

ByteView TlsConnection::receive_message() {
  std::uint32_t size_bytes = 0;
  receive_bytes(reinterpret_cast<char*>(&size_bytes), sizeof size_bytes);
  if (size_bytes > kMaxMessageBytes) {
    throw UnavailableError("{} sent a message of {} bytes; the limit is {}", peer_name_, size_bytes,
                           kMaxMessageBytes);
  }
  receive_buffer_.resize(size_bytes);
  receive_bytes(receive_buffer_.data(), size_bytes);
  return receive_buffer_;
}

void TlsConnection::receive_bytes(char* destination, std::size_t size_bytes) {
  while (size_bytes > 0) {
    const int count =
        repeat_while_interrupted([&] { return SSL_read(session_.get(), destination, size_bytes); });
    check_transfer(count);
    destination += count;
    size_bytes -= count;
  }
}

bool TlsConnection::is_idle() const {
  pollfd request{.fd = socket_.get(), .events = POLLIN};
  return poll(&request, 1, 0) == 0;
}

void TlsConnection::shut_down() { shutdown(socket_.get(), SHUT_RDWR); }

void TlsConnection::check_transfer(int result) const {
  if (result > 0) return;
  const int error_number = errno == EAGAIN || errno == EINPROGRESS ? ETIMEDOUT : errno;
  std::string reason =
      error_number == 0 ? "closed by the peer" : std::generic_category().message(error_number);
  if (const char* tls_reason = ERR_reason_error_string(ERR_get_error())) reason = tls_reason;
  ERR_clear_error();
  throw UnavailableError("connection to {}: {}", peer_name_, reason);
}

}  // namespace orbitwarp
