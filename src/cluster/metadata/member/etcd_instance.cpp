#include "cluster/metadata/member/etcd_instance.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "base/files.h"
#include "base/tls/credential_files.h"
#include "base/tls/credentials.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kToolTimeout = 60s;
constexpr auto kToolPollInterval = 10ms;
constexpr std::uintmax_t kMaxLogBytes = 8 << 20;
constexpr const char* kSoleVoterFileName = "sole-voter";
/// etcd's Unix sockets are in its working directory, and their names must look like host:port.
constexpr const char* kClientSocketName = "localhost:1";
constexpr const char* kPeerSocketName = "localhost:2";

/// Prefers the copy that an installed package bundles to Debian's.
std::string find_program(const std::string& name) {
  const fs::path prefix = fs::read_symlink("/proc/self/exe").parent_path().parent_path();
  for (const fs::path& path : {prefix / "libexec/orbitwarp" / name, fs::path("/usr/bin") / name}) {
    if (access(path.c_str(), X_OK) == 0) return path;
  }
  throw Error("cannot find the program {}: install the packages etcd-server and etcd-client", name);
}

std::string format_url(const std::string& host, std::uint16_t port) {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("https://{}:{}", is_ipv6 ? "[" + host + "]" : host, port);
}

/// A member's name in etcd is its peer URL, which is known even before the member has started.
std::vector<std::string> append_identity_flags(std::vector<std::string> arguments,
                                               const std::string& own_url,
                                               std::vector<std::string> peer_urls) {
  for (std::string& url : peer_urls) url = fmt::format("{0}={0}", url);
  arguments.push_back("--name=" + own_url);
  arguments.push_back("--initial-advertise-peer-urls=" + own_url);
  arguments.push_back(fmt::format("--initial-cluster={}", fmt::join(peer_urls, ",")));
  return arguments;
}

void sync_tree(const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    sync_path(entry);
  }
  sync_path(directory);
}

/// Returns the wait status of `process`, or nothing after kToolTimeout or once `is_done`.
std::optional<int> wait_for_exit_or(ChildProcess& process, const std::function<bool()>& is_done) {
  for (auto poll_count = kToolTimeout / kToolPollInterval; poll_count > 0 && !is_done();
       --poll_count) {
    if (const std::optional<int> status = process.wait_for_exit(kToolPollInterval)) return status;
  }
  return std::nullopt;
}

}  // namespace

std::string format_peer_url(const MemberAddress& member) {
  return format_url(member.host, member.etcd_peer_port);
}

std::string find_member_cluster_id(const fs::path& data_directory, const std::string& node_name) {
  const fs::path member_set_path = data_directory / kMemberSetFileName;
  const fs::path tls_directory = data_directory / kHostCredentialsDirectoryName;
  if (!exists(tls_directory / kCertificateFileName) ||
      (exists(member_set_path) &&
       !contains_member(read_member_set_file(member_set_path).members, node_name)))
    return {};
  return read_cluster_id(tls_directory);
}

EtcdInstance::EtcdInstance(const MemberOptions& options)
    : options_(options),
      etcd_program_(find_program("etcd")),
      etcdctl_program_(find_program("etcdctl")),
      incarnations_directory_(options.data_directory / kIncarnationsDirectoryName),
      scratch_directory_(options.data_directory / "scratch"),
      snapshot_path_(options.data_directory / "snapshot.db"),
      log_path_(options.data_directory / "etcd.log") {
  create_directories_durably(incarnations_directory_);
  fs::permissions(options.data_directory, fs::perms::owner_all);
}

DataPosition EtcdInstance::read_position() const {
  const std::uint64_t incarnation = find_incarnation();
  if (incarnation == 0) return {};
  return {incarnation,
          read_last_log_position(get_incarnation_directory(incarnation) / "member/wal")};
}

bool EtcdInstance::is_sole_voter() const {
  return fs::exists(get_incarnation_directory(find_incarnation()) / kSoleVoterFileName);
}

void EtcdInstance::record_further_voter() const {
  const fs::path directory = get_incarnation_directory(find_incarnation());
  fs::remove(directory / kSoleVoterFileName);
  sync_path(directory);
}

void EtcdInstance::release_restore_space() {
  ballast_.release_space();
  if (const std::uint64_t incarnation = find_incarnation(); incarnation != 0)
    release_preallocated_space(get_incarnation_directory(incarnation) / "member/wal");
}

