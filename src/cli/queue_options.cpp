#include "cli/queue_options.h"

#include <pwd.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <charconv>

#include "base/errors.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxNameBytes = 200;

/// An empty name is refused, since as a filter it would select every run.
void add_name_option(CLI::App& command, const char* option, std::string& name, const char* help) {
  command.add_option(option, name, help)->check([](const std::string& text) -> std::string {
    if (text.empty() || text.size() > kMaxNameBytes)
      return fmt::format("expected 1 to {} bytes, found {}", kMaxNameBytes, text.size());
    return nlohmann::json::parse(encode_json(text)) == text ? "" : "expected UTF-8 text";
  });
}

/// CLI11 would read a leading zero as octal.
std::int32_t parse_priority(const std::string& text) {
  std::int32_t priority = 0;
  const char* const end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, priority);
  if (result.ec != std::errc() || result.ptr != end)
    throw InputError("--priority: expected a 32-bit integer, found {}", text);
  return priority;
}

}  // namespace

std::string get_login_name() {
  for (const char* variable : {"LOGNAME", "USER"}) {
    if (const char* name = std::getenv(variable); name != nullptr && *name != '\0') return name;
  }
  const passwd* const account = getpwuid(getuid());
  return account != nullptr ? account->pw_name : std::to_string(getuid());
}

void add_tag_options(CLI::App& command, RunTags& tags) {
  tags.user = get_login_name();
  add_name_option(command, "--user", tags.user,
                  "A cluster shares its cores equally between users (default: the login name)");
  add_name_option(command, "--label", tags.label,
                  "A name by which `status`, `cancel` and `delete` can select runs");
  command
      .add_option_function<std::string>(
          "--priority", [&tags](const std::string& text) { tags.priority = parse_priority(text); },
          "A greater priority starts first on a cluster, and preempts lesser ones (default: 0)")
      ->type_name("INT");
}

void add_filter_options(CLI::App& command, RunFilter& filter) {
  add_name_option(command, "--user", filter.user, "Only the runs of this user");
  add_name_option(command, "--label", filter.label, "Only the runs with this label");
  std::vector<std::string> state_names;
  for (int state = 0; state <= static_cast<int>(RunState::kCancelled); ++state)
    state_names.emplace_back(get_state_name(static_cast<RunState>(state)));
  command
      .add_option_function<std::vector<std::string>>(
          "--state",
          [&filter](const std::vector<std::string>& names) {
            nlohmann::json(names).get_to(filter.states);
          },
          "Only the runs in one of these comma-separated states")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(state_names));
}

}  // namespace orbitwarp
