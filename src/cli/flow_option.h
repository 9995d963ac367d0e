#pragma once

#include <CLI/CLI.hpp>
#include <charconv>
#include <optional>
#include <string>

#include "base/errors.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// Parses the value of --flow. CLI11 would read a leading zero as octal.
inline FlowId parse_flow_id(const std::string& text) {
  FlowId flow = 0;
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, flow);
  if (error != std::errc() || end != text_end) {
    throw InputError("--flow is \"{}\", expected a flow id", text);
  }
  return flow;
}

/// Adds `--flow ID`, a decimal number that is stored in `flow`.
inline void add_flow_option(CLI::App& command, std::optional<FlowId>& flow,
                            const std::string& description) {
  const auto set_flow = [&flow](const std::string& text) { flow = parse_flow_id(text); };
  command.add_option_function<std::string>("--flow", set_flow, description)->type_name("ID");
}

}  // namespace orbitwarp
