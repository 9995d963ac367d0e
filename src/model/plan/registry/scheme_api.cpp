// The functions of include/orbitwarp that are common to all kinds of scheme.

#include "base/errors.h"
#include "base/random.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/plugin_loader/plugin_loader.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/scheme_options.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {
namespace {

template <typename Value>
const Value& get_option(const SchemeOptions::Values& values, std::string_view name,
                        std::string_view type_name) {
  const auto option = values.find(name);
  if (option == values.end() || !std::holds_alternative<Value>(option->second)) {
    throw Error("describe_scheme declares no {} option named '{}'", type_name, name);
  }
  return std::get<Value>(option->second);
}

/// Without a flag of `inner`, that scheme would silently read zeros.
void check_declared_needs(const SchemeDescription& outer, const SchemeDescription& inner) {
  for (const auto& [flag, flag_name] :
       {std::pair(&SchemeDescription::needs_link_counters, "needs_link_counters"),
        std::pair(&SchemeDescription::needs_planes, "needs_planes"),
        std::pair(&SchemeDescription::needs_demand, "needs_demand")}) {
    if (inner.*flag && !(outer.*flag))
      throw Error("describe_scheme must set {}, as the built-in scheme '{}' does", flag_name,
                  inner.name);
  }
}

}  // namespace

std::unique_ptr<Scheme> create_built_in_scheme_of_kind(SchemeKind kind, std::string_view name,
                                                       const SchemeOptions::Values& options) {
  const std::string location = "create_built_in_scheme";
  const SchemeRegistration* const outer = get_scheme_under_construction();
  if (outer == nullptr) throw Error("{} must be called in the constructor of a scheme", location);
  const SchemeRegistry registry;
  const RegisteredScheme& scheme = registry.find_scheme(kind, {std::string(name), location});
  check_declared_needs(outer->describe_scheme(), scheme.description);
  OptionTable table;
  for (const auto& [key, value] : options)
    table[key] = {value, fmt::format("{}: option {}", location, key)};
  return scheme.registration.create_scheme(resolve_options(scheme.description, table));
}

bool SchemeOptions::get_boolean(std::string_view name) const {
  return get_option<bool>(values_, name, "boolean");
}

std::int64_t SchemeOptions::get_integer(std::string_view name) const {
  return get_option<std::int64_t>(values_, name, "integer");
}

double SchemeOptions::get_float(std::string_view name) const {
  return get_option<double>(values_, name, "float");
}

const std::string& SchemeOptions::get_string(std::string_view name) const {
  return get_option<std::string>(values_, name, "string");
}

bool SchemeOptions::has_file(std::string_view name) const {
  return get_option<OptionFile>(values_, name, "file").content != nullptr;
}

const std::string& SchemeOptions::get_file_content(std::string_view name) const {
  if (!has_file(name)) throw Error("the file option '{}' is not set", name);
  return *get_option<OptionFile>(values_, name, "file").content;
}

void SchemeRegistrar::register_scheme(const SchemeRegistration& registration) {
  record_registration(registration);
}

std::uint64_t RandomStream::draw_bits() {
  return draw_random_bits(seed_, RandomPurpose{purpose_}, subject_,
                          std::uint64_t{draw_count_++} << 32 | epoch_)[0];
}

double RandomStream::draw_uniform() { return to_unit_interval(draw_bits()); }

std::uint64_t RandomStream::draw_index(std::uint64_t bound) {
  return to_bounded_integer(draw_bits(), bound);
}

}  // namespace orbitwarp
