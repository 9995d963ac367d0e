#include "cluster/leader/records/node_table.h"

#include "cluster/metadata/member/member_state.h"

namespace orbitwarp {

std::vector<NodeRecord> read_node_records(MetadataStore& store) {
  std::vector<NodeRecord> records;
  for (const MetadataEntry& entry : store.get_range(kNodeKeyPrefix)) {
    NodeRecord record = nlohmann::json::parse(entry.value);
    if (record.membership != Membership::kRemoved) records.push_back(std::move(record));
  }
  return records;
}

NodeTable::NodeTable(FencedStore& store, NodeDirectory& nodes) : store_(store), nodes_(nodes) {
  const std::optional<MetadataEntry> entry = store_.get_store().get_entry(kSurveyedNodesKey);
  if (!entry) return;
  refresh_nodes();
  for (const MemberAddress& node : decode_addresses(entry->value)) {
    // A node's own record has its current address and its membership.
    if (!revisions_.contains(node.name)) nodes_.register_node({node.name, get_endpoint(node)});
  }
}

void NodeTable::refresh_nodes() {
  for (const MetadataEntry& entry : store_.get_store().get_range(kNodeKeyPrefix))
    register_node(nlohmann::json::parse(entry.value), entry.revision);
}

void NodeTable::register_node(const NodeRecord& record, Revision revision) {
  const std::scoped_lock lock(mutex_);
  if (revision < revisions_[record.name]) return;
  revisions_[record.name] = revision;
  nodes_.register_node(record);
}

void NodeTable::store_membership(const std::string& name, Membership membership) {
  std::unique_lock lock(mutex_);
  const NodeState node = nodes_.get_node(name);
  if (membership == Membership::kDraining && node.membership != Membership::kActive) return;
  if (membership == Membership::kRemoved && node.membership == Membership::kActive)
    throw UnavailableError("node {} was undrained during its removal", name);
  std::vector<Transaction::Condition> conditions;
  if (membership == Membership::kDraining) {
    // The write fails unless two other nodes are still active when etcd applies it.
    for (const NodeState& other : nodes_.list_nodes()) {
      if (other.name != name && other.membership == Membership::kActive &&
          conditions.size() < kCopyCount)
        conditions.push_back({kNodeKeyPrefix + other.name, revisions_[other.name]});
    }
    if (conditions.size() < kCopyCount)
      throw InputError("without {}, fewer than two nodes would remain", name);
  }
  conditions.push_back({kNodeKeyPrefix + name, revisions_[name]});
  lock.unlock();
  const NodeRecord record{name, node.endpoint, membership};
  register_node(record, store_.write_entry_once(kNodeKeyPrefix + name, encode_json(record),
                                                std::move(conditions)));
}

void NodeTable::remove_unregistered_node(const std::string& name, const Endpoint& endpoint) {
  const std::string key = kNodeKeyPrefix + name;
  const NodeRecord record{name, endpoint, Membership::kRemoved};
  register_node(record,
                store_.write_entry_once(key, encode_json(record), {{key, kAbsentRevision}}));
}

}  // namespace orbitwarp
