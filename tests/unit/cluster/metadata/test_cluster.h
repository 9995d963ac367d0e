// Several metadata services in one process, each with a real etcd.
#pragma once

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <shared_mutex>
#include <sstream>
#include <thread>

#include "base/files.h"
#include "base/nonce.h"
#include "base/temporary_directory.h"
#include "base/tls/credentials.h"
#include "cluster/metadata/member/metadata_service.h"

namespace orbitwarp {

inline void wait_until(std::string_view description, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(90);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) throw Error("timeout: {}", description);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

/// Returns whether the signal was sent. That needs `marker` in the command line of the process,
/// since a reported pid may have been reused.
[[nodiscard]] inline bool signal_process(int pid, const std::string& marker, int signal) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  std::ostringstream command_line;
  command_line << std::ifstream(fmt::format("/proc/{}/cmdline", pid)).rdbuf();
  return command_line.view().find(marker) != std::string_view::npos &&
         syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0) == 0;
}

class TestCluster : public testing::Test {
 protected:
  using Indices = std::vector<int>;

  TestCluster() { generate_credentials(get_credentials_directory()); }
  ~TestCluster() override { stop_nodes({0, 1, 2, 3}); }

  std::filesystem::path get_path(const std::string& name) const {
    return directory_.get_path() / name;
  }
  std::filesystem::path get_credentials_directory() const { return get_path("credentials"); }
  std::filesystem::path get_data_directory(int index) const {
    return get_path(get_address(index).name);
  }

  /// The RPC port is the node's index.
  MemberAddress get_address(int index) const {
    return {fmt::format("node{}", index), fmt::format("{}.{}", subnet_, index + 1),
            static_cast<std::uint16_t>(index), 12379, 12380};
  }

  std::vector<MemberAddress> get_addresses(const Indices& indices) const {
    std::vector<MemberAddress> addresses;
    for (const int index : indices) addresses.push_back(get_address(index));
    return addresses;
  }

  MetadataService& get_service(int index) { return *services_[index]; }
  MetadataStore& get_store(int index) { return get_service(index).get_store(); }

  void start_nodes(const Indices& indices) {
    for (const int index : indices) {
      auto service = std::make_unique<MetadataService>(MemberOptions{
          get_address(index), get_address(index).host, get_addresses(initial_members_),
          get_data_directory(index), get_credentials_directory(),
          [this, index](const MemberAddress& peer, ByteView request) {
            if ((isolated_index_ == index) != (isolated_index_ == peer.rpc_port))
              throw Error("{} is unreachable", peer.name);
            return call_peer(peer, request);
          },
          get_addresses(listed_nodes_)});
      const std::lock_guard lock(mutex_);
      services_[index] = std::move(service);
    }
  }

  /// Freezes the etcd processes that run first, so that they all crash in the same state.
  void stop_nodes(const Indices& indices) {
    for (const int index : indices) std::ignore = try_signal_etcd(index, SIGSTOP);
    std::vector<std::unique_ptr<MetadataService>> stopped;
    const std::lock_guard lock(mutex_);
    for (const int index : indices) stopped.push_back(std::move(services_[index]));
  }

  [[nodiscard]] bool try_signal_etcd(int index, int signal) {
    const int pid = services_[index] ? get_service(index).get_status().etcd_pid : 0;
    return pid != 0 && signal_process(pid, get_data_directory(index), signal);
  }

  void signal_etcd(const Indices& indices, int signal) {
    for (const int index : indices) {
      if (!try_signal_etcd(index, signal))
        throw Error("signal {} did not reach the etcd of node {}", signal, index);
    }
  }

  /// Without the advice to the operator.
  std::string get_description(int index) {
    const std::string description = get_service(index).get_status().description;
    return description.substr(0, description.find(". "));
  }

  void wait_for_description(const Indices& indices, const std::string& description) {
    for (const int index : indices) {
      wait_until(fmt::format("node{} reports '{}'", index, description),
                 [&] { return get_description(index) == description; });
    }
  }

  void start_voters(const Indices& indices) {
    start_nodes(indices);
    wait_for_description(indices, "voter");
  }

  /// Returns once the change has ended, and every running node has its new role.
  void change_members(const Indices& members) {
    MetadataService& service = get_service(members.front());
    service.set_members(get_addresses(members), {"fence", kAbsentRevision});
    wait_until("the change ends", [&] { return service.get_status().previous_members.empty(); });
    for (int index = 0; index < std::ssize(services_); ++index) {
      const bool is_member = std::ranges::count(members, index) > 0;
      if (services_[index]) wait_for_description({index}, is_member ? "voter" : "not a member");
    }
  }

  /// Repeats the write until it is acknowledged.
  void write_value(int index, const std::string& key, const Bytes& value) {
    wait_until("a write commits", [&] {
      try {
        return get_store(index).commit_transaction({.puts = {{key, value}}}).outcome ==
               TransactionOutcome::kCommitted;
      } catch (const MetadataUnavailableError&) {
        return false;
      }
    });
  }

  Bytes read_value(int index, const std::string& key) {
    return get_store(index).get_entry(key).value_or(MetadataEntry{.value = "absent"}).value;
  }

  Indices initial_members_ = {0, 1, 2};
  /// The nodes of the cluster file.
  Indices listed_nodes_;
  /// The peer requests from and to this node fail.
  std::atomic<int> isolated_index_ = -1;

 private:
  Bytes call_peer(const MemberAddress& peer, ByteView request) {
    const std::shared_lock lock(mutex_);
    if (!services_[peer.rpc_port]) throw Error("{} is down", peer.name);
    return services_[peer.rpc_port]->handle_peer_request(request);
  }

  const TemporaryDirectory directory_;
  /// A random part of the loopback network keeps concurrent tests apart.
  const std::string subnet_ =
      fmt::format("127.{}.{}", 1 + generate_nonce() % 254, generate_nonce() % 256);
  std::shared_mutex mutex_;
  std::array<std::unique_ptr<MetadataService>, 4> services_;
};

}  // namespace orbitwarp
