#include "cluster/node/node_daemon.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/available_memory.h"
#include "base/disk_probe.h"
#include "base/nonce.h"
#include "base/parallel.h"
#include "base/periodic_thread.h"
#include "base/storage/disk_reserve.h"
#include "base/storage/object_file.h"
#include "base/tls/credentials.h"
#include "cluster/leader/election.h"
#include "cluster/metadata/member/member_state.h"
#include "cluster/node/core_probe.h"
#include "cluster/node/directory_confirmation.h"
#include "cluster/node/machine_sessions.h"
#include "cluster/node/node_identity.h"
#include "cluster/node/run_log_queue.h"
#include "cluster/protocol/bandwidth_probe.h"
#include "cluster/protocol/object_download.h"
#include "cluster/protocol/range_requests.h"
#include "cluster/protocol/restore_lease_requests.h"
#include "cluster/rpc/rpc_server.h"
#include "parallel/worker/state_comparison.h"
#include "results/statistics/run_statistics.h"

namespace orbitwarp {
namespace {

/// Their round trips and syncs overlap.
constexpr unsigned kParallelDownloads = 4;
/// A node whose test write takes longer counts as down. A busy disk needs a few seconds.
constexpr std::chrono::seconds kDiskTimeout = 30s;

/// These change no stored data, so a node serves them even while it cannot store the leader's term.
constexpr std::array<std::string_view, 20> kVolatileMethods = {
    DescribeNodeRequest::kMethod,       ProbeNodeRequest::kMethod,
    ProbeDiskRequest::kMethod,          ListObjectsRequest::kMethod,
    ListMarkersRequest::kMethod,        ReadLogRequest::kMethod,
    GetHistoryStatusRequest::kMethod,   ReadHistoryRequest::kMethod,
    QueryHistoryRequest::kMethod,       PollMachineRequest::kMethod,
    StopMachineRequest::kMethod,        ClaimMachinesRequest::kMethod,
    AcknowledgeCommitRequest::kMethod,  SalvageHistoryRequest::kMethod,
    RevokeLeaseRequest::kMethod,        BeginLeaseRenewalRequest::kMethod,
    FinishLeaseRenewalRequest::kMethod, ProbeCoresRequest::kMethod,
    EndSegmentRequest::kMethod,         ListRunsRequest::kMethod};

class NodeDaemon {
 public:
  explicit NodeDaemon(const NodeOptions& options) : options_(options) {}

  [[noreturn]] void serve_requests() {
    server_.set_term_check(std::bind_front(&NodeDaemon::check_leader_term, this));
    add_node_handlers();
    add_lease_handlers();
    add_store_handlers();
    add_history_handlers();
    add_machine_handlers();
    for (const std::string_view method : kLeaderMethods) {
      server_.add_raw_handler(std::string(method),
                              [this](const RequestEnvelope& request, TlsConnection&) {
                                return election_.route_request(request);
                              });
    }
    spdlog::info("node {} listens on {}:{}", self_.name, cluster_.listen_address, self_.rpc_port);
    server_.serve_connections();
  }

 private:
  MemberOptions get_member_options() {
    const auto call_peer = [this](const MemberAddress& peer, ByteView request) {
      Bytes result;
      clients_.get_client(get_endpoint(peer)).use_connection(2s, [&](TlsConnection& connection) {
        send_request(connection, wrap_request(MetadataPeerRequest(), request));
        result = connection.receive_message();
        receive_response(connection);
      });
      return result;
    };
    return {.self = self_,
            .listen_address = cluster_.listen_address,
            .initial_members = {cluster_.nodes.begin(),
                                cluster_.nodes.begin() + cluster_.initial_member_count},
            .data_directory = store_.get_data_directory() / kMetadataDirectoryName,
            .credentials_directory = cluster_.get_credentials_directory(),
            .call_peer = call_peer,
            .nodes = cluster_.nodes};
  }

  void check_leader_term(const RequestEnvelope& request) {
    metadata_.admit_leader(*request.leader_term);
    if (std::ranges::count(kVolatileMethods, request.method) == 0) metadata_.store_leader_term();
  }