std::int64_t EtcdInstance::export_snapshot(const SnapshotEdit& edit) {
  reset_scratch_directory();
  const fs::path copy = scratch_directory_ / "copy";
  if (const std::uint64_t incarnation = find_incarnation(); incarnation != 0) {
    const fs::path original = get_incarnation_directory(incarnation);
    copy_log_as_committed(original / "member/wal", copy / "member/wal");
    fs::copy(original / "member/snap", copy / "member/snap");
  }
  // A private server replays the copy. It has no quota, so that it takes the edit at any size.
  const std::string client_url = fmt::format("unix://{}", kClientSocketName);
  const std::string peer_url = fmt::format("unix://{}", kPeerSocketName);
  const std::unique_ptr<ChildProcess> server = spawn_program(append_identity_flags(
      {etcd_program_, "--data-dir=" + copy.string(), "--force-new-cluster", "--logger=zap",
       "--log-level=error", "--heartbeat-interval=10", "--election-timeout=50",
       "--quota-backend-bytes=-1", "--listen-peer-urls=" + peer_url,
       "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url},
      peer_url, {peer_url}));
  wait_for_exit_or(*server, [&] { return fs::exists(scratch_directory_ / kClientSocketName); });
  // etcd accepts requests only after it has applied an entry of its own, and so all earlier ones.
  const std::string endpoint_flag = "--endpoints=" + client_url;
  const std::int64_t revision = apply_edit(edit, *server, endpoint_flag);
  run_etcdctl({"snapshot", "save", snapshot_path_, endpoint_flag}, server.get());
  return revision;
}

std::int64_t EtcdInstance::apply_edit(const SnapshotEdit& edit, ChildProcess& server,
                                      const std::string& endpoint_flag) const {
  const std::string timeout_flag = fmt::format("--command-timeout={}s", kToolTimeout.count());
  const fs::path listing_path = scratch_directory_ / "listing.json";
  const FileDescriptor listing = open_file(listing_path, O_WRONLY | O_CREAT, 0600);
  run_etcdctl({"get", "--prefix", "", "--write-out=json", endpoint_flag, timeout_flag}, &server,
              {{STDOUT_FILENO, listing.get()}});
  // A NOSPACE alarm is part of the data, and refuses all writes. The members raise it again if due.
  run_etcdctl({"alarm", "disarm", endpoint_flag, timeout_flag}, &server);
  const fs::path input_path = scratch_directory_ / "transaction.txt";
  const SyncSuspension sync_suspension;
  const Bytes content = read_file(listing_path);
  for (const std::string& input : plan_snapshot_transactions(content, edit)) {
    write_file_durably(input_path, input, 0600);
    run_etcdctl({"txn", endpoint_flag}, &server,
                {{STDIN_FILENO, open_file(input_path, O_RDONLY).get()}});
  }
  return parse_listing_revision(content);
}

void EtcdInstance::start_from_snapshot(const RestorePlan& plan) {
  std::vector<std::string> peer_urls(plan.voters.size());
  std::ranges::transform(plan.voters, peer_urls.begin(), format_peer_url);
  reset_scratch_directory();
  const fs::path restored = scratch_directory_ / "restored";
  run_etcdctl(append_identity_flags(
      {"snapshot", "restore", snapshot_path_, "--data-dir=" + restored.string(),
       "--initial-cluster-token=" + plan.token},
      format_peer_url(options_.self), peer_urls));
  if (plan.voters.size() == 1) write_file_durably(restored / kSoleVoterFileName, "");
  sync_tree(restored);
  fs::remove_all(get_incarnation_directory(plan.lineage.incarnation));
  rename_durably(restored, get_incarnation_directory(plan.lineage.incarnation));
  delete_incarnations_except(plan.lineage.incarnation);
  start_server(plan.lineage.incarnation, peer_urls);
}

void EtcdInstance::start_as_learner(std::uint64_t incarnation,
                                    const std::vector<std::string>& peer_urls) {
  delete_incarnations_except(0);
  fs::create_directory(get_incarnation_directory(incarnation), options_.data_directory);
  fs::create_directory(get_incarnation_directory(incarnation) / "member", options_.data_directory);
  sync_tree(incarnations_directory_);
  start_server(incarnation, peer_urls);
}

int EtcdInstance::get_pid() {
  return process_ && !process_->wait_for_exit() ? process_->get_pid() : 0;
}

void EtcdInstance::limit_log_size() const {
  if (fs::exists(log_path_) && fs::file_size(log_path_) > kMaxLogBytes) {
    fs::resize_file(log_path_, 0);
  }
}

std::uint64_t EtcdInstance::find_incarnation() const {
  std::uint64_t newest = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(incarnations_directory_)) {
    if (!fs::exists(entry.path() / "member/wal")) continue;
    newest = std::max<std::uint64_t>(newest, std::stoull(entry.path().filename()));
  }
  return newest;
}

fs::path EtcdInstance::get_incarnation_directory(std::uint64_t incarnation) const {
  return incarnations_directory_ / std::to_string(incarnation);
}

