#include "parallel/policy/policy_session.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <numeric>

#include "results/summary/link_utilization.h"
#include "results/summary/summary_files.h"
#include "results/trace/link_attributes.h"

namespace orbitwarp {
namespace {

PolicySession* current_session = nullptr;

/// By flow id.
struct FlowResults {
  FlowResults(const Scenario& scenario, const Statistics& statistics) {
    for (FlowId id = 0; id < scenario.flows.size(); ++id) {
      const FlowStatistics& flow = statistics.flows[id];
      sources.push_back(scenario.flows[id].source);
      destinations.push_back(scenario.flows[id].destination);
      packets_created.push_back(flow.packets_created);
      packets_delivered.push_back(flow.count_deliveries());
      packets_dropped.push_back(flow.packets_dropped);
      goodput_bytes.push_back(
          flow.count_arrived_goodput_bytes(scenario.traffic[scenario.flows[id].table].protocol));
      mean_delay_ns.push_back(
          compute_mean(flow.delay.sum_ns, flow.count_measured_deliveries()).value_or(0));
    }
  }

  std::vector<NodeId> sources;
  std::vector<NodeId> destinations;
  std::vector<std::int64_t> packets_created;
  std::vector<std::int64_t> packets_delivered;
  std::vector<std::int64_t> packets_dropped;
  std::vector<std::int64_t> goodput_bytes;
  std::vector<std::int64_t> mean_delay_ns;
};

nlohmann::json describe_totals(const LinkPlan& plan, const EpochStatistics& totals,
                               const FlowResults& flows) {
  const double delivered_count = totals.packets_delivered - totals.acks_delivered;
  const double dropped_count = totals.packets_dropped - totals.acks_dropped;
  const double goodput_bytes = std::reduce(flows.goodput_bytes.begin(), flows.goodput_bytes.end());
  return {{"epoch", plan.epoch},
          {"mean_delay_ms", static_cast<double>(totals.delay_sum_ns) /
                                std::max(delivered_count, 1.0) / kMillisecond},
          {"loss", dropped_count / std::max(delivered_count + dropped_count, 1.0)},
          {"goodput_bps", 8 * goodput_bytes * kSecond / (plan.end_ns - plan.start_ns)},
          {"handovers", plan.handovers},
          {"packets_created", totals.packets_created},
          {"packets_delivered", totals.packets_delivered},
          {"packets_dropped", totals.packets_dropped}};
}

}  // namespace

PolicySession::PolicySession(const Scenario& scenario, const std::filesystem::path& action_file)
    : scenario_(scenario), action_file_(open_file(action_file, O_WRONLY | O_APPEND)) {
  const FileDescriptor memory_file = receive_policy_descriptor(padded_length_);
  std::uint64_t load_age = 0;
  receive_policy_bytes(&load_age, sizeof load_age);
  link_loads_.resize(load_age);
  const std::size_t size_bytes = lseek(memory_file.get(), 0, SEEK_END);
  void* address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory_file.get(), 0);
  if (address == MAP_FAILED) throw_system_error("cannot map the memory for observations");
  shared_memory_ = {static_cast<std::byte*>(address), size_bytes};
  current_session = this;
}

PolicySession::~PolicySession() {
  munmap(shared_memory_.data(), shared_memory_.size());
  current_session = nullptr;
}

PolicySession& PolicySession::get_current() { return *current_session; }

std::span<std::byte> PolicySession::receive_observation_memory() const {
  std::uint64_t offset = 0;
  receive_policy_bytes(&offset, sizeof offset);
  return shared_memory_.subspan(std::min(offset, shared_memory_.size()));
}

void PolicySession::report_epoch(const LinkPlan& plan, std::span<const LinkCounters> counters,
                                 const Statistics& statistics) {
  const FlowResults flows(scenario_, statistics);
  nlohmann::json totals = describe_totals(plan, statistics.epochs[plan.epoch], flows);
  digest_ += statistics.epochs[plan.epoch].get_digest();
  totals["digest"] = format_digest(digest_);
  PolicyMessage message;
  message.set_values(totals);
  message.add_array("source", flows.sources);
  message.add_array("destination", flows.destinations);
  message.add_array("packets_created", flows.packets_created);
  message.add_array("packets_delivered", flows.packets_delivered);
  message.add_array("packets_dropped", flows.packets_dropped);
  message.add_array("goodput_bytes", flows.goodput_bytes);
  message.add_array("mean_delay_ns", flows.mean_delay_ns);
  message.send_message();

  link_loads_.pop_front();
  LinkLoads& loads = link_loads_.emplace_back();
  for (std::size_t index = 0; index < plan.links.size(); ++index) {
    const Link& link = plan.links[index];
    loads.links.push_back({{link.node_a, link.node_b},
                           {counters[2 * index], counters[2 * index + 1]},
                           make_link_attributes(plan, index)});
  }
  if (scenario_.beams) add_cell_downlinks(TerminalCells(scenario_), plan.epoch, loads.links);
  loads.utilizations = compute_link_utilizations(scenario_, plan.epoch, loads.links);
}

void PolicySession::record_bytes(ByteView bytes) const {
  write_all(action_file_.get(), bytes, "the action file");
}

}  // namespace orbitwarp
