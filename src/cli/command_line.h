#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

namespace orbitwarp {

/// CLI::App::parse for `arguments`, which exclude the program name. Each option receives its value
/// verbatim. An empty or missing value throws InputError or CLI::ParseError.
void parse_command_line(CLI::App& app, std::vector<std::string> arguments);

}  // namespace orbitwarp
