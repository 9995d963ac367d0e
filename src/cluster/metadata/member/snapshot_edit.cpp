#include "cluster/metadata/member/snapshot_edit.h"

#include <spdlog/spdlog.h>

#include "cluster/metadata/client/etcd_gateway.h"
#include "cluster/metadata/client/metadata_store.h"
#include "cluster/metadata/client/value_checksum.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxTransactionOperations = 128;

/// By key. No value is a deletion.
using Changes = std::map<std::string, std::optional<Bytes>>;

Changes list_changes(ByteView listing, const SnapshotEdit& edit) {
  Changes changes;
  nlohmann::json body = nlohmann::json::parse(listing);
  for (const nlohmann::json& entry : body["kvs"]) {
    const std::string key = get_bytes_field(entry, "key");
    const Bytes value = get_bytes_field(entry, "value");
    if (entry.contains("lease")) {
      changes[key] = std::nullopt;
    } else if (remove_value_checksum(key, value)) {
      continue;
    } else if (is_value_without_checksum(value)) {
      changes[key] = value;
    } else if (edit.deletes_corrupt_values) {
      spdlog::error("metadata: omitting the corrupt value of {}, which no other member has", key);
      changes[key] = std::nullopt;
    } else {
      throw Error("etcd's value of {} is corrupt", key);
    }
  }
  for (const auto& [key, value] : edit.written_values) changes[key] = value;
  return changes;
}

/// A string literal of Go, as etcdctl parses it.
std::string quote_bytes(ByteView bytes) {
  std::string literal = "\"";
  for (const unsigned char byte : bytes) literal += fmt::format("\\x{:02x}", byte);
  return literal + '"';
}

}  // namespace

std::vector<std::string> plan_snapshot_transactions(ByteView listing, const SnapshotEdit& edit) {
  std::vector<std::string> transactions;
  std::size_t operation_count = 0;
  std::size_t size_bytes = 0;
  for (const auto& [key, value] : list_changes(listing, edit)) {
    const std::size_t operation_bytes = key.size() + (value ? value->size() : 0);
    if (transactions.empty() || operation_count == kMaxTransactionOperations ||
        size_bytes + operation_bytes > kMaxTransactionBytes) {
      transactions.emplace_back();
      operation_count = size_bytes = 0;
    }
    ++operation_count;
    size_bytes += operation_bytes;
    transactions.back() += value ? fmt::format("put {} {}\n", quote_bytes(key),
                                               quote_bytes(add_value_checksum(key, *value)))
                                 : fmt::format("del -- {}\n", quote_bytes(key));
  }
  // An empty line ends each of the comparisons, the operations and those for a failed comparison.
  for (std::string& transaction : transactions) transaction = fmt::format("\n{}\n\n", transaction);
  return transactions;
}

std::int64_t parse_listing_revision(ByteView listing) {
  return nlohmann::json::parse(listing).at("header").at("revision");
}

}  // namespace orbitwarp
