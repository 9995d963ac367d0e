#pragma once

#include <CLI/CLI.hpp>
#include <charconv>
#include <optional>
#include <string>

#include "base/errors.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// Adds `--flow ID`, a decimal number that is stored in `flow`.
inline void add_flow_option(CLI::App& command, std::optional<FlowId>& flow,
                            const std::string& description) {
  const auto parse_flow = [&flow](const std::string& text) {
    const char* const text_end = text.data() + text.size();
    const auto [end, error] = std::from_chars(text.data(), text_end, flow.emplace());
    if (error != std::errc() || end != text_end) {
      throw InputError("--flow is \"{}\", expected a flow id", text);
    }
  };
  command.add_option_function<std::string>("--flow", parse_flow, description)->type_name("ID");
}

}  // namespace orbitwarp