  NodeReport describe_node(const DescribeNodeRequest& request) {
    if (request.name != self_.name)
      throw Error("this is node {}, not {}", self_.name, request.name);
    if (disk_probe_.is_write_overdue(kDiskTimeout))
      throw UnavailableError("its disk has not answered for {} s", kDiskTimeout.count());
    const MetadataStatus metadata = metadata_.get_status();
    const std::filesystem::space_info disk = space(store_.get_data_directory());
    return {.pid = getpid(),
            .etcd_pid = metadata.etcd_pid,
            .metadata_status = metadata.description,
            .data_directory = store_.get_data_directory(),
            .slots = options_.slot_count,
            .cores = options_.core_count,
            .memory_bytes = memory_bytes_,
            .disk_total_bytes = disk.capacity,
            .disk_free_bytes = disk.available,
            .store_version = store_.get_version(),
            .process_nonce = process_nonce_,
            .disk_error = disk_probe_.get_write_error(),
            .padding = request.padding};
  }

  void add_node_handlers() {
    server_.add_handler<DescribeNodeRequest>(std::bind_front(&NodeDaemon::describe_node, this));
    server_.add_handler<ForceRecoveryRequest>(
        [this](const auto& request) { metadata_.force_recovery(decode_addresses(request.nodes)); });
    server_.add_handler<ProbeDiskRequest>(
        [this](const auto&) { return disk_probe_.is_disk_slow(); });
    server_.add_handler<ProbeBandwidthRequest>(
        [this](const auto& request) { return probe_bandwidth(clients_, request); });
    server_.add_handler<ProbeCoresRequest>([this](const auto& request) {
      return probe_cores(request, [this] { return machines_.has_sessions(); });
    });
    server_.add_raw_handler(ReadPaddingRequest::kMethod, send_padding);
    server_.add_handler<ProbeNodeRequest>(
        [this](const auto& request) { return transport_.find_unreachable_nodes(request.targets); });
    server_.add_raw_handler(MetadataPeerRequest::kMethod, [this](const RequestEnvelope& envelope,
                                                                 TlsConnection& connection) {
      connection.send_message(metadata_.handle_peer_request(envelope.attachment));
      return nlohmann::json();
    });
  }

  void add_lease_handlers() {
    RestoreLeaseHolder& holder = metadata_.get_lease_holder();
    server_.add_handler<BeginLeaseRenewalRequest>(
        [&](const auto&) { return holder.begin_renewal(); });
    server_.add_handler<FinishLeaseRenewalRequest>(
        [&](const auto& request) { holder.finish_renewal(request.token, request.content); });
    server_.add_handler<RevokeLeaseRequest>([&](const auto&) { holder.revoke_lease(); });
  }

  void add_history_handlers() {
    HistoryStore& history = store_.get_history();
    server_.add_handler<StoreHistoryRequest>(
        [this](const auto& request) { store_.store_history(request.batch); });
    server_.add_handler<GetHistoryStatusRequest>([&](const auto&) { return history.get_status(); });
    server_.add_handler<SalvageHistoryRequest>(
        [&](const auto& request) { return history.get_quarantine().salvage_records(request); });
    server_.add_handler<ReleaseHistoryRequest>(
        [&](const auto& request) { history.get_quarantine().release_file(request); });
    server_.add_handler<ReadHistoryRequest>(
        [&](const auto& request) { return history.read_batches(request.previous_number); });
    server_.add_handler<QueryHistoryRequest>(
        std::bind_front(&HistoryStore::query_records, &history));
  }

