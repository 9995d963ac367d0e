#pragma once

#include <poll.h>

#include <array>
#include <map>
#include <string>

#include "base/files.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// One end of an unlimited transfer, or of an application's connection, in the running kernel's
/// TCP, with default settings apart from the receive buffer. It lives in a network namespace of its
/// own, whose only device is a TUN device.
class KernelEndpoint {
 public:
  struct Packet {
    /// An IPv4 packet. Empty if the kernel has none to send.
    ByteView content;
    /// Without TCP options, as in the model.
    std::uint16_t size_bytes = 0;
  };

  /// Moves the calling thread into the new namespace. `direction` 0 sends the unlimited transfer,
  /// or is the application's server.
  KernelEndpoint(const Scenario& scenario, FlowId flow, unsigned direction);

  /// These become ready when run_application and read_packet, respectively, have work.
  pollfd get_socket_request() const {
    return {socket_.get(), static_cast<short>(POLLIN | (unsent_bytes_ > 0 ? POLLOUT : 0)), 0};
  }
  pollfd get_device_request() const { return {device_.get(), POLLIN, 0}; }
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  /// The namespace's TcpExt counters, such as TCPTimeouts.
  std::map<std::string, std::int64_t> read_counters() const;

  /// Sets the codepoint CE of an ECN-capable IPv4 packet, and otherwise returns false.
  static bool mark_packet(Bytes& content);

  void queue_bytes(std::uint64_t size_bytes) { unsent_bytes_ += size_bytes; }
  /// Connects or accepts, and then fills the send buffer and empties the receive buffer.
  void run_application();
  void write_packet(ByteView content) const;
  /// The content is valid until the next call.
  Packet read_packet();

 private:
  void create_device(int mtu_bytes);

  unsigned direction_;
  bool is_listener_;
  bool is_connected_ = false;
  std::uint64_t unsent_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  FileDescriptor socket_;
  FileDescriptor device_;
  FileDescriptor counter_file_;
  std::array<char, 1 << 14> packet_buffer_{};
};

}  // namespace orbitwarp
