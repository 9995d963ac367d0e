#include "simulation/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "base/version.h"
#include "cluster/protocol/input_bundle_codec.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kMaxLatency = 3ms;
constexpr Milliseconds kRetransmissionInterval = 500ms;
/// Longer than any sequence of faults.
constexpr Milliseconds kClientTimeout = 300s;

struct Call {
  std::size_t server_index = 0;
  Bytes attachment;
  std::optional<nlohmann::json> response;
  std::exception_ptr failure;
  WakeupEvent ended;
};

}  // namespace

struct SimulatedCluster::Daemon {
  std::size_t index;
  FakeNode node;
  FakeMetadata metadata;
  std::shared_ptr<Election> election;

  nlohmann::json handle_request(const RequestEnvelope& request) {
    if (std::ranges::count(kLeaderMethods, request.method) == 0)
      return node.handle_request(request);
    // Other threads run while start_node destroys the previous daemon.
    if (!election) throw UnavailableError("connection refused");
    return std::shared_ptr(election)->route_request(request);
  }
};

class SimulatedCluster::Transport final : public NodeTransport {
 public:
  /// Without a `daemon` it is a client's, which reaches every node.
  Transport(SimulatedCluster& cluster, const Daemon* daemon) : cluster_(cluster), daemon_(daemon) {}

  nlohmann::json call_envelope(const Endpoint& node, RequestEnvelope request,
                               Milliseconds timeout) override {
    if (is_shut_down_ || has_crashed()) throw UnavailableError("the client was shut down");
    const auto call = std::make_shared<Call>();
    call->server_index = get_node_index(node.host);
    call->attachment = request.attachment;
    const std::size_t client_index = daemon_ == nullptr ? call->server_index : daemon_->index;
    const bool is_local = daemon_ != nullptr && daemon_->index == call->server_index;
    const bool is_dropped =
        cluster_.machines_[call->server_index].drops_connections ||
        (daemon_ != nullptr && cluster_.machines_[client_index].drops_outgoing_calls);
    if (is_local || !is_dropped) {
      cluster_.tasks_.start_task(
          [&cluster = cluster_, client_index, call, copy = request]() mutable {
            copy.attachment = call->attachment;
            serve_call(cluster, client_index, copy, *call);
          });
    }
    const auto entry = calls_.insert(calls_.end(), call.get());
    call->ended.wait_for({}, timeout);
    calls_.erase(entry);
    if (call->failure) std::rethrow_exception(call->failure);
    if (!call->response) throw UnavailableError("connection to {}: timed out", node.host);
    return std::move(*call->response);
  }

  Bytes download_object(const std::string& run_id, const LocatedObject& located) override {
    for (const Endpoint& source : located.sources) {
      try {
        return call_envelope(source, wrap_request(ReadObjectRequest{run_id, located.object}), 5s);
      } catch (const Error&) {
        // The next source is tried.
      }
    }
    throw UnavailableError("cannot read object {}", located.object.name);
  }

  void cancel_calls(const Endpoint& node) override {
    for (Call* call : calls_) {
      if (call->server_index == get_node_index(node.host)) call->ended.notify();
    }
  }

  void shut_down() override {
    is_shut_down_ = true;
    for (Call* call : calls_) call->ended.notify();
  }

 private:
  bool has_crashed() const { return daemon_ != nullptr && daemon_->node.has_crashed(); }

  static void serve_call(SimulatedCluster& cluster, std::size_t client_index,
                         const RequestEnvelope& request, Call& call) {
    const std::shared_ptr<Daemon> server = cluster.daemons_[call.server_index];
    enter_thread_group(&cluster.machines_[call.server_index].threads);
    const auto transmit_message = [&] {
      sleep_for(draw_duration(kMaxLatency) + cluster.machines_[call.server_index].extra_latency);
      while (!server->node.has_crashed() && !cluster.is_connected(client_index, call.server_index))
        sleep_for(kRetransmissionInterval);
      return !server->node.has_crashed();
    };
    if (!transmit_message()) return;
    try {
      nlohmann::json response = server->handle_request(request);
      if (transmit_message()) call.response.emplace(std::move(response));
    } catch (const std::exception&) {
      if (transmit_message()) call.failure = std::current_exception();
    }
    if (call.response || call.failure) call.ended.notify();
  }

  SimulatedCluster& cluster_;
  const Daemon* const daemon_;
  std::list<Call*> calls_;
  bool is_shut_down_ = false;
};

SimulatedCluster::SimulatedCluster(std::uint64_t seed, std::size_t node_count)
    : member_count_(node_count < 3 ? 1 : 3), daemons_(node_count) {
  reset_simulation(seed);
  etcd_.observe_put = std::bind_front(&StorageChecker::check_put, &checker_);
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string name = fmt::format("node{}", index);
    file_.nodes.push_back(make_member_address(name, name, kDefaultNodePort));
    machines_.push_back({name, index < member_count_});
  }
  for (std::size_t index = 0; index < node_count; ++index) start_node(index);
}

SimulatedCluster::~SimulatedCluster() {
  for (std::size_t index = 0; index < daemons_.size(); ++index) crash_node(index);
}

