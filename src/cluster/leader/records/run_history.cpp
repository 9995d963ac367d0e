#include "cluster/leader/records/run_history.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/records/placeholder_record.h"

namespace orbitwarp {

RunHistory::RunHistory(FencedStore& store, NodeDirectory& nodes) : store_(store), nodes_(nodes) {
  const std::optional<MetadataEntry> entry = store_.get_store().get_entry(kHistoryKey);
  if (!entry) return;
  nlohmann::json stored = nlohmann::json::parse(entry->value);
  stored.emplace("is_incomplete", false);
  state_ = stored;
  if (state_.format_version != State().format_version) {
    throw Error("the history has format version {}; expected {}", state_.format_version,
                State().format_version);
  }
  revision_ = entry->revision;
  committed_number_ = state_.committed_number;
  is_incomplete_ = state_.is_incomplete;
}

std::vector<RunRecord> RunHistory::find_records(std::vector<std::string> run_ids) const {
  if (run_ids.empty()) return {};
  return query_records({.run_ids = std::move(run_ids)});
}

std::vector<RunRecord> RunHistory::list_page(const RunPageQuery& query) const {
  return query_records({.page = query});
}

std::vector<RunRecord> RunHistory::query_records(QueryHistoryRequest request) const {
  const std::uint64_t committed_number = committed_number_;
  if (is_incomplete_)
    throw UnavailableError("the history of ended runs is being restored from corrupt copies");
  request.min_number = committed_number;
  return reader_.query_records(request);
}

bool RunHistory::is_replicated() const {
  return !is_incomplete_ &&
         (committed_number_ == 0 || replicated_change_count_ == nodes_.get_change_count());
}

void RunHistory::survey_nodes() {
  const std::uint64_t change_count = nodes_.get_change_count();
  const std::vector<NodeState> nodes = nodes_.list_nodes();
  node_statuses_ = nodes_.broadcast(GetHistoryStatusRequest());
  reader_.set_copies(node_statuses_);
  std::uint64_t max_number = 0;
  bool has_quarantine = false;
  for (auto& [node, status] : node_statuses_) {
    max_number = std::max(max_number, status.batch_number);
    std::erase_if(status.quarantined_files,
                  [&](const std::string& name) { return salvaged_files_.contains(name); });
    has_quarantine |= !status.quarantined_files.empty();
  }
  // Without etcd's value, only the quarantine shows that there were batches.
  const bool lacks_batches = max_number < committed_number_ || (max_number == 0 && has_quarantine);
  if (max_number > state_.reserved_number) {
    spdlog::warn("restoring the history up to batch {}, which etcd has lost", max_number);
    committed_number_ = max_number;
    for (const RunRecord& last :
         reader_.query_records({max_number, {}, RunPageQuery{.max_count = 1}}))
      state_.next_submission_index =
          std::max(state_.next_submission_index, last.submission_index + 1);
    state_.reserved_number = max_number;
    write_state();
    nodes_.record_change();
  } else if (lacks_batches && node_statuses_.size() == nodes.size()) {
    spdlog::error("no intact copy of the history after batch {} is left", max_number);
    if (has_quarantine) is_incomplete_ = true;
    committed_number_ = max_number;
    write_state();
  }
  lacks_batches_ = max_number < committed_number_;

  std::size_t current_count = 0;
  std::size_t active_count = 0;
  for (const auto& [node, status] : node_statuses_) {
    current_count += status.batch_number >= std::max(committed_number_.load(), max_number);
    active_count += status.batch_number >= committed_number_ && node.accepts_work();
  }
  const bool has_diverged = !list_diverged_copies().empty();
  if (active_count >= kCopyCount && !has_diverged) replicated_change_count_ = change_count;
  const std::size_t up_count = std::ranges::count_if(nodes, &NodeState::is_up);
  if (current_count >= up_count && !has_quarantine && !is_incomplete_ && !has_diverged)
    synchronized_change_count_ = change_count;
  if (node_statuses_.size() < std::min(nodes.size(), kCopyCount))
    throw UnavailableError("fewer than two nodes have reported their history");
}

bool RunHistory::update_lagging_nodes() {
  if (synchronized_change_count_ == nodes_.get_change_count()) return false;
  survey_nodes();
  if (send_missing_batches()) return true;
  merge_diverged_copies();
  try {
    return salvage_quarantined_files();
  } catch (const Error& error) {
    spdlog::warn("cannot salvage a corrupt copy of the history: {}", error.what());
    return false;
  }
}

bool RunHistory::send_missing_batches() {
  const NodeStatus& source = *std::ranges::max_element(
      node_statuses_, {}, [](const NodeStatus& entry) { return entry.second.batch_number; });
  std::atomic<bool> has_sent = false;
  run_concurrently(node_statuses_.size(), [&](std::size_t index) {
    const NodeState& node = node_statuses_[index].first;
    const std::uint64_t number = node_statuses_[index].second.batch_number;
    if (number >= source.second.batch_number) return;
    try {
      nodes_.call_node(node.endpoint, StoreHistoryRequest{nodes_.call_node(
                                          source.first.endpoint, ReadHistoryRequest{number})});
      has_sent = true;
    } catch (const Error& error) {
      spdlog::warn("cannot copy the history to {}: {}", node.name, error.what());
    }
  });
  return has_sent;
}

std::vector<RunHistory::NodeStatus> RunHistory::list_diverged_copies() const {
  std::map<std::uint64_t, std::set<std::uint64_t>, std::greater<>> digests_by_number;
  for (const auto& [node, status] : node_statuses_)
    digests_by_number[status.batch_number].insert(status.digest);
  std::vector<NodeStatus> copies;
  std::ranges::copy_if(node_statuses_, std::back_inserter(copies), [&](const NodeStatus& copy) {
    const auto& [max_number, digests] = *digests_by_number.begin();
    return copy.second.batch_number == max_number && digests.size() > 1;
  });
  return copies;
}

void RunHistory::merge_diverged_copies() {
  const std::vector<NodeStatus> copies = list_diverged_copies();
  std::atomic<bool> has_merged = !copies.empty();
  run_concurrently(copies.size(), [&](std::size_t index) {
    const NodeState& target = copies[index].first;
    std::set<std::uint64_t> merged_digests = {copies[index].second.digest};
    try {
      for (const NodeStatus& source : copies) {
        if (merged_digests.insert(source.second.digest).second) send_all_batches(source, target);
      }
    } catch (const Error& error) {
      spdlog::warn("cannot merge the history into that of {}: {}", target.name, error.what());
      has_merged = false;
    }
  });
  if (has_merged) nodes_.record_change();
}

void RunHistory::send_all_batches(const NodeStatus& source, const NodeState& target) {
  spdlog::warn("merging the history of {} into that of {}", source.first.name, target.name);
  for (StoreHistoryRequest request; request.batch.number < source.second.batch_number;) {
    request.batch =
        nodes_.call_node(source.first.endpoint, ReadHistoryRequest{request.batch.number});
    nodes_.call_node(target.endpoint, request);
  }
}

bool RunHistory::salvage_quarantined_files() {
  const std::size_t current_count = std::ranges::count_if(
      node_statuses_,
      [&](const NodeStatus& entry) { return entry.second.batch_number >= committed_number_; });
  if (current_count < kCopyCount) return false;
  bool has_salvaged = false;
  for (const auto& [node, status] : node_statuses_) {
    for (const std::string& name : status.quarantined_files) {
      const bool keeps_file = salvage_file(node, name) || is_incomplete_;
      salvaged_files_.insert(name);
      nodes_.post_request(node.endpoint, ReleaseHistoryRequest{name, keeps_file});
      has_salvaged = true;
    }
  }
  if (is_incomplete_ && node_statuses_.size() == nodes_.count_nodes()) {
    is_incomplete_ = false;
    write_state();
  }
  return has_salvaged;
}

bool RunHistory::salvage_file(const NodeState& node, const std::string& file_name) {
  bool has_added = false;
  std::vector<std::string> indexed_ids;
  for (std::optional<std::uint64_t> page_index = 0; page_index;) {
    SalvagedRecords salvaged =
        nodes_.call_node(node.endpoint, SalvageHistoryRequest{file_name, *page_index});
    page_index = salvaged.next_page_index;
    if (is_incomplete_) std::ranges::move(salvaged.indexed_ids, std::back_inserter(indexed_ids));
    QueryHistoryRequest query{committed_number_};
    for (const RunRecord& record : salvaged.records) query.run_ids.push_back(record.id);
    for (const RunRecord& stored : reader_.query_records(query)) {
      std::erase_if(salvaged.records, [&](const RunRecord& record) {
        return record.id == stored.id && !replaces_archived_record(record, stored);
      });
    }
    if (salvaged.records.empty()) continue;
    spdlog::warn("restoring {} records of the history from {} of {}", salvaged.records.size(),
                 file_name, node.name);
    append_batch(std::move(salvaged.records));
    has_added = true;
  }
  append_placeholders(indexed_ids);
  return has_added;
}

void RunHistory::append_placeholders(const std::vector<std::string>& run_ids) {
  constexpr std::ptrdiff_t kIdsPerQuery = 1000;
  for (auto next_id = run_ids.begin(); next_id != run_ids.end();) {
    const auto first_id = next_id;
    std::ranges::advance(next_id, kIdsPerQuery, run_ids.end());
    std::vector<std::string> missing_ids(first_id, next_id);
    for (const RunRecord& stored : reader_.query_records({committed_number_, missing_ids}))
      std::erase(missing_ids, stored.id);
    if (missing_ids.empty()) continue;
    spdlog::error("no intact record of {} is left", fmt::join(missing_ids, ", "));
    std::vector<RunRecord> placeholders(missing_ids.size());
    std::ranges::transform(missing_ids, placeholders.begin(), create_placeholder_record);
    append_batch(std::move(placeholders));
  }
}

void RunHistory::append_batch(std::vector<RunRecord> records) {
  const std::vector<NodeState> nodes = nodes_.list_nodes();
  const auto check_quorum = [&](std::size_t node_count) {
    if (node_count < std::max(nodes.size() / 2 + 1, kCopyCount))
      throw UnavailableError("only {} of {} nodes can store the history", node_count, nodes.size());
  };
  check_quorum(std::ranges::count_if(nodes, &NodeState::is_up));
  for (const RunRecord& record : records)
    state_.next_submission_index =
        std::max(state_.next_submission_index, record.submission_index + 1);
  const StoreHistoryRequest request{
      {committed_number_, ++state_.reserved_number, std::move(records)}};
  write_state();
  synchronized_change_count_ = 0;
  check_quorum(nodes_.broadcast(request).size());
  committed_number_ = request.batch.number;
  write_state();
}

void RunHistory::delete_run_keys(std::vector<std::string> keys) { write_state(std::move(keys)); }

void RunHistory::write_state(std::vector<std::string> deleted_keys) {
  state_.committed_number = committed_number_;
  state_.is_incomplete = is_incomplete_;
  ++state_.sequence;
  revision_ =
      store_.write_entry(kHistoryKey, encode_json(state_), revision_, std::move(deleted_keys));
}

}  // namespace orbitwarp
