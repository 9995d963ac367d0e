#include "model/scenario/traffic_schemes.h"

#include <cmath>
#include <set>

#include "base/current_exception.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/scenario/limits.h"
#include "model/scenario/schedule.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/scheme_options.h"
#include "model/scenario/text.h"
#include "orbitwarp/application.h"
#include "orbitwarp/congestion.h"

namespace orbitwarp {
namespace {

void validate_profile(const ApplicationProfile& profile) {
  if (profile.metrics.size() > kMaxApplicationMetrics)
    throw Error("it has {} metrics; the limit is {}", profile.metrics.size(),
                kMaxApplicationMetrics);
  std::set<std::string_view> names;
  for (const MetricDescription& metric : profile.metrics) {
    const std::string& name = metric.name;
    if (name.empty() ||
        name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != name.npos)
      throw Error("the metric name {:?} must consist of lowercase letters, digits and _", name);
    if (!names.insert(name).second) throw Error("two metrics are named {}", name);
    if (const auto error = find_name_error(metric.label))
      throw Error("the label of the metric {}: {}", name, *error);
  }
  if (profile.default_pause_ns < 0 || profile.default_pause_ns > kMaxDurationNs)
    throw Error("default_pause_ns is {}, expected 0 to {}", profile.default_pause_ns,
                kMaxDurationNs);
  if (!(profile.session_bytes >= 0 && profile.session_s >= 0 && profile.message_bytes >= 1) ||
      !std::isfinite(profile.session_bytes + profile.session_s + profile.message_bytes)) {
    throw Error(
        "session_bytes = {} and session_s = {} must be at least 0, and message_bytes = {} at least "
        "1",
        profile.session_bytes, profile.session_s, profile.message_bytes);
  }
}

void load_application(const SchemeRegistry& registry, TrafficTable& table,
                      ApplicationSettings& application) {
  application.instance =
      registry.create_scheme<Application>(application.name, application.options).scheme;
  try {
    application.profile = application.instance->get_profile();
    validate_profile(application.profile);
  } catch (...) {
    throw InputError("{}: the profile of the application '{}' is invalid: {}",
                     application.name.location, application.name.value,
                     describe_current_exception());
  }
  if (!table.tcp.think_ns) table.tcp.think_ns = application.profile.default_pause_ns;
  // The estimates then expect as many packets from the client as from the server.
  if (table.has_datagram_endpoints()) table.tcp.delayed_ack = false;
}

void load_congestion_scheme(const SchemeRegistry& registry, const Scenario& scenario,
                            TrafficTable& table, CongestionSettings& congestion) {
  congestion.instance =
      registry.create_scheme<CongestionScheme>(congestion.name, congestion.options).scheme;
  try {
    congestion.profile = congestion.instance->get_profile();
    if (const TimeNs lead_ns = congestion.profile.handover_lead_ns;
        lead_ns < 0 || lead_ns > kMaxDurationNs)
      throw Error("handover_lead_ns is {}, expected 0 to {}", lead_ns, kMaxDurationNs);
  } catch (...) {
    throw InputError("{}: the profile of the congestion control '{}' is invalid: {}",
                     congestion.name.location, congestion.name.value, describe_current_exception());
  }
  table.tcp.congestion_control =
      congestion.profile.is_loss_based ? CongestionAlgorithm::kCubic : CongestionAlgorithm::kBbr;
  const auto follows_policy = [](const SchemePhase& phase) {
    return phase.name.value == kPolicySchemeName || phase.name.value == "replay";
  };
  for (const NodeKind kind : {NodeKind::kGateway, NodeKind::kTerminal}) {
    if (table.get_handover_lead_ns() > 0 &&
        std::ranges::any_of(list_handover_phases(scenario, kind), follows_policy)) {
      throw InputError(
          "{}: '{}' asks for notice of handovers, but a policy chooses them only at the boundary; "
          "use a handover scheme other than a policy or its replay",
          congestion.name.location, congestion.name.value);
    }
  }
}

/// Validates every table of `options`, whether its scheme is selected or not.
void validate_options(const SchemeRegistry& registry, const SchemeOptionTables& options) {
  for (const auto& [name, table] : options) {
    bool is_known = false;
    for (const RegisteredScheme& scheme : registry.get_schemes()) {
      if (!is_traffic_scheme(scheme.registration.kind) || scheme.description.name != name) continue;
      resolve_options(scheme.description, table.value);
      is_known = true;
    }
    // Throws the error that suggests a name.
    if (!is_known) registry.find_scheme(SchemeKind::kApplication, {name, table.location});
  }
}

}  // namespace

void load_traffic_schemes(Scenario& scenario, bool loads_plugins) {
  std::optional<SchemeRegistry> registry;
  const auto needs_loading = [&](SchemeKind kind, const auto& settings) {
    if (settings.instance || (!loads_plugins && !find_registration(kind, settings.name.value)))
      return false;
    if (!registry)
      registry.emplace(loads_plugins ? scenario.plugins : decltype(scenario.plugins)());
    return true;
  };
  for (TrafficTable& table : scenario.traffic) {
    if (table.application && needs_loading(SchemeKind::kApplication, *table.application)) {
      load_application(registry.value(), table, *table.application);
      if (loads_plugins) validate_options(registry.value(), table.application->options);
    }
    if (table.congestion && needs_loading(SchemeKind::kCongestion, *table.congestion))
      load_congestion_scheme(registry.value(), scenario, table, *table.congestion);
  }
}

}  // namespace orbitwarp
