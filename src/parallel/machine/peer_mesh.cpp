#include "parallel/machine/peer_mesh.h"

#include <algorithm>
#include <atomic>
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
  std::uint64_t machine;
};

struct Peer {
  std::unique_ptr<TlsStream> stream;
  Bytes queued;
  bool is_write_due = false;
  /// The write in progress. Empty if there is none.
  Bytes writing;
  /// Complete frames for `receive`.
  Bytes received;
  Clock::time_point next_ping_time;
  std::atomic<Clock::time_point> last_receive_time = Clock::now();
  std::atomic<Clock::duration> least_round_trip = Clock::duration::max();
  std::atomic<unsigned> pong_count = 0;
};

}  // namespace

class PeerMesh::Implementation {
 public:
  explicit Implementation(MeshSettings mesh_settings)
      : settings(std::move(mesh_settings)),
        listener(settings.listener_descriptor),
        peers(settings.machines.size()) {
    configure_tls_context(tls_context.native_handle(), settings.credentials_directory);
    accepting_thread = std::jthread(std::bind_front(&Implementation::accept_connections, this));
    for (std::uint32_t machine = 0; machine < settings.machine; ++machine) {
      spawn(machine, connect_to(machine));
    }
  }

  void enqueue(const Frame& frame) {
    Peer& peer = peers[frame.machine];
    append_frame(peer.queued, frame);
    peer.is_write_due |= peer.queued.size() >= kMaxWaitingBytes;
  }

  void send(const Frame& frame) {
    enqueue(frame);
    peers[frame.machine].is_write_due = true;
  }

  void start_writes() {
    const Clock::time_point now = Clock::now();
    for (std::size_t machine = 0; machine < peers.size(); ++machine) {
      Peer& peer = peers[machine];
      if (!peer.stream || !peer.writing.empty()) continue;
      if (now >= peer.next_ping_time) send_ping(machine);
      if (!std::exchange(peer.is_write_due, false)) continue;
      // Equal intervals would keep the pings to all idle peers together, and delay the others.
      const std::size_t rank = (machine + settings.machine) % peers.size();
      peer.next_ping_time = now + kMaxPingInterval - kMaxPingInterval / 8 * rank / peers.size();
      peer.writing.swap(peer.queued);
      spawn(machine, write_frames(peer));
    }
  }

  MeshSettings settings;
  asio::io_context context{1};
  asio::ssl::context tls_context{asio::ssl::context::tls};
  /// Without work, `context` would stop before the first connection arrives.
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  FileDescriptor listener;
  asio::steady_timer poll_timer{context};
  std::vector<Peer> peers;
  /// Handshakes have their own thread, so that unauthenticated clients cannot delay the frames.
  std::jthread accepting_thread;

 private:
  /// Runs `task`, and reports its network errors as the loss of `machine`.
  void spawn(std::uint16_t machine, asio::awaitable<void> task) {
    asio::co_spawn(context, std::move(task), [this, machine](const std::exception_ptr& failure) {
      try {
        if (failure) std::rethrow_exception(failure);
      } catch (const std::system_error& error) {
        throw PeerLostError(machine, fmt::format("the connection to {} failed: {}",
                                                 settings.machines[machine].name, error.what()));
      }
    });
  }

  void send_ping(std::uint16_t machine) {
    send({FrameKind::kPing, 0, view_bytes(Clock::now()), machine});
  }

  asio::awaitable<void> connect_to(std::uint16_t machine) {
    const PeerAddress& address = settings.machines[machine];
    const auto endpoints =
        tcp::resolver(context).resolve(tcp::v4(), address.host, std::to_string(address.port));
    auto stream = std::make_unique<TlsStream>(context, tls_context);
    co_await asio::async_connect(stream->next_layer(), endpoints, use_awaitable);
    stream->next_layer().set_option(tcp::no_delay(true));
    co_await stream->async_handshake(TlsStream::client, use_awaitable);
    const ConnectionHeader header{hash_bytes(settings.generation), settings.machine};
    co_await asio::async_write(*stream, asio::buffer(&header, sizeof header), use_awaitable);
    co_await read_frames(machine, std::move(stream));
  }

