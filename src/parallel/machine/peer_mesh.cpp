#include "parallel/machine/peer_mesh.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>
#include <utility>

#include "base/hash.h"
#include "base/tls/tls_context.h"
#include "base/tls/tls_stream.h"

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;
using asio::use_awaitable;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

/// Longer than any pause of a peer that a run survives.
constexpr auto kHandshakeTimeout = 60s;
/// A connection on which this machine has written nothing for up to this long gets a ping.
constexpr Clock::duration kMaxPingInterval = 400ms;
/// This many pings follow each other without a pause when a connection opens.
constexpr unsigned kInitialPingCount = 4;
constexpr std::size_t kReadBytes = 64 << 10;
/// Enqueued frames leave once they have this size.
constexpr std::size_t kMaxWaitingBytes = 48 << 10;

/// The first message on a connection.
struct ConnectionHeader {
  std::uint64_t generation_hash;
  CopyId copy;
};

/// The connection to one copy of another machine.
struct Connection {
  std::size_t get_backlog_bytes() const { return queued.size() + writing.size() + held_bytes; }

  CopyId copy;
  std::unique_ptr<TlsStream> stream;
  Bytes queued;
  bool is_write_due = false;
  /// The write in progress. Empty if there is none.
  Bytes writing;
  /// From the last kBacklog frame.
  std::uint64_t held_bytes = 0;
  /// Complete frames for `receive`.
  Bytes received;
  Clock::time_point next_ping_time;
  std::atomic<Clock::time_point> last_receive_time = Clock::now();
  std::atomic<Clock::duration> least_round_trip = Clock::duration::max();
  std::atomic<unsigned> pong_count = 0;
  std::atomic<bool> is_lost = false;
};

void enqueue_frame(Connection& connection, const Frame& frame, bool is_due) {
  if (connection.is_lost) return;
  append_frame(connection.queued, frame);
  connection.is_write_due |= is_due || connection.queued.size() >= kMaxWaitingBytes;
}

void send_ping(Connection& connection) {
  enqueue_frame(connection, {FrameKind::kPing, 0, view_bytes(Clock::now())}, true);
}

void accept_frame(Connection& connection, const Frame& frame) {
  if (frame.kind == FrameKind::kPing) {
    enqueue_frame(connection, {FrameKind::kPong, 0, frame.payload}, true);
  } else if (frame.kind == FrameKind::kPong) {
    const auto ping_time = ByteReader(frame.payload).read_value<Clock::time_point>();
    connection.least_round_trip =
        std::min(connection.least_round_trip.load(), Clock::now() - ping_time);
    if (++connection.pong_count < kInitialPingCount) send_ping(connection);
  } else if (frame.kind == FrameKind::kBacklog) {
    connection.held_bytes = ByteReader(frame.payload).read_value<std::uint64_t>();
  } else {
    append_frame(connection.received, frame);
  }
}

asio::awaitable<void> read_frames(Connection& connection, std::unique_ptr<TlsStream> stream) {
  if (connection.is_lost) co_return;
  connection.stream = std::move(stream);
  send_ping(connection);
  Bytes buffer(kReadBytes, '\0');
  Bytes unparsed;
  for (;;) {
    const std::size_t count =
        co_await connection.stream->async_read_some(asio::buffer(buffer), use_awaitable);
    connection.last_receive_time = Clock::now();
    unparsed.append(buffer, 0, count);
    unparsed.erase(0, for_each_frame(unparsed, [&](Frame frame) {
                     frame.machine = connection.copy.machine_index;
                     accept_frame(connection, frame);
                   }));
  }
}

asio::awaitable<void> write_frames(Connection& connection) {
  std::error_code error;
  co_await asio::async_write(*connection.stream, asio::buffer(connection.writing),
                             asio::redirect_error(use_awaitable, error));
  connection.writing.clear();
  if (!error) co_return;
  connection.writing.shrink_to_fit();
  throw std::system_error(error);
}

}  // namespace

