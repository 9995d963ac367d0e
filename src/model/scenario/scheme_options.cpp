#include "model/scenario/scheme_options.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/errors.h"
#include "base/suggestion.h"

namespace orbitwarp {
namespace {

bool is_in_range(const OptionDescription& option, const OptionValue& value) {
  const auto contains = [&](double number) {
    return std::isfinite(number) && number >= option.minimum && number <= option.maximum;
  };
  if (const auto* integer = std::get_if<std::int64_t>(&value)) return contains(*integer);
  if (const auto* number = std::get_if<double>(&value)) return contains(*number);
  return true;
}

const OptionDescription& find_option(const SchemeDescription& scheme, const std::string& name,
                                     const std::string& location) {
  std::vector<std::string> names;
  for (const OptionDescription& option : scheme.options) {
    if (option.name == name) return option;
    names.push_back(option.name);
  }
  throw InputError("{}: scheme '{}' has no option '{}'{}", location, scheme.name, name,
                   format_suggestion(name, names));
}

OptionValue validate_option(const OptionDescription& option, const Located<OptionValue>& setting) {
  OptionValue value = setting.value;
  if (std::holds_alternative<double>(option.default_value) &&
      std::holds_alternative<std::int64_t>(value)) {
    value = static_cast<double>(std::get<std::int64_t>(value));
  }
  const auto* text = std::get_if<std::string>(&value);
  if (std::holds_alternative<OptionFile>(option.default_value) && text != nullptr &&
      text->empty()) {
    return OptionFile();
  }
  if (value.index() != option.default_value.index() || !is_in_range(option, value)) {
    throw InputError("{}: expected {}, found {}", setting.location, format_option_type(option),
                     format_option_value(setting.value));
  }
  return value;
}

}  // namespace

std::string format_option_value(const OptionValue& value) {
  if (const auto* text = std::get_if<std::string>(&value)) return fmt::format("{:?}", *text);
  if (const auto* number = std::get_if<double>(&value)) return fmt::format("{:#}", *number);
  if (const auto* file = std::get_if<OptionFile>(&value)) return fmt::format("{:?}", file->path);
  if (const auto* flag = std::get_if<bool>(&value)) return fmt::format("{}", *flag);
  return std::to_string(std::get<std::int64_t>(value));
}

std::string format_option_type(const OptionDescription& option) {
  constexpr std::array kTypeNames = {"boolean", "integer", "float", "string", "file"};
  const char* type_name = kTypeNames.at(option.default_value.index());
  const bool has_minimum = std::isfinite(option.minimum);
  const bool has_maximum = std::isfinite(option.maximum);
  if (has_minimum && has_maximum) {
    return fmt::format("{} from {} to {}", type_name, option.minimum, option.maximum);
  }
  if (has_minimum) return fmt::format("{} of at least {}", type_name, option.minimum);
  if (has_maximum) return fmt::format("{} of at most {}", type_name, option.maximum);
  return type_name;
}

SchemeOptions resolve_options(const SchemeDescription& scheme, const OptionTable& table) {
  SchemeOptions::Values values;
  for (const OptionDescription& option : scheme.options) values[option.name] = option.default_value;
  for (const auto& [name, setting] : table) {
    values[name] = validate_option(find_option(scheme, name, setting.location), setting);
  }
  return SchemeOptions(std::move(values));
}

}  // namespace orbitwarp
