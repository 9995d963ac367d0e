// The configuration of the metadata service on one node.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace orbitwarp {

/// A node that runs, or could run, an etcd member.
struct MemberAddress {
  std::string name;
  std::string host;
  /// The node daemon's port. Only the PeerCaller uses it.
  std::uint16_t rpc_port = 0;
  std::uint16_t etcd_client_port = 0;
  std::uint16_t etcd_peer_port = 0;

  bool operator==(const MemberAddress&) const = default;
};

/// Passes `request` to MetadataService::handle_peer_request on `peer`, over an authenticated
/// connection, and returns its result. Both are binary and at most 256 KiB. Must be thread-safe,
/// and throw on any failure or after a timeout of about 2 seconds.
using PeerCaller = std::function<Bytes(const MemberAddress& peer, ByteView request)>;

struct MemberOptions {
  MemberAddress self;
  /// The IP address that etcd binds.
  std::string listen_address = "127.0.0.1";
  /// One or three nodes. Superseded by MetadataService::set_members.
  std::vector<MemberAddress> initial_members;
  /// Created if absent, and used by nothing else.
  std::filesystem::path data_directory;
  std::filesystem::path credentials_directory;
  PeerCaller call_peer;
  /// All nodes of the cluster file. Any of them may know newer members than this node.
  std::vector<MemberAddress> nodes;
};

/// For a read that each of `node_count` nodes repeats: together they make at most 64 per second.
inline std::chrono::milliseconds get_etcd_poll_interval(std::chrono::milliseconds min_interval,
                                                        std::size_t node_count) {
  return std::max(min_interval, std::chrono::milliseconds(1000 * node_count / 64));
}

}  // namespace orbitwarp
