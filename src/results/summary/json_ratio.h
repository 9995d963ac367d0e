#pragma once

#include <nlohmann/json.hpp>

namespace orbitwarp {

inline nlohmann::ordered_json describe_ratio(double numerator, double denominator) {
  return denominator > 0 ? nlohmann::ordered_json(numerator / denominator)
                         : nlohmann::ordered_json();
}

}  // namespace orbitwarp