  void accept_connections(const std::stop_token& stop_token) {
    // All peers may connect at once.
    const HandshakeLimits limits{kHandshakeTimeout,
                                 HandshakeLimits::get_default_count() + peers.size()};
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
    if (header.generation_hash == hash_bytes(settings.generation) &&
        header.machine > settings.machine && header.machine < peers.size() &&
        !peers[header.machine].stream) {
      spawn(header.machine, read_frames(header.machine, std::move(stream)));
    }
  }

  asio::awaitable<void> read_frames(std::uint16_t machine, std::unique_ptr<TlsStream> stream) {
    Peer& peer = peers[machine];
    peer.stream = std::move(stream);
    send_ping(machine);
    Bytes buffer(kReadBytes, '\0');
    Bytes unparsed;
    for (;;) {
      const std::size_t count =
          co_await peer.stream->async_read_some(asio::buffer(buffer), use_awaitable);
      peer.last_receive_time = Clock::now();
      unparsed.append(buffer, 0, count);
      unparsed.erase(0, for_each_frame(unparsed, [&](Frame frame) {
                       frame.machine = machine;
                       accept_frame(peer, frame);
                     }));
    }
  }

  void accept_frame(Peer& peer, const Frame& frame) {
    if (frame.kind == FrameKind::kPing) {
      send({FrameKind::kPong, 0, frame.payload, frame.machine});
    } else if (frame.kind == FrameKind::kPong) {
      const auto ping_time = ByteReader(frame.payload).read_value<Clock::time_point>();
      peer.least_round_trip = std::min(peer.least_round_trip.load(), Clock::now() - ping_time);
      if (++peer.pong_count < kInitialPingCount) send_ping(frame.machine);
    } else {
      append_frame(peer.received, frame);
    }
  }

  static asio::awaitable<void> write_frames(Peer& peer) {
    co_await asio::async_write(*peer.stream, asio::buffer(peer.writing), use_awaitable);
    peer.writing.clear();
  }
};

PeerMesh::PeerMesh(MeshSettings settings)
    : implementation_(std::make_unique<Implementation>(std::move(settings))) {}

PeerMesh::~PeerMesh() = default;

void PeerMesh::send(const Frame& frame) { implementation_->send(frame); }

void PeerMesh::enqueue(const Frame& frame) { implementation_->enqueue(frame); }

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

void PeerMesh::receive(const std::function<void(const Frame&)>& visit) {
  for (Peer& peer : implementation_->peers) for_each_frame(std::exchange(peer.received, {}), visit);
}

bool PeerMesh::is_connected() const {
  // This machine's own entry is the only one without a pong.
  return std::ranges::count_if(implementation_->peers,
                               [](const Peer& peer) { return peer.pong_count == 0; }) == 1;
}

std::vector<std::uint32_t> PeerMesh::find_unresponsive_peers(
    std::chrono::milliseconds timeout) const {
  const Implementation& mesh = *implementation_;
  std::vector<std::uint32_t> unresponsive_peers;
  for (std::uint32_t machine = 0; machine < mesh.peers.size(); ++machine) {
    const Clock::duration idle_time = Clock::now() - mesh.peers[machine].last_receive_time.load();
    if (machine != mesh.settings.machine && idle_time > timeout)
      unresponsive_peers.push_back(machine);
  }
  return unresponsive_peers;
}

double PeerMesh::measure_round_trip_s() const {
  const Implementation& mesh = *implementation_;
  std::vector<Clock::duration> round_trips;
  for (const Peer& peer : mesh.peers) {
    if (&peer == &mesh.peers[mesh.settings.machine]) continue;
    while (peer.pong_count < kInitialPingCount) std::this_thread::sleep_for(1ms);
    round_trips.push_back(peer.least_round_trip);
  }
  std::ranges::sort(round_trips);
  return std::chrono::duration<double>(round_trips[round_trips.size() / 2]).count();
}

}  // namespace orbitwarp
