#include "cluster/leader/records/run_history.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {

RunHistory::RunHistory(FencedStore& store, NodeDirectory& nodes) : store_(store), nodes_(nodes) {
  const std::optional<MetadataEntry> entry = store_.get_store().get_entry(kHistoryKey);
  if (!entry) return;
  state_ = nlohmann::json::parse(entry->value);
  if (state_.format_version != State().format_version) {
    throw Error("the history has format version {}; expected {}", state_.format_version,
                State().format_version);
  }
  revision_ = entry->revision;
  committed_number_ = state_.committed_number;
}

std::vector<RunRecord> RunHistory::find_records(std::vector<std::string> run_ids) const {
  if (run_ids.empty()) return {};
  return query_records({.run_ids = std::move(run_ids)});
}

std::vector<RunRecord> RunHistory::list_page(const RunPageQuery& query) const {
  return query_records({.page = query});
}

std::vector<RunRecord> RunHistory::query_records(QueryHistoryRequest request) const {
  request.min_number = committed_number_;
  if (request.min_number == 0) return {};
  std::vector<NodeState> nodes = nodes_.list_nodes();
  std::ranges::rotate(nodes, std::ranges::find(nodes, store_.get_leader_name(), &NodeState::name));
  std::string failure = "no node is up";
  for (const NodeState& node : nodes) {
    try {
      if (node.is_up()) return nodes_.call_node(node.endpoint, request);
    } catch (const Error& error) {
      failure = fmt::format("{}: {}", node.name, error.what());
    }
  }
  throw UnavailableError("cannot read the history of ended runs: {}", failure);
}

bool RunHistory::is_replicated() const {
  return committed_number_ == 0 || replicated_change_count_ == nodes_.get_change_count();
}

void RunHistory::survey_nodes() {
  const std::uint64_t change_count = nodes_.get_change_count();
  const std::vector<NodeState> nodes = nodes_.list_nodes();
  node_numbers_ = nodes_.broadcast(GetHistoryNumberRequest());
  std::uint64_t max_number = 0;
  for (const auto& [node, number] : node_numbers_) max_number = std::max(max_number, number);
  if (max_number > state_.reserved_number) {
    spdlog::warn("restoring the history up to batch {}, which etcd has lost", max_number);
    committed_number_ = max_number;
    for (const RunRecord& last : list_page({.max_count = 1}))
      state_.next_submission_index =
          std::max(state_.next_submission_index, last.submission_index + 1);
    state_.reserved_number = max_number;
    write_state();
  } else if (max_number < committed_number_ && node_numbers_.size() == nodes.size()) {
    spdlog::error("all copies of the history after batch {} are lost", max_number);
    committed_number_ = max_number;
    write_state();
  }

  std::size_t current_count = 0;
  std::size_t active_count = 0;
  for (const auto& [node, number] : node_numbers_) {
    current_count += number >= committed_number_;
    active_count += number >= committed_number_ && node.accepts_work();
  }
  if (active_count >= kCopyCount) replicated_change_count_ = change_count;
  const std::size_t up_count = std::ranges::count_if(nodes, &NodeState::is_up);
  if (current_count >= up_count) synchronized_change_count_ = change_count;
  if (node_numbers_.size() < std::min(nodes.size(), kCopyCount))
    throw UnavailableError("fewer than two nodes have reported their history");
}

bool RunHistory::update_lagging_nodes() {
  if (synchronized_change_count_ == nodes_.get_change_count()) return false;
  survey_nodes();
  const auto& source =
      *std::ranges::max_element(node_numbers_, {}, &std::pair<NodeState, std::uint64_t>::second);
  std::atomic<bool> has_sent = false;
  run_concurrently(node_numbers_.size(), [&](std::size_t index) {
    const auto& [node, number] = node_numbers_[index];
    if (number >= std::min(committed_number_.load(), source.second)) return;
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
  ++state_.sequence;
  revision_ =
      store_.write_entry(kHistoryKey, encode_json(state_), revision_, std::move(deleted_keys));
}

}  // namespace orbitwarp