  void add_store_handlers() {
    server_.add_handler<ListRunsRequest>([this](const auto&) { return store_.list_runs(); });
    server_.add_handler<ListObjectsRequest>(std::bind_front(&NodeStore::list_objects, &store_));
    server_.add_handler<DescribeObjectRequest>(
        std::bind_front(&NodeStore::describe_object, &store_));
    server_.add_handler<ScrubObjectsRequest>(std::bind_front(&NodeStore::scrub_objects, &store_));
    server_.add_handler<LinkObjectsRequest>(std::bind_front(&NodeStore::link_objects, &store_));
    server_.add_handler<RemoveObjectsRequest>(std::bind_front(&NodeStore::remove_objects, &store_));
    server_.add_handler<ListOrphansRequest>([this](const auto&) { return store_.list_orphans(); });
    server_.add_handler<RemoveOrphansRequest>(std::bind_front(&NodeStore::remove_orphans, &store_));
    server_.add_handler<StoreMarkerRequest>(
        [this](const auto& request) { store_.store_marker(request.record); });
    server_.add_handler<ListMarkersRequest>(
        std::bind_front(&MarkerStore::list_markers, &store_.get_markers()));
    server_.add_handler<ReadLogRequest>(
        [this](const auto& request) { return store_.read_log(request.run_id); });
    server_.add_handler<CompareCheckpointsRequest>([this](const auto& request) {
      const auto directory = store_.create_run_subdirectory(request.run_id, kObjectDirectoryName);
      return have_equal_states(request.epoch, read_object(directory, request.local_checkpoint),
                               download_bytes(clients_, request.run_id, request.other_checkpoint));
    });
    server_.add_handler<MergeStatisticsRequest>([this](const auto& request) {
      if (!is_plain_file_name(request.merge.name))
        throw InputError("the name of an object must be a plain file name");
      return merge_statistics_objects(
          store_.create_run_subdirectory(request.run_id, kObjectDirectoryName), request.merge);
    });
    server_.add_handler<CopyObjectsRequest>([this](const auto& request) {
      store_.cancel_orphan_removal(request.run_id);
      const auto directory = store_.create_run_subdirectory(request.run_id, kObjectDirectoryName);
      run_in_parallel(request.objects.size(), kParallelDownloads, [&](std::size_t index, unsigned) {
        const LocatedObject& located = request.objects[index];
        std::error_code ignored;
        if (request.is_repeated &&
            file_size(directory / located.object.name, ignored) == located.object.size_bytes)
          return;
        // Each idle connection holds a thread of its server, and a restart reads from all machines.
        RpcClientPool temporary_clients(tls_context_);
        download_file(request.is_restart ? temporary_clients : clients_, request.run_id, located,
                      directory);
      });
    });
    server_.add_raw_handler(StoreObjectRequest::kMethod,
                            [this](const RequestEnvelope& envelope, TlsConnection&) {
                              store_.store_object(envelope.body, envelope.attachment);
                              return nlohmann::json();
                            });
    server_.add_raw_handler(ReadObjectRequest::kMethod, [this](const RequestEnvelope& envelope,
                                                               TlsConnection& connection) {
      store_.read_object(envelope.body, [&](ByteView chunk) { connection.send_message(chunk); });
      return nlohmann::json();
    });
  }

  void add_machine_handlers() {
    server_.add_handler<PrepareMachineRequest>(
        std::bind_front(&MachineSessions::prepare_machine, &machines_));
    server_.add_handler<PollMachineRequest>(
        std::bind_front(&MachineSessions::poll_machine, &machines_));
    server_.add_handler<StartMachineRequest>(
        [this](const auto& request) { machines_.start_machine(decode_machine_job(request.job)); });
    server_.add_handler<StopMachineRequest>(
        std::bind_front(&MachineSessions::stop_machine, &machines_));
    server_.add_handler<EndSegmentRequest>(
        std::bind_front(&MachineSessions::end_segment, &machines_));
    server_.add_handler<AcknowledgeCommitRequest>(
        std::bind_front(&MachineSessions::acknowledge_commit, &machines_));
    server_.add_handler<ClaimMachinesRequest>(
        std::bind_front(&MachineSessions::claim_machines, &machines_));
  }

  const NodeOptions& options_;
  const std::uint64_t memory_bytes_ = get_available_memory_bytes();
  const ClusterFile cluster_ = read_cluster_file(options_.cluster_file);
  const MemberAddress self_ = cluster_.find_node(options_.name);
  NodeStore store_{options_.data_directory, self_.name,
                   read_cluster_id(cluster_.get_credentials_directory())};
  PeriodicThread history_scrub_thread_{"scrub of the history", 1s,
                                       [this](const auto&) { store_.get_history().scrub_pages(); }};
  DiskProbe disk_probe_{store_.get_data_directory() / "probe"};
  const std::uint64_t process_nonce_ = generate_nonce();
  const TlsContext tls_context_ = create_tls_context(cluster_.get_credentials_directory());
  RpcServer server_{tls_context_, {cluster_.listen_address, self_.rpc_port}};
  RpcClientPool clients_{tls_context_};
  TlsNodeTransport transport_{tls_context_};
  MachineSessions machines_{cluster_, store_};
  MetadataService metadata_{get_member_options()};
  RunLogQueue run_log_queue_{std::bind_front(&NodeStore::append_log, &store_)};
  Election election_{{cluster_, self_, metadata_,
                      [this] { return std::make_unique<TlsNodeTransport>(tls_context_); },
                      std::bind_front(&RunLogQueue::append_line, &run_log_queue_)}};
};

}  // namespace

void run_node_daemon(const NodeOptions& options) {
  // The leader holds several connections to each node.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  enable_disk_reserve();
  check_data_path_length(options.data_directory);
  confirm_data_directory(options.data_directory, options.name,
                         read_cluster_file(options.cluster_file));
  NodeDaemon(options).serve_requests();
}

}  // namespace orbitwarp
