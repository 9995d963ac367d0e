#include "cluster/leader/records/history_reader.h"

namespace orbitwarp {
namespace {

/// The newest record of each run. The last run comes first.
std::vector<RunRecord> merge_responses(const std::vector<std::vector<RunRecord>>& responses) {
  std::map<std::string_view, const RunRecord*> newest_by_id;
  for (const std::vector<RunRecord>& response : responses) {
    for (const RunRecord& record : response) {
      const RunRecord*& newest = newest_by_id[record.id];
      if (newest == nullptr || replaces_archived_record(record, *newest)) newest = &record;
    }
  }
  std::vector<RunRecord> records;
  records.reserve(newest_by_id.size());
  for (const auto& [id, record] : newest_by_id) records.push_back(*record);
  std::ranges::sort(records, std::greater(), get_run_position);
  return records;
}

}  // namespace

void HistoryReader::set_copies(std::vector<NodeStatus> copies) {
  std::ranges::stable_partition(
      copies, [&](const NodeStatus& copy) { return copy.first.name == preferred_name_; });
  copies_ = std::make_shared<const std::vector<NodeStatus>>(std::move(copies));
}

std::vector<std::vector<RunRecord>> HistoryReader::query_distinct_copies(
    QueryHistoryRequest request) const {
  const std::shared_ptr<const std::vector<NodeStatus>> copies = copies_;
  std::vector<std::vector<RunRecord>> responses;
  std::set<std::uint64_t> queried_digests;
  std::string failure = "no node is up";
  const auto query_copy = [&](const NodeStatus& copy) {
    const NodeState node = nodes_.get_node(copy.first.name);
    if (!node.is_up() || node.membership == Membership::kRemoved) return;
    try {
      responses.push_back(nodes_.call_node(node.endpoint, request));
      queried_digests.insert(copy.second.digest);
    } catch (const Error& error) {
      failure = fmt::format("{}: {}", node.name, error.what());
    }
  };
  for (const NodeStatus& copy : *copies) {
    if (responses.empty()) query_copy(copy);
  }
  if (responses.empty())
    throw UnavailableError("cannot read the history of ended runs: {}", failure);
  request.min_number = 0;
  for (const NodeStatus& copy : *copies) {
    if (copy.second.batch_number > 0 && !queried_digests.contains(copy.second.digest))
      query_copy(copy);
  }
  return responses;
}

std::vector<RunRecord> HistoryReader::query_records(const QueryHistoryRequest& request) const {
  if (request.min_number == 0) return {};
  if (!request.page) return merge_responses(query_distinct_copies(request));
  std::vector<RunRecord> records;
  for (RunPageQuery page = *request.page; page.max_count > 0;) {
    const auto responses = query_distinct_copies({request.min_number, {}, page});
    std::vector<RunRecord> candidates = merge_responses(responses);
    const bool has_more = candidates.size() >= page.max_count;
    if (has_more) {
      candidates.resize(page.max_count);
      page.end_position = get_run_position(candidates.back());
    }
    if (responses.size() > 1) {
      // A copy omits a run from its page if its newer record no longer matches.
      QueryHistoryRequest lookup{request.min_number};
      for (const RunRecord& record : candidates) lookup.run_ids.push_back(record.id);
      candidates = query_records(lookup);
      std::erase_if(candidates, [&](const RunRecord& record) {
        return record.is_deleted || !page.filter.matches_status(record.get_status());
      });
    }
    page.max_count = has_more ? page.max_count - candidates.size() : 0;
    std::ranges::move(candidates, std::back_inserter(records));
  }
  return records;
}

}  // namespace orbitwarp
