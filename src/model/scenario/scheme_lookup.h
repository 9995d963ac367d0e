// What the loading of a scenario needs to know about schemes, before they are validated.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "model/scenario/scenario.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// The name of the handover scheme and the routing scheme that ask the current PolicySession.
inline constexpr const char* kPolicySchemeName = "orbitwarp.Environment";

/// True for the kinds that a traffic table selects, and whose options are in that table.
constexpr bool is_traffic_scheme(SchemeKind kind) {
  return kind == SchemeKind::kApplication || kind == SchemeKind::kCongestion;
}

/// Loads the plugins of `scenario`. It omits one that cannot be loaded, which validate_schemes
/// reports.
std::vector<SchemeRegistration> list_plugin_registrations(const Scenario& scenario);

/// Searches the built-in schemes, and then `plugin_schemes`.
std::optional<SchemeRegistration> find_registration(
    SchemeKind kind, const std::string& name,
    std::span<const SchemeRegistration> plugin_schemes = {});

/// Calls the constructor of a scheme, and passes on its exceptions.
std::unique_ptr<Scheme> call_scheme_constructor(const SchemeRegistration& registration,
                                                const SchemeOptions& options);
/// Null unless this thread is in call_scheme_constructor.
const SchemeRegistration* get_scheme_under_construction();

/// Constructs the selected routing scheme with its options. Null if find_registration does not find
/// it, or if its options or its constructor fail, which validate_schemes reports.
std::unique_ptr<Scheme> try_create_routing_scheme(
    const RoutingSettings& routing, std::span<const SchemeRegistration> plugin_schemes = {});

/// In the form of LoadedScenario::settings.
std::string format_default_value(const OptionValue& option);

/// The default of each option of `schemes`, in the form of LoadedScenario::settings.
std::map<std::string, std::string> list_option_defaults(
    std::span<const SchemeRegistration> schemes);

}  // namespace orbitwarp
