#pragma once

#include <CLI/CLI.hpp>
#include <charconv>
#include <optional>
#include <string>

#include "base/errors.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// Parses the value of --flow or --node, whose `noun` that is. CLI11 would read a leading zero as
/// octal.
inline std::uint32_t parse_id(const std::string& text, std::string_view noun) {
  std::uint32_t id = 0;
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, id);
  if (error != std::errc() || end != text_end) {
    throw InputError("--{0} is \"{1}\", expected a {0} id", noun, text);
  }
  return id;
}

inline FlowId parse_flow_id(const std::string& text) { return parse_id(text, "flow"); }

/// Adds `--flow ID`, a decimal number that is stored in `flow`.
inline void add_flow_option(CLI::App& command, std::optional<FlowId>& flow,
                            const std::string& description) {
  const auto set_flow = [&flow](const std::string& text) { flow = parse_flow_id(text); };
  command.add_option_function<std::string>("--flow", set_flow, description)->type_name("ID");
}

}  // namespace orbitwarp