class PeerMesh::Implementation {
 public:
  explicit Implementation(MeshSettings mesh_settings)
      : settings(std::move(mesh_settings)),
        listener(settings.listener_descriptor),
        peers(settings.machines.size()) {
    for (const CopyId copy : list_copies(settings.machines)) {
      if (copy.machine_index == settings.self.machine_index) continue;
      peers[copy.machine_index].push_back(&connections.emplace_back(copy));
    }
    configure_tls_context(tls_context.native_handle(), settings.credentials_directory);
    accepting_thread = std::jthread(std::bind_front(&Implementation::accept_connections, this));
    for (Connection& connection : connections) {
      if (connection.copy < settings.self) spawn(connection, connect_to(connection));
    }
  }

  void start_writes() {
    const Clock::time_point now = Clock::now();
    for (Connection& connection : connections) {
      if (connection.is_lost || close_if_lagging(connection)) continue;
      if (!connection.stream || !connection.writing.empty()) continue;
      if (now >= connection.next_ping_time) send_ping(connection);
      if (!std::exchange(connection.is_write_due, false)) continue;
      // Equal intervals would keep the pings to all idle peers together, and delay the others.
      const std::size_t rank =
          (connection.copy.machine_index + settings.self.machine_index) % peers.size();
      connection.next_ping_time =
          now + kMaxPingInterval - kMaxPingInterval / 8 * rank / peers.size();
      connection.writing.swap(connection.queued);
      spawn(connection, write_frames(connection));
    }
  }

  MeshSettings settings;
  asio::io_context context{1};
  asio::ssl::context tls_context{asio::ssl::context::tls};
  /// Without work, `context` would stop before the first connection arrives.
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  FileDescriptor listener;
  asio::steady_timer poll_timer{context};
  std::deque<Connection> connections;
  /// By machine and copy. Empty for this machine.
  std::vector<std::vector<Connection*>> peers;
  /// Handshakes have their own thread, so that unauthenticated clients cannot delay the frames.
  std::jthread accepting_thread;

 private:
  /// Runs `task`, whose network errors close `connection`.
  void spawn(Connection& connection, asio::awaitable<void> task) {
    asio::co_spawn(context, std::move(task), [this, &connection](const std::exception_ptr& error) {
      try {
        if (error) std::rethrow_exception(error);
      } catch (const std::system_error& network_error) {
        close_connection(connection, network_error.what());
      }
    });
  }

  /// The connection to the other copy of the same machine. Null if there is none, or it is lost.
  const Connection* find_twin(const Connection& connection) const {
    for (const Connection* other : peers[connection.copy.machine_index]) {
      if (other != &connection && !other->is_lost) return other;
    }
    return nullptr;
  }

  bool close_if_lagging(Connection& connection) {
    if (connection.get_backlog_bytes() <= settings.max_lag_bytes) return false;
    const Connection* twin = find_twin(connection);
    if (twin == nullptr ||
        connection.get_backlog_bytes() <= twin->get_backlog_bytes() + settings.max_lag_bytes)
      return false;
    close_connection(connection, "it lags behind its other copy");
    return true;
  }

  /// Throws PeerLostError if no connection to that machine remains.
  void close_connection(Connection& connection, std::string_view cause) {
    if (connection.is_lost.exchange(true)) return;
    Bytes().swap(connection.queued);
    std::error_code ignored_error;
    if (connection.stream) std::ignore = connection.stream->next_layer().close(ignored_error);
    if (find_twin(connection) != nullptr) return;
    throw PeerLostError(
        connection.copy.machine_index,
        fmt::format("the connection to {} failed: {}",
                    get_copy_address(settings.machines, connection.copy).name, cause));
  }

  asio::awaitable<void> connect_to(Connection& connection) {
    const CopyAddress address = get_copy_address(settings.machines, connection.copy);
    const auto endpoints =
        tcp::resolver(context).resolve(tcp::v4(), address.host, std::to_string(address.port));
    auto stream = std::make_unique<TlsStream>(context, tls_context);
    co_await asio::async_connect(stream->next_layer(), endpoints, use_awaitable);
    stream->next_layer().set_option(tcp::no_delay(true));
    co_await stream->async_handshake(TlsStream::client, use_awaitable);
    const ConnectionHeader header{hash_bytes(settings.generation), settings.self};
    co_await asio::async_write(*stream, asio::buffer(&header, sizeof header), use_awaitable);
    co_await read_frames(connection, std::move(stream));
  }

