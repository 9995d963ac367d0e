// The requests of clients. Any node accepts them, and forwards them to the leader.
#pragma once

#include <array>

#include "base/nonce.h"
#include "cluster/protocol/node_requests.h"
#include "cluster/protocol/run_filter.h"
#include "run/profile/run_profile.h"

namespace orbitwarp {

/// The response is the number of runs that were submitted with the key and have been deleted.
struct CountDeletedRunsRequest {
  static constexpr const char* kMethod = "count_deleted_runs";
  using Response = std::uint64_t;
  std::string idempotency_key;
  ORBITWARP_JSON_MEMBERS(CountDeletedRunsRequest, idempotency_key)
};

/// The run whose output a new one starts from.
struct SubmittedParent {
  std::string run_id;
  Inheritance inheritance;
  TimeNs epoch_ns = 0;
  ORBITWARP_JSON_MEMBERS(SubmittedParent, run_id, inheritance, epoch_ns)
};

/// The attachment is the encoded input bundle. The response is the run id.
struct SubmitRunRequest {
  static constexpr const char* kMethod = "submit_run";
  using Response = std::string;
  std::string idempotency_key;
  std::string name;
  RunDemand demand;
  ExecutionOptions options;
  Epoch epoch_count = 0;
  Manifest manifest;
  RunTags tags;
  /// Present if the user chose the key: the response to CountDeletedRunsRequest. It determines the
  /// run id with the key, so a delayed copy of this request cannot create another run.
  std::optional<std::uint64_t> deleted_run_count;
  std::optional<SubmittedParent> parent{};
  ORBITWARP_JSON_MEMBERS(SubmitRunRequest, idempotency_key, name, demand, options, epoch_count,
                         manifest, tags, deleted_run_count, parent)
};

inline constexpr Milliseconds kMaxStatusWait = 500ms;

struct RunStatusRequest {
  static constexpr const char* kMethod = "run_status";
  using Response = std::vector<RunStatus>;
  /// Absent: the runs that the remaining members select, in the order of submission.
  std::optional<std::string> run_id;
  /// Delays the response until the run has ended, at most by kMaxStatusWait.
  bool waits_for_end = false;
  RunFilter filter;
  /// If not empty: those of these runs that exist. Otherwise the last `max_count` runs that match
  /// `filter` and precede `end_run_id`.
  std::vector<std::string> run_ids;
  std::uint32_t max_count = kRecentRunCount;
  std::optional<std::string> end_run_id;
  /// Adds the earlier runs that match and have not ended.
  bool includes_unfinished = true;
  ORBITWARP_JSON_MEMBERS(RunStatusRequest, run_id, waits_for_end, filter, run_ids, max_count,
                         end_run_id, includes_unfinished)

  Milliseconds get_max_wait() const { return waits_for_end ? kMaxStatusWait : 0ms; }
};

struct SavedOutput {
  Manifest manifest;
  LocatedObject input_bundle;
  /// The statistics first, since later commits supersede them.
  std::vector<LocatedObject> objects;
  /// At the commit of `manifest`.
  std::optional<RunProfile> profile;
  ORBITWARP_JSON_MEMBERS(SavedOutput, manifest, input_bundle, objects, profile)
};

struct LocateOutputRequest {
  static constexpr const char* kMethod = "locate_output";
  using Response = SavedOutput;
  std::string run_id;
  bool includes_kept_checkpoints = false;
  /// An object of a kept checkpoint may then have no sources.
  bool allows_missing_checkpoints = false;
  ORBITWARP_JSON_MEMBERS(LocateOutputRequest, run_id, includes_kept_checkpoints,
                         allows_missing_checkpoints)
};

struct RunProfileRequest {
  static constexpr const char* kMethod = "run_profile";
  /// Absent if the run has not started, or was executed by a release before 0.5.0.
  using Response = std::optional<RunProfile>;
  std::string run_id;
  ORBITWARP_JSON_MEMBERS(RunProfileRequest, run_id)
};

/// The response is false if the run stays unchanged because it does not match `filter`.
struct CancelRunRequest {
  static constexpr const char* kMethod = "cancel_run";
  using Response = bool;
  std::string run_id;
  bool deletes_data = false;
  RunFilter filter;
  /// Equal in all attempts. Once one has returned false, a delayed one has no effect.
  std::uint64_t nonce = generate_nonce();
  ORBITWARP_JSON_MEMBERS(CancelRunRequest, run_id, deletes_data, filter, nonce)
};

/// The response maps node names to logs.
struct CollectLogsRequest {
  static constexpr const char* kMethod = "collect_logs";
  using Response = std::map<std::string, std::string>;
  std::string run_id;
  ORBITWARP_JSON_MEMBERS(CollectLogsRequest, run_id)
};

/// Calls describe_slow_layout.
struct CheckLayoutRequest {
  static constexpr const char* kMethod = "check_layout";
  using Response = std::optional<std::string>;
  RunDemand demand;
  /// If true, a demand that can never fit is an InputError.
  bool requires_fit = false;
  ORBITWARP_JSON_MEMBERS(CheckLayoutRequest, demand, requires_fit)
};

/// The response is the document that `cluster status --json` prints.
struct ClusterStatusRequest : EmptyMessage {
  static constexpr const char* kMethod = "cluster_status";
  using Response = nlohmann::json;
};

/// The numeric values are stored.
enum class Membership : std::uint8_t {
  kActive,
  /// Takes no new runs or copies, and its copies are rebuilt elsewhere.
  kDraining,
  kRemoved,
};

/// The response is false while the node still has runs or needed copies. kRemoved drains it first,
/// and also waits until its etcd member has been replaced. For a node that is down, it does not
/// wait for objects that only nodes that are down can supply.
struct SetMembershipRequest {
  static constexpr const char* kMethod = "set_membership";
  using Response = bool;
  std::string name;
  Membership membership = Membership::kActive;
  /// From the caller's cluster file. With it, a node that the leader does not know can be removed.
  std::optional<Endpoint> endpoint;
  ORBITWARP_JSON_MEMBERS(SetMembershipRequest, name, membership, endpoint)
};

/// The response is the address with which the node last ran, even if it is removed. It is absent if
/// the leader knows no such node.
struct FindNodeRequest {
  static constexpr const char* kMethod = "find_node";
  using Response = std::optional<Endpoint>;
  std::string name;
  ORBITWARP_JSON_MEMBERS(FindNodeRequest, name)
};

inline constexpr std::array<std::string_view, 11> kLeaderMethods = {
    SubmitRunRequest::kMethod,     RunStatusRequest::kMethod,   LocateOutputRequest::kMethod,
    CancelRunRequest::kMethod,     CollectLogsRequest::kMethod, ClusterStatusRequest::kMethod,
    SetMembershipRequest::kMethod, CheckLayoutRequest::kMethod, CountDeletedRunsRequest::kMethod,
    FindNodeRequest::kMethod,      RunProfileRequest::kMethod};

/// The leader answers only once two nodes have the attachment. Even a slow, shared network
/// transfers it faster than this, at 200 kB/s.
inline std::chrono::milliseconds get_max_upload_duration(const RequestEnvelope& request) {
  return std::chrono::milliseconds(request.attachment.size() / 200);
}

}  // namespace orbitwarp
