#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "parallel/sync/frame.h"
#include "parallel/worker/machine_job.h"

namespace orbitwarp {

/// No connection to any copy of another machine of the run could be made, or all broke.
class PeerLostError : public Error {
 public:
  PeerLostError(std::uint32_t lost_machine, const std::string& message)
      : Error("{}", message), machine(lost_machine) {}

  std::uint32_t machine;
};

struct MeshSettings {
  /// All machines of the run, this one included.
  std::vector<MachineInfo> machines;
  CopyId self;
  /// A connection that names another generation is closed.
  std::string generation;
  std::filesystem::path credentials_directory;
  int listener_descriptor = -1;
  /// The connection to a copy is closed once its backlog exceeds that of the machine's other copy
  /// by this much. A *backlog* is what is unsent, and what the copy reports in a kBacklog frame.
  std::size_t max_lag_bytes = 256 << 20;
};

/// One mutually authenticated TLS connection to each copy of each other machine of a run. Frames on
/// one connection arrive in order. One thread calls send, poll and receive; any thread may call the
/// rest.
class PeerMesh {
 public:
  explicit PeerMesh(MeshSettings settings);
  ~PeerMesh();

  /// Queues `frame` for all copies of `frame.machine`. Never blocks, even before the connection
  /// exists.
  void send(const Frame& frame);
  /// Like `send`, but the frame may wait for the next `send` to that peer, to share its packet.
  void enqueue(const Frame& frame);

  /// Transfers data, waiting at most `timeout` for something to happen. All frames queued for a
  /// peer since the last call leave in one write. Throws PeerLostError.
  void poll(std::chrono::microseconds timeout);

  /// Passes on the frames that have arrived, with `machine` set to the sender. `visit` may call
  /// send and poll.
  void receive(const std::function<void(const Frame&, std::uint32_t copy_index)>& visit);

  /// Whether a copy of every peer has answered a ping.
  bool is_connected() const;

  /// The peers from none of whose copies anything has arrived for `timeout`.
  std::vector<std::uint32_t> find_unresponsive_peers(std::chrono::milliseconds timeout) const;

  /// The copies whose connections failed or were closed. They are never opened again.
  std::vector<CopyId> list_lost_copies() const;

  /// The median over the peers of the least measured round trip, in seconds. Blocks until each peer
  /// has answered a few pings, so it is for jobs without mirrors.
  double measure_round_trip_s() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace orbitwarp
