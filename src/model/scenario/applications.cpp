#include "model/scenario/applications.h"

#include <cmath>
#include <set>

#include "base/current_exception.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/scenario/limits.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/scheme_options.h"
#include "model/scenario/text.h"
#include "orbitwarp/application.h"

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

}  // namespace

void load_applications(Scenario& scenario, bool loads_plugins) {
  std::optional<SchemeRegistry> registry;
  for (TrafficTable& table : scenario.traffic) {
    if (!table.application || table.application->instance) continue;
    ApplicationSettings& application = *table.application;
    if (!loads_plugins && !find_registration(SchemeKind::kApplication, application.name.value))
      continue;
    if (!registry)
      registry.emplace(loads_plugins ? scenario.plugins : decltype(scenario.plugins)());
    load_application(*registry, table, application);
    if (!loads_plugins) continue;
    for (const auto& [name, options] : application.options) {
      resolve_options(
          registry->find_scheme(SchemeKind::kApplication, {name, options.location}).description,
          options.value);
    }
  }
}

}  // namespace orbitwarp
