#include "model/scenario/schedule.h"

#include "model/scenario/limits.h"
#include "model/scenario/sections.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {
namespace {

bool are_values_equal(const OptionValue& value, const OptionValue& other) {
  return value.index() == other.index() &&
         std::visit(
             [&]<typename Value>(const Value& content) {
               if constexpr (std::is_same_v<Value, OptionFile>) {
                 return *content.content == *std::get<Value>(other).content;
               } else {
                 return content == std::get<Value>(other);
               }
             },
             value);
}

OptionTable get_selected_options(const SchemePhase& phase) {
  const auto table = phase.options.find(phase.name.value);
  return table == phase.options.end() ? OptionTable() : table->second.value;
}

bool are_schemes_equal(const SchemePhase& phase, const SchemePhase& other) {
  const auto are_options_equal = [](const auto& option, const auto& other_option) {
    return option.first == other_option.first &&
           are_values_equal(option.second.value, other_option.second.value);
  };
  return phase.name.value == other.name.value &&
         std::ranges::equal(get_selected_options(phase), get_selected_options(other),
                            are_options_equal);
}

/// Collects the phases of one scheme from tables in the order of time.
class PhaseBuilder {
 public:
  PhaseBuilder(SchemePhase initial_phase, std::vector<SchemePhase>& later_phases)
      : initial_phase_(std::move(initial_phase)), later_phases_(later_phases) {}

  /// Applies the name in `key`, if `table` has it, and `options`.
  void apply_table(Epoch epoch, const TableReader& table, std::string_view key,
                   const SchemeOptionTables& options) {
    current_.first_epoch = epoch;
    if (table.has_key(key)) current_.name = table.read_string(key);
    for (const auto& [name, values] : options) {
      Located<OptionTable>& merged = current_.options.try_emplace(name, values).first->second;
      for (const auto& [option, value] : values.value) merged.value.insert_or_assign(option, value);
    }
    if (!later_phases_.empty() && later_phases_.back().first_epoch == epoch)
      later_phases_.pop_back();
    // A scheme that does not change keeps its state.
    if (!are_schemes_equal(current_, later_phases_.empty() ? initial_phase_ : later_phases_.back()))
      later_phases_.push_back(current_);
  }

 private:
  const SchemePhase initial_phase_;
  SchemePhase current_ = initial_phase_;
  std::vector<SchemePhase>& later_phases_;
};

SchemeOptionTables read_options(const TableReader& section, SchemeKind kind, Scenario& scenario) {
  SchemeOptionTables options = section.read_scheme_options({"scheme"});
  read_files_of_kind(section, kind, scenario, options);
  if (!options.empty()) scenario.schedule.stated_options.emplace_back(kind, options);
  return options;
}

void read_sample(const TableReader& table, std::string_view key, Epoch epoch,
                 std::vector<SamplePhase>& phases) {
  if (!table.has_key(key)) return;
  if (!phases.empty() && phases.back().first_epoch == epoch) phases.pop_back();
  phases.push_back({epoch, static_cast<std::uint64_t>(table.read_integer(key, {0, INT64_MAX}))});
}

std::vector<SchemePhase> prepend_phase(SchemePhase first, std::vector<SchemePhase> phases) {
  phases.insert(phases.begin(), std::move(first));
  return phases;
}

}  // namespace

void read_schedule(const TableReader& root, Scenario& scenario) {
  std::multimap<TimeNs, TableReader> tables;
  for (const TableReader& table : root.read_tables(kScheduleKey)) {
    for (const char* key : {"failures", "outages", "fades", "traffic"}) {
      if (table.has_key(key))
        table.reject_key(key, "cannot be scheduled; give a [[{}]] table a start_s instead", key);
    }
    table.allow_keys({"at_s", "routing", "handover", "gateways", "output"});
    tables.emplace(table.read_time("at_s", {1, kMaxTimeNs}), table);
  }
  Schedule& schedule = scenario.schedule;
  PhaseBuilder routing(list_routing_phases(scenario).front(), schedule.routing);
  PhaseBuilder gateways(list_handover_phases(scenario, NodeKind::kGateway).front(),
                        schedule.gateway_handover);
  PhaseBuilder terminals(list_handover_phases(scenario, NodeKind::kTerminal).front(),
                         schedule.terminal_handover);
  for (const auto& [time_ns, table] : tables) {
    const Epoch epoch = std::min<TimeNs>((time_ns - 1) / scenario.epoch_ns + 1, kMaxEpochs);
    const TableReader routing_table = table.read_table("routing");
    routing.apply_table(epoch, routing_table, "scheme",
                        read_options(routing_table, SchemeKind::kRouting, scenario));
    const TableReader handover_table = table.read_table("handover");
    const SchemeOptionTables options =
        read_options(handover_table, SchemeKind::kHandover, scenario);
    terminals.apply_table(epoch, handover_table, "scheme", options);
    const TableReader gateway_table = table.read_table("gateways");
    gateway_table.allow_keys({"handover"});
    gateways.apply_table(epoch, gateway_table, "handover", options);
    const TableReader output_table = table.read_table("output");
    output_table.allow_keys({"packet_sample", "hop_sample"});
    read_sample(output_table, "packet_sample", epoch, schedule.packet_samples);
    read_sample(output_table, "hop_sample", epoch, schedule.hop_samples);
    if (epoch >= scenario.get_epoch_count())
      table.warn_unused({"at_s"}, "but to disable its table, since no later epoch starts");
  }
}

bool is_schedulable_key(std::string_view key) {
  constexpr std::array kKeys = {"routing.scheme", "handover.scheme", "gateways.handover",
                                "output.packet_sample", "output.hop_sample"};
  const bool is_scheme_option = (key.starts_with("routing.") || key.starts_with("handover.")) &&
                                std::ranges::count(key, '.') == 2;
  return is_scheme_option || std::ranges::count(kKeys, key) > 0;
}

std::vector<SchemePhase> list_routing_phases(const Scenario& scenario) {
  return prepend_phase({0, scenario.routing.scheme, scenario.routing.options},
                       scenario.schedule.routing);
}

std::vector<SchemePhase> list_handover_phases(const Scenario& scenario, NodeKind kind) {
  const bool is_gateway = kind == NodeKind::kGateway;
  return prepend_phase(
      {0, (is_gateway ? scenario.gateways : scenario.terminals).handover_scheme,
       scenario.handover.options},
      is_gateway ? scenario.schedule.gateway_handover : scenario.schedule.terminal_handover);
}

}  // namespace orbitwarp
