#include "cluster/metadata/client/etcd_store.h"

#include "base/base64.h"
#include "cluster/metadata/client/value_checksum.h"

namespace orbitwarp {
namespace {

using nlohmann::json;

[[noreturn]] void throw_unavailable(const EtcdReply& reply) {
  throw MetadataUnavailableError("no metadata member with a quorum answers: {}",
                                 reply.error_message);
}

json encode_key(const std::string& key) { return {{"key", encode_base64(key)}}; }

json encode_prefix_range(const std::string& prefix) {
  // A single zero byte is the least key, and as `range_end` it means no upper bound.
  const std::string unbounded(1, '\0');
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  return {{"key", encode_base64(prefix.empty() ? unbounded : prefix)},
          {"range_end", encode_base64(end.empty() ? unbounded : end)}};
}

json encode_transaction(const Transaction& transaction) {
  json comparisons = json::array();
  for (const auto& [key, expected_revision] : transaction.conditions) {
    comparisons.push_back({{"key", encode_base64(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(expected_revision)}});
  }
  json operations = json::array();
  for (const auto& [key, value, lease] : transaction.puts) {
    operations.push_back({{"request_put",
                           {{"key", encode_base64(key)},
                            {"value", encode_base64(add_value_checksum(key, value))},
                            {"lease", std::to_string(lease)}}}});
  }
  for (const std::string& key : transaction.deleted_keys) {
    operations.push_back({{"request_delete_range", encode_key(key)}});
  }
  for (const std::string& prefix : transaction.deleted_prefixes) {
    operations.push_back({{"request_delete_range", encode_prefix_range(prefix)}});
  }
  return {{"compare", std::move(comparisons)}, {"success", std::move(operations)}};
}

void check_transaction_size(const Transaction& transaction) {
  std::size_t size_bytes = 0;
  for (const Transaction::Put& put : transaction.puts) {
    size_bytes += put.key.size() + put.value.size();
  }
  if (size_bytes > kMaxTransactionBytes) {
    throw InputError("a transaction of {} bytes is too large; the limit is {}", size_bytes,
                     kMaxTransactionBytes);
  }
}

/// A transaction that writes a key of its own conditions applies at most once.
bool falsifies_own_condition(const Transaction& transaction) {
  return std::ranges::find_first_of(transaction.conditions, transaction.puts, {},
                                    &Transaction::Condition::key,
                                    &Transaction::Put::key) != transaction.conditions.end();
}

json encode_lease(LeaseId lease) { return {{"ID", std::to_string(lease)}}; }

Revision get_revision(const json& body) { return get_integer_field(body.at("header"), "revision"); }

std::string get_cluster_id(const json& body) { return body.at("header").value("cluster_id", ""); }

}  // namespace

std::optional<MetadataEntry> EtcdStore::get_entry(const std::string& key) {
  std::vector<MetadataEntry> entries;
  read_range(encode_key(key), entries);
  if (entries.empty()) return std::nullopt;
  return std::move(entries.front());
}

std::vector<MetadataEntry> EtcdStore::get_range(const std::string& prefix) {
  json request = encode_prefix_range(prefix);
  request["limit"] = kRangePageKeys;
  for (std::vector<MetadataEntry> entries;;) {
    const json body = read_range(request, entries);
    if (!body.value("more", false)) return entries;
    request.emplace("revision", std::to_string(get_revision(body)));
    request["key"] = encode_base64(entries.back().key + '\0');
  }
}

TransactionResult EtcdStore::commit_transaction(const Transaction& transaction) {
  check_transaction_size(transaction);
  const bool is_idempotent = falsifies_own_condition(transaction);
  // The only attempt should not go to a paused member, so a read finds a responsive one first.
  if (!is_idempotent) get_entry("metadata/probe");
  const auto [reply, has_unknown_attempt] =
      call_with_failover("kv/txn", encode_transaction(transaction), is_idempotent);
  if (reply.is_ok() && reply.body.value("succeeded", false)) {
    return {TransactionOutcome::kCommitted, get_revision(reply.body)};
  }
  // A conflict may be with the transaction's own earlier attempt.
  if (has_unknown_attempt) return {TransactionOutcome::kUnknown};
  if (reply.is_answer()) return {TransactionOutcome::kConflict};
  throw_unavailable(reply);
}

LeaseId EtcdStore::grant_lease(std::chrono::seconds time_to_live) {
  // A repeated grant leaves a lease without keys, which expires.
  return get_integer_field(call_idempotent("lease/grant", {{"TTL", time_to_live.count()}}), "ID");
}

bool EtcdStore::renew_lease(LeaseId lease) {
  return call_idempotent("lease/keepalive", encode_lease(lease)).contains("TTL");
}

void EtcdStore::revoke_lease(LeaseId lease) {
  call_idempotent("lease/revoke", encode_lease(lease));
}

EtcdStore::CallResult EtcdStore::call_with_failover(const std::string& method, const json& request,
                                                    bool is_idempotent) {
  CallResult result = failover_.post_request(get_members_(), method, request, is_idempotent);
  if (result.reply.is_ok()) {
    const std::lock_guard lock(mutex_);
    Revision& highest = highest_revisions_[get_cluster_id(result.reply.body)];
    highest = std::max(highest, get_revision(result.reply.body));
  }
  return result;
}

json EtcdStore::call_idempotent(const std::string& method, const json& request) {
  EtcdReply reply = call_with_failover(method, request, /*is_idempotent=*/true).reply;
  if (!reply.is_answer()) throw_unavailable(reply);
  return std::move(reply.body);
}

json EtcdStore::read_range(const json& request, std::vector<MetadataEntry>& entries) {
  std::unique_lock lock(mutex_);
  std::map<std::string, Revision> earlier_revisions = highest_revisions_;
  lock.unlock();

  json body = call_idempotent("kv/range", request);
  const Revision revision = get_revision(body);
  if (const Revision earlier = earlier_revisions[get_cluster_id(body)]; revision < earlier) {
    throw Error("etcd lost writes: its revision fell from {} to {}", earlier, revision);
  }
  for (const json& entry : body["kvs"]) {
    entries.push_back({get_bytes_field(entry, "key"), get_entry_value(entry),
                       get_integer_field(entry, "mod_revision")});
  }
  return body;
}

}  // namespace orbitwarp