  void accept_connections(const std::stop_token& stop_token) {
    // All peers may connect at once.
    const HandshakeLimits limits{kHandshakeTimeout,
                                 HandshakeLimits::get_default_count() + connections.size()};
    accept_tls_clients(tls_context.native_handle(), listener.get(), limits, stop_token,
                       [this](AuthenticatedClient client) {
                         // A client that is no peer must not fail the run, so errors are ignored.
                         asio::co_spawn(context, admit_peer(std::move(client)), asio::detached);
                       });
  }

  asio::awaitable<void> admit_peer(AuthenticatedClient client) {
    std::unique_ptr<TlsStream> stream = create_tls_stream(context, std::move(client));
    ConnectionHeader header{};
    co_await asio::async_read(*stream, asio::buffer(&header, sizeof header), use_awaitable);
    const auto connection = std::ranges::find(connections, header.copy, &Connection::copy);
    if (header.generation_hash == hash_bytes(settings.generation) && header.copy > settings.self &&
        connection != connections.end() && !connection->stream) {
      spawn(*connection, read_frames(*connection, std::move(stream)));
    }
  }
};

PeerMesh::PeerMesh(MeshSettings settings)
    : implementation_(std::make_unique<Implementation>(std::move(settings))) {}

PeerMesh::~PeerMesh() = default;

void PeerMesh::send(const Frame& frame) {
  for (Connection* copy : implementation_->peers[frame.machine]) enqueue_frame(*copy, frame, true);
}

void PeerMesh::enqueue(const Frame& frame) {
  for (Connection* copy : implementation_->peers[frame.machine]) enqueue_frame(*copy, frame, false);
}

void PeerMesh::poll(std::chrono::microseconds timeout) {
  Implementation& mesh = *implementation_;
  mesh.start_writes();
  if (mesh.context.poll() > 0 || timeout == 0us) return;
  // run_one_for would round the timeout up to a millisecond; a timer does not.
  mesh.poll_timer.expires_after(timeout);
  mesh.poll_timer.async_wait([](const std::error_code&) {});
  mesh.context.run_one();
  mesh.poll_timer.cancel();
  mesh.context.poll();
}

void PeerMesh::receive(const std::function<void(const Frame&, std::uint32_t)>& visit) {
  for (Connection& connection : implementation_->connections) {
    for_each_frame(std::exchange(connection.received, {}),
                   [&](const Frame& frame) { visit(frame, connection.copy.copy_index); });
  }
}

bool PeerMesh::is_connected() const {
  return std::ranges::all_of(implementation_->peers, [](const std::vector<Connection*>& copies) {
    return copies.empty() ||
           std::ranges::any_of(copies, [](const Connection* copy) { return copy->pong_count > 0; });
  });
}

std::vector<std::uint32_t> PeerMesh::find_unresponsive_peers(
    std::chrono::milliseconds timeout) const {
  const auto& peers = implementation_->peers;
  const auto is_silent = [&](const Connection* copy) {
    return Clock::now() - copy->last_receive_time.load() > timeout;
  };
  std::vector<std::uint32_t> unresponsive_peers;
  for (std::uint32_t machine = 0; machine < peers.size(); ++machine) {
    if (!peers[machine].empty() && std::ranges::all_of(peers[machine], is_silent))
      unresponsive_peers.push_back(machine);
  }
  return unresponsive_peers;
}

std::vector<CopyId> PeerMesh::list_lost_copies() const {
  std::vector<CopyId> copies;
  for (const Connection& connection : implementation_->connections) {
    if (connection.is_lost) copies.push_back(connection.copy);
  }
  return copies;
}

double PeerMesh::measure_round_trip_s() const {
  std::vector<Clock::duration> round_trips;
  for (const Connection& connection : implementation_->connections) {
    while (connection.pong_count < kInitialPingCount) std::this_thread::sleep_for(1ms);
    round_trips.push_back(connection.least_round_trip);
  }
  std::ranges::sort(round_trips);
  return std::chrono::duration<double>(round_trips[round_trips.size() / 2]).count();
}

}  // namespace orbitwarp
