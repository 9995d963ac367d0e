#include "cli/command_line.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// Appended to an argument that CLI11 would interpret. No real argument contains it.
constexpr char kEscapeSuffix = '\0';

/// The options and positionals of `command` and its subcommands, without the flags.
void collect_value_options(CLI::App& command, std::vector<CLI::Option*>& options) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() > 0) options.push_back(option);
  }
  for (CLI::App* subcommand : command.get_subcommands({}))
    collect_value_options(*subcommand, options);
}

/// CLI11 takes the argument after `--name=` or `--name` as the value, even if it is an option. It
/// does the same after a list that has only delimiters.
void check_values_present(const std::vector<std::string>& arguments,
                          const std::map<std::string, char>& delimiters_by_option) {
  for (std::size_t index = 0; index < arguments.size() && arguments[index] != "--"; ++index) {
    const std::string& argument = arguments[index];
    const std::string name = argument.substr(0, argument.find('='));
    const bool is_separate = argument == name;
    if (!delimiters_by_option.contains(name) || (is_separate && index + 1 == arguments.size()))
      continue;
    const std::string value = is_separate ? arguments[index + 1] : argument.substr(name.size() + 1);
    if (value.find_first_not_of(delimiters_by_option.at(name)) == std::string::npos)
      throw InputError("{}: the value is empty", name);
    if (is_separate && value.starts_with("--"))
      throw InputError("{}: expected a value, found the option {}", name, value);
  }
}

/// A CLI11 validator. CLI11 would convert an empty value to 0, or to the value of an absent option.
std::string unescape_value(std::string& value) {
  if (value.ends_with(kEscapeSuffix)) value.pop_back();
  return value.empty() ? "the value is empty" : "";
}

}  // namespace

void parse_command_line(CLI::App& app, std::vector<std::string> arguments) {
  std::vector<CLI::Option*> options;
  collect_value_options(app, options);
  std::map<std::string, char> delimiters_by_option;
  for (CLI::Option* option : options) {
    // `transform` inserts it before the option's own validators.
    option->transform(CLI::Validator(unescape_value, ""));
    if (option->nonpositional())
      delimiters_by_option.emplace(option->get_name(), option->get_delimiter());
  }
  check_values_present(arguments, delimiters_by_option);
  for (std::string& argument : arguments) {
    // CLI11 expands "[a,b]" to a list, and drops "++" as the end of a subcommand.
    if (argument.ends_with(']') || argument == "++") argument += kEscapeSuffix;
  }
  // CLI11 consumes the vector from its end.
  std::ranges::reverse(arguments);
  app.parse(std::move(arguments));
}

}  // namespace orbitwarp
