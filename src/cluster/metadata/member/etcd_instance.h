// The etcd process and the files of one member. The data directory holds:
//
//   etcd/<incarnation>/   etcd's own data directory
//   ballast               the BallastFile
//   members.json          the MemberSet, once it has changed
//   term.json             the TermFence
//   snapshot.db           the snapshot of the last restore
//   tls/, scratch/, etcd.log
#pragma once

#include <array>
#include <memory>

#include "base/child_process.h"
#include "base/storage/directory_syncer.h"
#include "base/tls/tls_proxy.h"
#include "cluster/metadata/member/ballast_file.h"
#include "cluster/metadata/member/member_state.h"
#include "cluster/metadata/member/snapshot_edit.h"

namespace orbitwarp {

/// In MemberOptions::data_directory. It is empty on a node that has never been a member.
inline constexpr const char* kIncarnationsDirectoryName = "etcd";

inline constexpr const char* kHostCredentialsDirectoryName = "tls";

std::string format_peer_url(const MemberAddress& member);

/// Returns the cluster id with which etcd last started in `data_directory`. It is empty unless the
/// node is a member, since the credentials may have been replaced after it ceased to be one.
std::string find_member_cluster_id(const std::filesystem::path& data_directory,
                                   const std::string& node_name);

/// Not thread-safe. etcd dies with the thread that started it.
class EtcdInstance {
 public:
  /// Throws Error if the etcd programs are not installed.
  explicit EtcdInstance(const MemberOptions& options);

  const std::filesystem::path& get_snapshot_path() const { return snapshot_path_; }
  const std::filesystem::path& get_log_path() const { return log_path_; }

  /// See MemberState::is_sole_voter.
  bool is_sole_voter() const;
  void record_further_voter() const;

  // These five methods require that etcd is stopped.

  DataPosition read_position() const;

  /// Frees the disk space that the next two methods and the snapshot file need.
  void release_restore_space();
  /// Call only once etcd serves, since its start allocates space faster than the ballast yields it.
  void reclaim_restore_space() { ballast_.resume_allocation(); }

  /// Writes the snapshot file, with the effect of every log entry and then of `edit`. The data is
  /// not modified. Throws Error if it is corrupt.
  /// Returns the last revision before `edit`.
  std::int64_t export_snapshot(const SnapshotEdit& edit);

  /// Atomically replaces the data with the snapshot file, and starts etcd as a voter of `plan`.
  void start_from_snapshot(const RestorePlan& plan);

  /// Deletes the data and starts etcd, which must have been added to the cluster as a learner.
  /// `peer_urls` are those of all members.
  void start_as_learner(std::uint64_t incarnation, const std::vector<std::string>& peer_urls);

  /// Returns 0 if etcd is not running.
  int get_pid();
  void kill_process() {
    proxies_ = {};
    process_.reset();
  }

  /// Removes the socket files, which some programs cannot copy. Call only once etcd has answered a
  /// request, since its JSON gateway first connects to the client socket by name.
  void unlink_sockets() {
    for (const std::unique_ptr<TlsProxy>& proxy : proxies_) proxy->unlink_server_socket();
  }

  /// etcd does not sync the directories of its first log file and of its snapshots. Returns whether
  /// their entries are durable.
  bool try_sync_directories() { return directory_syncer_.try_sync_changes(); }

  /// Empties the log file once it exceeds its size limit.
  void limit_log_size() const;

 private:
  std::uint64_t find_incarnation() const;
  std::filesystem::path get_incarnation_directory(std::uint64_t incarnation) const;
  void reset_scratch_directory() const;
  void delete_incarnations_except(std::uint64_t kept_incarnation) const;
  /// The output streams that `descriptors` does not redirect go to the log.
  std::unique_ptr<ChildProcess> spawn_program(std::vector<std::string> arguments,
                                              std::map<int, int> descriptors = {}) const;
  /// Throws Error if etcdctl fails, or if `server` is not null and exits first.
  void run_etcdctl(std::vector<std::string> arguments, ChildProcess* server = nullptr,
                   std::map<int, int> descriptors = {}) const;
  std::int64_t apply_edit(const SnapshotEdit& edit, ChildProcess& server,
                          const std::string& endpoint_flag) const;
  void start_server(std::uint64_t incarnation, const std::vector<std::string>& peer_urls);

  const MemberOptions& options_;
  const std::string etcd_program_;
  const std::string etcdctl_program_;
  const std::filesystem::path incarnations_directory_;
  const std::filesystem::path scratch_directory_;
  const std::filesystem::path snapshot_path_;
  const std::filesystem::path log_path_;
  BallastFile ballast_{options_.data_directory / "ballast", incarnations_directory_};
  DirectorySyncer directory_syncer_{incarnations_directory_};
  std::unique_ptr<ChildProcess> process_;
  /// They serve the client port and the peer port.
  std::array<std::unique_ptr<TlsProxy>, 2> proxies_;
};

}  // namespace orbitwarp