void EtcdInstance::reset_scratch_directory() const {
  fs::remove_all(scratch_directory_);
  fs::create_directory(scratch_directory_);
}

void EtcdInstance::delete_incarnations_except(std::uint64_t kept_incarnation) const {
  reset_scratch_directory();
  // The rename is atomic and synced, so that a power loss cannot leave a partly deleted data
  // directory.
  for (const fs::directory_entry& entry : fs::directory_iterator(incarnations_directory_)) {
    if (entry.path() == get_incarnation_directory(kept_incarnation)) continue;
    fs::rename(entry, scratch_directory_ / entry.path().filename());
  }
  sync_path(incarnations_directory_);
  reset_scratch_directory();
}

std::unique_ptr<ChildProcess> EtcdInstance::spawn_program(std::vector<std::string> arguments,
                                                          std::map<int, int> descriptors) const {
  const FileDescriptor log = open_file(log_path_, O_WRONLY | O_CREAT | O_APPEND, 0600);
  descriptors.insert({{STDOUT_FILENO, log.get()}, {STDERR_FILENO, log.get()}});
  // The environment is dropped because ETCD_* and proxy variables would change the configuration.
  return std::make_unique<ChildProcess>(ChildProcessOptions{.arguments = std::move(arguments),
                                                            .descriptors = std::move(descriptors),
                                                            .working_directory = scratch_directory_,
                                                            .inherits_environment = false});
}

void EtcdInstance::run_etcdctl(std::vector<std::string> arguments, ChildProcess* server,
                               std::map<int, int> descriptors) const {
  const std::string command = fmt::format("etcdctl {} {}", arguments[0], arguments[1]);
  arguments.insert(arguments.begin(), etcdctl_program_);
  const auto has_server_exited = [&] { return server != nullptr && server->wait_for_exit(); };
  if (wait_for_exit_or(*spawn_program(std::move(arguments), std::move(descriptors)),
                       has_server_exited) != 0) {
    throw Error("{} failed; see {}", command, log_path_.string());
  }
}

void EtcdInstance::start_server(std::uint64_t incarnation,
                                const std::vector<std::string>& peer_urls) {
  const MemberAddress& self = options_.self;
  const fs::path tls_directory = options_.data_directory / kHostCredentialsDirectoryName;
  issue_host_certificate(options_.credentials_directory, self.host, tls_directory);
  // etcd does not limit incomplete handshakes, so only authenticated clients may reach it.
  const auto create_proxy = [&](std::uint16_t port, const char* socket_name) {
    return std::make_unique<TlsProxy>(
        TlsProxySettings{options_.listen_address, port, options_.credentials_directory,
                         tls_directory, scratch_directory_ / socket_name});
  };
  proxies_ = {create_proxy(self.etcd_client_port, kClientSocketName),
              create_proxy(self.etcd_peer_port, kPeerSocketName)};
  std::vector<std::string> arguments = {
      etcd_program_,
      "--data-dir=" + get_incarnation_directory(incarnation).string(),
      "--initial-cluster-state=existing",
      fmt::format("--listen-peer-urls=unixs://{}", kPeerSocketName),
      fmt::format("--listen-client-urls=unixs://{}", kClientSocketName),
      "--advertise-client-urls=" + format_url(self.host, self.etcd_client_port),
      "--heartbeat-interval=100",
      // A leader sends no heartbeat during an fsync, so this bounds the stall from its slow disk.
      "--election-timeout=500",
      // A member that was paused, starved or cut off must not depose a healthy leader.
      "--pre-vote",
      // The check refuses to add a learner while any member is down, the replaced one included.
      "--strict-reconfig-check=false",
      // A peer's source address may differ from its advertised one. The signature is still checked.
      "--experimental-peer-skip-client-san-verification",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--quota-backend-bytes=8589934592",
      "--snapshot-count=5000",
      "--max-wals=2",
      "--logger=zap",
      "--log-level=warn",
  };
  for (const std::string prefix : {"--", "--peer-"}) {
    const auto add_path_flag = [&](std::string_view name, const fs::path& path) {
      arguments.push_back(fmt::format("{}{}={}", prefix, name, path.string()));
    };
    add_path_flag("cert-file", tls_directory / kCertificateFileName);
    add_path_flag("key-file", tls_directory / kPrivateKeyFileName);
    add_path_flag("trusted-ca-file", options_.credentials_directory / kCertificateFileName);
    arguments.push_back(prefix + "client-cert-auth");
  }
  // The new files can have the names and inodes of deleted ones.
  directory_syncer_ = DirectorySyncer(incarnations_directory_);
  process_ = spawn_program(append_identity_flags(arguments, format_peer_url(self), peer_urls));
}

}  // namespace orbitwarp
