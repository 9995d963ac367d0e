#include "cluster/metadata/member/member_exchange.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <random>
#include <set>
#include <utility>

#include "base/concurrency.h"
#include "base/errors.h"
#include "base/files.h"

namespace orbitwarp {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr const char* kGetState = "get_state";
constexpr const char* kReadSnapshot = "read_snapshot";
constexpr const char* kForceRecovery = "force_recovery";
constexpr const char* kWithdrawRecovery = "withdraw_recovery";

constexpr std::size_t kSnapshotChunkBytes = 256 << 10;
constexpr std::chrono::seconds kSurveyInterval{2};
/// All nodes miss etcd at the same time, so surveys of all would take quadratic traffic.
/// Together they make about this many calls per round, and each at least one.
constexpr std::size_t kSampledCallCount = 256;

/// Returns the stored set, with the addresses that its members have in `nodes`.
MemberSet read_member_set(const std::filesystem::path& path,
                          const std::vector<MemberAddress>& nodes) {
  MemberSet member_set = read_member_set_file(path);
  for (const MemberAddress& node : nodes) {
    const auto has_name = [&](const MemberAddress& member) { return member.name == node.name; };
    std::ranges::replace_if(member_set.members, has_name, node);
    std::ranges::replace_if(member_set.previous_members, has_name, node);
  }
  return member_set;
}

}  // namespace

MemberExchange::MemberExchange(const MemberOptions& options, const TermFence& fence,
                               std::filesystem::path snapshot_path)
    : options_(options),
      fence_(fence),
      snapshot_path_(std::move(snapshot_path)),
      member_set_path_(options.data_directory / kMemberSetFileName) {
  state_.member_set.members = options.initial_members;
  if (has_started_with_member_set_)
    state_.member_set = read_member_set(member_set_path_, options.nodes);
  survey_thread_ = std::jthread(std::bind_front(&MemberExchange::run_surveys, this));
}

MemberState MemberExchange::get_state() const {
  const std::lock_guard lock(mutex_);
  MemberState state = state_;
  state.node_name = options_.self.name;
  state.leader_term = fence_.get_term();
  state.leader_silence_ms = fence_.get_leader_silence().count();
  state.uptime_ms = (Clock::now() - start_time_) / std::chrono::milliseconds(1);
  if (state.phase < MemberPhase::kLearner)
    state.time_without_etcd_ms = (Clock::now() - etcd_stop_time_) / std::chrono::milliseconds(1);
  state.process_nonce = process_nonce_;
  state.has_joined_cluster = has_started_with_member_set_ || state.leader_term != LeaderTerm();
  state.address = options_.self;
  return state;
}

bool MemberExchange::is_participant() const {
  return contains_member(list_participants(get_member_set()), options_.self.name);
}

void MemberExchange::update_state(const std::function<void(MemberState&)>& update) {
  const std::lock_guard lock(mutex_);
  if (state_.phase >= MemberPhase::kLearner) etcd_stop_time_ = Clock::now();
  update(state_);
}

void MemberExchange::adopt_member_set(const MemberSet& member_set) {
  if (!member_set.is_newer_than(get_member_set())) return;
  const std::lock_guard lock(adoption_mutex_);
  if (!member_set.is_newer_than(get_member_set())) return;
  write_file_durably(member_set_path_, encode_member_set(member_set));
  update_state([&](MemberState& state) { state.member_set = member_set; });
}

MemberStates MemberExchange::collect_states() {
  return exchange_states(list_participants(get_member_set()));
}

std::vector<MemberAddress> MemberExchange::list_known_nodes() const {
  const std::lock_guard lock(mutex_);
  std::vector<MemberAddress> nodes = list_participants(state_.member_set);
  for (const auto& [name, caller] : callers_) nodes.push_back(caller);
  nodes.insert(nodes.end(), options_.nodes.begin(), options_.nodes.end());
  std::set<std::string> names;
  std::erase_if(nodes, [&](const MemberAddress& node) { return !names.insert(node.name).second; });
  return nodes;
}

MemberStates MemberExchange::survey_nodes(bool includes_lease) {
  MemberStates states = exchange_states(list_known_nodes(), includes_lease);
  const std::lock_guard lock(mutex_);
  surveyed_lineage_ = find_newest_lineage(states);
  return states;
}

void MemberExchange::request_survey() {
  const std::lock_guard lock(mutex_);
  is_survey_requested_ = true;
}

Lineage MemberExchange::get_surveyed_lineage() const {
  const std::lock_guard lock(mutex_);
  return surveyed_lineage_;
}

void MemberExchange::run_surveys(const std::stop_token& stop_token) {
  std::mt19937_64 generator(process_nonce_);
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const bool is_requested = std::exchange(is_survey_requested_, false);
    lock.unlock();
    try {
      if (is_participant()) {
        survey_nodes(/*includes_lease=*/false);
      } else if (is_requested) {
        std::vector<MemberAddress> nodes = list_known_nodes();
        std::ranges::shuffle(nodes, generator);
        nodes.resize(std::min(nodes.size(), 1 + kSampledCallCount / nodes.size()));
        exchange_states(nodes);
      }
    } catch (const std::exception& error) {
      spdlog::warn("metadata: {}", error.what());
    }
    lock.lock();
    stop_condition_.wait_for(lock, stop_token, kSurveyInterval, [] { return false; });
  }
}

Bytes MemberExchange::answer_state_request(const StateRequest& request) {
  {
    const std::lock_guard lock(mutex_);
    callers_[request.caller.name] = request.caller;
  }
  adopt_member_set(request.member_set);
  MemberState state = get_state();
  if (request.includes_lease) state.restore_lease = lease_holder_.get_lease();
  return encode_member_state(state);
}

