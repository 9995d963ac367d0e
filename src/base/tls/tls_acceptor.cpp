#include "base/tls/tls_acceptor.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <algorithm>
#include <list>
#include <map>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "base/tls/openssl_error.h"

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kPollTimeoutMs = 250;
/// The delay after a lack of descriptors, memory or threads.
constexpr auto kRetryDelay = 10ms;
/// The handshakes in progress advance after at most this many new connections.
constexpr unsigned kAcceptBatchCount = 16;
/// The wait in the listen queue that a flood may cause. It is well below the timeouts of clients.
constexpr unsigned kMaxQueueDelayMs = 250;

tcp_info read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size_bytes = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0)
    throw_system_error("cannot read the TCP_INFO of a socket");
  return info;
}

struct Handshake {
  /// It has no session until its first byte arrives.
  AuthenticatedClient client;
  in_addr_t address;
  Clock::time_point deadline;
  bool has_client_hello = false;

  std::pair<in_addr_t, bool> get_group() const { return {address, has_client_hello}; }
};

class TlsAcceptor {
 public:
  TlsAcceptor(SSL_CTX* context, int listener, const HandshakeLimits& limits)
      : context_(context), listener_(listener), limits_(limits) {}

  /// Waits for input, and returns the clients whose handshakes it completes.
  std::vector<AuthenticatedClient> poll_sockets() {
    std::vector<pollfd> requests;
    requests.reserve(handshakes_.size() + 1);
    for (const Handshake& handshake : handshakes_) {
      const SSL* session = handshake.client.session.get();
      const short events = session != nullptr && SSL_want_write(session) ? POLLOUT : POLLIN;
      requests.push_back({.fd = handshake.client.socket.get(), .events = events});
    }
    requests.push_back({.fd = listener_, .events = POLLIN});
    poll(requests.data(), requests.size(), kPollTimeoutMs);

    std::vector<AuthenticatedClient> clients;
    auto request = requests.begin();
    const Clock::time_point now = Clock::now();
    for (auto handshake = handshakes_.begin(); handshake != handshakes_.end(); ++request) {
      const State state = request->revents == 0 ? State::kPending : advance_handshake(*handshake);
      if (state == State::kComplete) clients.push_back(std::move(handshake->client));
      const bool has_ended = state != State::kPending || now >= handshake->deadline;
      handshake = has_ended ? handshakes_.erase(handshake) : std::next(handshake);
    }
    if (request->revents != 0) accept_connections();
    return clients;
  }

 private:
  enum class State { kPending, kComplete, kFailed };

  State advance_handshake(Handshake& handshake) const {
    auto& [socket, session] = handshake.client;
    if (!session) {
      session.reset(SSL_new(context_));
      const int enabled = 1;
      if (!session || SSL_set_fd(session.get(), socket.get()) != 1 ||
          setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) != 0)
        return State::kFailed;
    }
    ERR_clear_error();
    const int error = SSL_get_error(session.get(), SSL_accept(session.get()));
    handshake.has_client_hello = BIO_number_written(SSL_get_wbio(session.get())) > 0;
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return State::kPending;
    return error == SSL_ERROR_NONE ? State::kComplete : State::kFailed;
  }

  void accept_connections() {
    for (unsigned count = 0; count < kAcceptBatchCount; ++count) {
      sockaddr_in address{};
      socklen_t size_bytes = sizeof address;
      FileDescriptor socket(accept4(listener_, reinterpret_cast<sockaddr*>(&address), &size_bytes,
                                    SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (socket.get() < 0) {
        if (errno != EAGAIN) std::this_thread::sleep_for(kRetryDelay);
        break;
      }
      if (is_delayed_by_flood(socket, address.sin_addr.s_addr)) continue;
      handshakes_.push_back(
          {{std::move(socket)}, address.sin_addr.s_addr, Clock::now() + limits_.timeout});
    }
    if (handshakes_.size() > limits_.max_count) evict_handshakes();
  }

  /// Each answer to a ClientHello costs a key exchange and a signature. Answering a whole flood
  /// would keep the clients behind it in the listen queue until their timeouts.
  bool is_delayed_by_flood(const FileDescriptor& socket, in_addr_t address) const {
    if (handshakes_.size() < limits_.max_count) return false;
    const std::size_t answered_count =
        std::ranges::count(handshakes_, std::pair(address, true), &Handshake::get_group);
    // For a listening socket, tcpi_unacked is the length of its queue.
    return 2 * answered_count > limits_.max_count &&
           read_tcp_info(socket.get()).tcpi_last_data_recv > kMaxQueueDelayMs &&
           read_tcp_info(listener_).tcpi_unacked > kAcceptBatchCount;
  }

  void evict_handshakes() {
    std::map<std::pair<in_addr_t, bool>, std::size_t> group_sizes;
    for (const Handshake& handshake : handshakes_) ++group_sizes[handshake.get_group()];
    while (handshakes_.size() > limits_.max_count) {
      // Of equal elements, max_element returns the first, which is the oldest.
      const auto oldest = std::ranges::max_element(
          handshakes_, {}, [&](const Handshake& other) { return group_sizes[other.get_group()]; });
      --group_sizes[oldest->get_group()];
      handshakes_.erase(oldest);
    }
  }

  SSL_CTX* const context_;
  const int listener_;
  const HandshakeLimits limits_;
  /// In the order of arrival.
  std::list<Handshake> handshakes_;
};

}  // namespace

std::size_t HandshakeLimits::get_default_count() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_cur / 8, 1024);
}

void accept_tls_clients(SSL_CTX* context, int listener, const HandshakeLimits& limits,
                        const std::stop_token& stop_token,
                        const std::function<void(AuthenticatedClient)>& handle_client) {
  fcntl(listener, F_SETFL, O_NONBLOCK);
  const std::stop_callback on_stop(stop_token, [&] { shutdown(listener, SHUT_RDWR); });
  for (TlsAcceptor acceptor(context, listener, limits); !stop_token.stop_requested();) {
    try {
      for (AuthenticatedClient& client : acceptor.poll_sockets()) handle_client(std::move(client));
    } catch (const std::exception&) {
      // The process lacks memory or threads. The clients see a closed connection, and retry.
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

}  // namespace orbitwarp
