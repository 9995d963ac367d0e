#pragma once

#include <fmt/format.h>

#include <string>

namespace orbitwarp {

/// Three significant digits and a decimal prefix, such as "3.2 G".
inline std::string format_magnitude(double value) {
  for (const std::string_view prefix : {"", "k", "M", "G", "T"}) {
    if (value < 999.5) return fmt::format("{:.3g} {}", value, prefix);
    value /= 1000;
  }
  return fmt::format("{:.3g} P", value);
}

}  // namespace orbitwarp