std::string MemberExchange::create_state_request(bool includes_lease) const {
  return json{{"method", kGetState},
              {"request", encode_state_request({options_.self, get_member_set(), includes_lease})}}
      .dump();
}

std::string MemberExchange::find_address_conflict() {
  if (const std::lock_guard lock(mutex_); !permanent_conflict_.empty()) return permanent_conflict_;
  const MemberAddress& self = options_.self;
  std::vector<MemberAddress> addresses = {self};
  // The other nodes may know this name under another address.
  for (const auto& [name, state] : collect_states()) {
    for (const MemberAddress& member : state.member_set.members) {
      if (member.name == self.name && std::ranges::count(addresses, member) == 0)
        addresses.push_back(member);
    }
  }
  for (const MemberAddress& address : addresses) {
    try {
      const MemberState state =
          decode_member_state(options_.call_peer(address, create_state_request()));
      if (state.process_nonce == process_nonce_) continue;
      if (address != self && state.node_name != self.name) continue;
      std::string conflict =
          describe_name_conflict(state.node_name, address.host, address.rpc_port);
      const std::lock_guard lock(mutex_);
      if (address != self) permanent_conflict_ = conflict;
      return conflict;
    } catch (const std::exception& error) {
      if (address != self) continue;
      return fmt::format("cannot reach this node at its address {}:{}: {}", self.host,
                         self.rpc_port, error.what());
    }
  }
  return {};
}

MemberStates MemberExchange::exchange_states(const std::vector<MemberAddress>& nodes,
                                             bool includes_lease) {
  MemberStates states;
  for (const auto& [name, answer] :
       broadcast_request(nodes, create_state_request(includes_lease))) {
    const MemberState state = decode_member_state(answer);
    adopt_member_set(state.member_set);
    // Another node may have taken over the address of a removed one.
    if (state.node_name == name) states[name] = state;
  }
  return states;
}

void MemberExchange::download_snapshot(const MemberAddress& source,
                                       const std::string& token) const {
  const FileDescriptor file = open_file(snapshot_path_, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  for (std::uint64_t offset = 0;;) {
    const Bytes chunk = options_.call_peer(
        source, json{{"method", kReadSnapshot}, {"token", token}, {"offset", offset}}.dump());
    if (chunk.empty()) return;
    write_all(file.get(), chunk, snapshot_path_.string());
    offset += chunk.size();
  }
}

std::size_t MemberExchange::broadcast_forced_recovery(const std::vector<MemberAddress>& nodes) {
  const json request = {{"method", kForceRecovery}, {"nodes", encode_addresses(nodes)}};
  return broadcast_request(list_participants(get_member_set()), request.dump()).size();
}

void MemberExchange::withdraw_forced_recovery() {
  broadcast_request(list_participants(get_member_set()),
                    json{{"method", kWithdrawRecovery}}.dump());
}

bool MemberExchange::is_recovery_forced() const {
  const std::lock_guard lock(mutex_);
  return Clock::now() < forced_recovery_deadline_;
}

void MemberExchange::end_forced_recovery() {
  const std::lock_guard lock(mutex_);
  forced_recovery_deadline_ = {};
}

Bytes MemberExchange::handle_request(ByteView request) {
  const json fields = json::parse(request);
  const std::string method = fields.at("method");
  if (method == kGetState)
    return answer_state_request(decode_state_request(fields.at("request").get<std::string>()));
  if (method == kReadSnapshot) return read_snapshot_chunk(fields.at("token"), fields.at("offset"));
  if (method == kWithdrawRecovery) {
    end_forced_recovery();
    return {};
  }
  if (method != kForceRecovery) throw Error("unknown metadata method {}", method);
  const std::lock_guard lock(mutex_);
  for (const MemberAddress& node : decode_addresses(fields.at("nodes").get<std::string>()))
    callers_.emplace(node.name, node);
  forced_recovery_deadline_ = Clock::now() + kForcedRecoveryDuration;
  return {};
}

std::map<std::string, Bytes> MemberExchange::broadcast_request(
    const std::vector<MemberAddress>& nodes, const std::string& request) {
  std::mutex answers_mutex;
  std::map<std::string, Bytes> answers;
  run_concurrently(nodes.size(), [&](std::size_t index) {
    const MemberAddress& member = nodes[index];
    if (&*std::ranges::find(nodes, member.name, &MemberAddress::name) != &member) return;
    try {
      Bytes answer = member.name == options_.self.name ? handle_request(request)
                                                       : options_.call_peer(member, request);
      const std::lock_guard lock(answers_mutex);
      answers.emplace(member.name, std::move(answer));
    } catch (const std::exception& error) {
      spdlog::debug("metadata: member {} does not answer: {}", member.name, error.what());
    }
  });
  return answers;
}

Bytes MemberExchange::read_snapshot_chunk(const std::string& token, std::uint64_t offset) const {
  Bytes chunk(kSnapshotChunkBytes, '\0');
  const FileDescriptor file = open_file(snapshot_path_, O_RDONLY);
  const ssize_t size = pread(file.get(), chunk.data(), chunk.size(), offset);
  if (size < 0) throw_system_error("cannot read " + snapshot_path_.string());
  // A plan is withdrawn before its snapshot is replaced, so this check must follow the read.
  if (token != get_state().plan.token) throw Error("restore plan {} was withdrawn", token);
  chunk.resize(size);
  return chunk;
}

}  // namespace orbitwarp
