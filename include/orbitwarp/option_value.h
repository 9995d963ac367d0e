// The types that an option of a scheme can have.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <variant>

namespace orbitwarp {

/// A data file, such as trained weights. The default value `OptionFile()` declares a file option,
/// which a scenario sets to a path. The file is then an input of the run, like the scenario file:
/// it is hashed, stored with the results and uploaded to a cluster.
struct OptionFile {
  /// As the scenario spells it. Only for messages, since the path may not exist on this machine.
  std::string path;
  /// Null if the scenario names no file.
  std::shared_ptr<const std::string> content;
};

using OptionValue = std::variant<bool, std::int64_t, double, std::string, OptionFile>;

}  // namespace orbitwarp
