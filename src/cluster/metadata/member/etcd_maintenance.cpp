#include "cluster/metadata/member/etcd_maintenance.h"

#include <spdlog/spdlog.h>

#include "base/base64.h"
#include "base/nonce.h"
#include "cluster/metadata/member/etcd_membership.h"

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kHealthyInterval = 10s;
/// A linearizable read that takes longer has probably waited for a disk.
constexpr auto kSlowReadTime = 50ms;
/// If all disks are slow, the leadership circulates no faster than this.
constexpr auto kMinTransferInterval = 60s;
constexpr auto kRequestTimeout = 5s;
constexpr std::int64_t kMinFreedBytes = 4 << 20;
/// etcd preallocates each file of its log with this size.
constexpr std::int64_t kLogFileBytes = 64'000'000;
constexpr auto kDefragmentationInterval = 20s;
constexpr const char* kDefragmentationKey = "metadata/defragmentation";

bool should_defragment(const EtcdDiskUsage& usage) {
  // etcd copies the used pages to a new file, and exits if that fails.
  return usage.file_bytes >= 2 * usage.used_bytes + kMinFreedBytes &&
         usage.available_bytes >= 2 * usage.used_bytes + kLogFileBytes;
}

}  // namespace

bool claim_defragmentation(MetadataStore& store, const EtcdDiskUsage& usage) {
  if (!should_defragment(usage) || store.get_entry(kDefragmentationKey)) return false;
  const Transaction claim{
      .conditions = {{kDefragmentationKey, kAbsentRevision}},
      .puts = {{kDefragmentationKey, "", store.grant_lease(kDefragmentationInterval)}}};
  return store.commit_transaction(claim).outcome == TransactionOutcome::kCommitted;
}

void EtcdMaintenance::maintain_member(Clock::duration read_duration) {
  if (Clock::now() < next_time_ && read_duration < kSlowReadTime) return;
  next_time_ = Clock::now() + kHealthyInterval;
  const EtcdReply status =
      gateway_.post_request(options_.self, "maintenance/status", nlohmann::json::object(), 1s);
  if (!status.is_ok()) return;
  const std::string own_id = status.body.at("header").value("member_id", "");
  if (status.body.value("leader", "") == own_id) transfer_leadership_if_slow(own_id);
  if (clear_quota_alarms(status.body)) return;
  const EtcdDiskUsage usage = get_disk_usage(status.body);
  if (claim_defragmentation(store_, usage)) defragment_member(usage);
}

void EtcdMaintenance::scrub_values() {
  if (Clock::now() < next_scrub_time_) return;
  next_scrub_time_ = Clock::now() + kHealthyInterval;
  const nlohmann::json request = {{"key", encode_base64(scrubbed_key_ + '\0')},
                                  {"range_end", encode_base64(std::string(1, '\0'))},
                                  {"limit", kRangePageKeys},
                                  {"serializable", true}};
  const EtcdReply reply =
      gateway_.post_request(options_.self, "kv/range", request, kRequestTimeout);
  if (reply.status == EtcdReply::Status::kCorrupt) throw Error("{}", reply.error_message);
  if (!reply.is_ok()) return;
  scrubbed_key_ =
      reply.body.value("more", false) ? get_bytes_field(reply.body["kvs"].back(), "key") : "";
}

bool EtcdMaintenance::clear_quota_alarms(const nlohmann::json& status) {
  if (!status.contains("errors")) return false;
  const EtcdReply reply = gateway_.post_request(options_.self, "maintenance/alarm",
                                                {{"action", "GET"}, {"alarm", "NOSPACE"}}, 1s);
  if (!reply.is_ok() || !reply.body.contains("alarms")) return false;
  // A claim would be a write, which the alarm prevents.
  if (const EtcdDiskUsage usage = get_disk_usage(status); should_defragment(usage))
    defragment_member(usage);
  // An alarm outlasts its member and a restore. One that is still due returns with the next write.
  for (nlohmann::json alarm : reply.body["alarms"]) {
    spdlog::warn("metadata: etcd has exceeded its quota; disarming {}", alarm.dump());
    alarm["action"] = "DEACTIVATE";
    post_request("maintenance/alarm", alarm);
  }
  return true;
}

EtcdDiskUsage EtcdMaintenance::get_disk_usage(const nlohmann::json& status) const {
  return {get_integer_field(status, "dbSize"), get_integer_field(status, "dbSizeInUse"),
          static_cast<std::int64_t>(std::filesystem::space(options_.data_directory).available)};
}

void EtcdMaintenance::defragment_member(const EtcdDiskUsage& usage) {
  spdlog::info("metadata: defragmenting etcd, which uses {} of {} bytes", usage.used_bytes,
               usage.file_bytes);
  post_request("maintenance/defragment", nlohmann::json::object());
}

void EtcdMaintenance::transfer_leadership_if_slow(const std::string& own_id) {
  if (Clock::now() < next_transfer_time_ || !disk_probe_.is_disk_slow()) return;
  std::vector<RaftMember> others = EtcdMembership(gateway_, options_.self).list_members();
  std::erase_if(others,
                [&](const RaftMember& other) { return other.is_learner || other.id == own_id; });
  if (others.empty()) return;
  spdlog::warn("metadata: this node's disk is slow, so another member will lead etcd");
  next_transfer_time_ = Clock::now() + kMinTransferInterval;
  post_request("maintenance/transfer-leadership",
               {{"targetID", others[generate_nonce() % others.size()].id}});
}

void EtcdMaintenance::post_request(const std::string& method, const nlohmann::json& request) {
  const EtcdReply reply = gateway_.post_request(options_.self, method, request, kRequestTimeout);
  if (!reply.is_ok()) spdlog::warn("metadata: {}: {}", method, reply.error_message);
}

}  // namespace orbitwarp