void SimulatedCluster::start_node(std::size_t index) {
  ThreadGroup* const own_group = enter_thread_group(&machines_[index].threads);
  const auto self = std::make_shared<const Daemon*>();
  const auto has_quorum = [=, this] {
    return !(*self)->node.has_crashed() && reaches_quorum(index);
  };
  const auto find_named_peer = [=, this](const std::string& name) {
    return machines_[index].unreachable_names.contains(name)
               ? nullptr
               : find_peer(index, get_node_index(name));
  };
  const MetadataStatus status{.members = {file_.nodes.begin(), file_.nodes.begin() + member_count_},
                              .is_voter = index < member_count_};
  daemons_[index].reset(new Daemon{
      index, {machines_[index], checker_, find_named_peer}, {etcd_, status, has_quorum}});
  Daemon& daemon = *daemons_[index];
  *self = &daemon;
  daemon.election = std::make_shared<Election>(
      LeaderHost{file_, file_.nodes[index], daemon.metadata,
                 [this, &daemon] { return std::make_unique<Transport>(*this, &daemon); },
                 [](const std::string& run_id, std::string_view message) {
                   spdlog::info("run {}: {}", run_id, message);
                 }});
  enter_thread_group(own_group);
}

void SimulatedCluster::crash_node(std::size_t index) {
  daemons_[index]->node.crash();
  // Its threads can no longer affect anything, and unwind in the background.
  tasks_.start_task([daemon = daemons_[index]] { daemon->election.reset(); });
}

FakeNode& SimulatedCluster::get_node(std::size_t index) { return daemons_[index]->node; }

std::size_t SimulatedCluster::count_processes() const {
  std::size_t process_count = 0;
  for (const std::shared_ptr<Daemon>& daemon : daemons_)
    process_count += daemon->node.count_processes();
  return process_count;
}

void SimulatedCluster::set_links_cut(const std::vector<std::size_t>& first,
                                     const std::vector<std::size_t>& second, bool is_cut) {
  for (const std::size_t first_index : first) {
    for (const std::size_t second_index : second) {
      const std::pair<std::size_t, std::size_t> link = std::minmax(first_index, second_index);
      if (is_cut) {
        cut_links_.insert(link);
      } else {
        cut_links_.erase(cut_links_.find(link));
      }
    }
  }
}

void SimulatedCluster::set_partitioned(const std::vector<std::size_t>& separated, bool is_cut) {
  for (std::size_t index = 0; index < machines_.size(); ++index) {
    if (std::ranges::count(separated, index) == 0) set_links_cut(separated, {index}, is_cut);
  }
}

bool SimulatedCluster::is_connected(std::size_t first, std::size_t second) const {
  return first == second || !cut_links_.contains(std::minmax(first, second));
}

FakeNode* SimulatedCluster::find_peer(std::size_t caller, std::size_t peer) const {
  FakeNode& node = daemons_[peer]->node;
  const bool is_paused = machines_[peer].threads.resume_time > SteadyClock::now();
  return is_connected(caller, peer) && !node.has_crashed() && !is_paused ? &node : nullptr;
}

bool SimulatedCluster::reaches_quorum(std::size_t caller) const {
  if (member_count_ == 1) return find_peer(caller, 0) != nullptr;
  for (std::size_t member = 0; member < member_count_; ++member) {
    for (std::size_t other = 0; other < member_count_; ++other) {
      if (other != member && find_peer(caller, member) != nullptr &&
          find_peer(member, other) != nullptr)
        return true;
    }
  }
  return false;
}

nlohmann::json SimulatedCluster::call_any_node(const RequestEnvelope& request) {
  Transport client(*this, nullptr);
  for (const SteadyClock::time_point start_time = SteadyClock::now();; sleep_for(100ms)) {
    const std::size_t index = draw_index(file_.nodes.size());
    try {
      // The real client probes a node first.
      if (find_peer(index, index) == nullptr || machines_[index].drops_connections)
        throw UnavailableError("the node is down");
      return client.call_envelope(get_endpoint(file_.nodes[index]), request,
                                  2 * kRequestTimeout + get_max_upload_duration(request));
    } catch (const Error& error) {
      if (!is_transient_error(error) || has_elapsed(start_time, kClientTimeout)) throw;
    }
  }
}

std::optional<RunStatus> SimulatedCluster::query_status(std::size_t index,
                                                        const std::string& run_id) {
  try {
    return Transport(*this, nullptr)
        .call_method(get_endpoint(file_.nodes[index]), RunStatusRequest{run_id},
                     2 * kRequestTimeout)
        .at(0);
  } catch (const Error& error) {
    if (!is_transient_error(error)) throw;
    return std::nullopt;
  }
}

std::string SimulatedCluster::submit_run(const std::string& key, Epoch epoch_count,
                                         std::uint32_t machine_count, bool has_time_ranges,
                                         bool uses_mirrors) {
  SubmitRunRequest request{
      .idempotency_key = key,
      .demand = {.process_count = machine_count,
                 .machine_count = machine_count,
                 .uses_mirrors = uses_mirrors},
      .epoch_count = epoch_count,
      .manifest = {.model_version = kModelVersion, .duration_ns = epoch_count * kSecond}};
  if (has_time_ranges)
    request.demand.time_ranges = {.range_count = machine_count, .statistics_shape = {epoch_count}};
  return call_leader(request, encode_input_bundle({}));
}

}  // namespace orbitwarp
