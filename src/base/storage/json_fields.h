// Defines JSON conversions that a header declares with <nlohmann/json_fwd.hpp> alone.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

/// NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE with external linkage.
#define ORBITWARP_DEFINE_JSON_FIELDS(Type, ...)                                \
  void to_json(nlohmann::json& nlohmann_json_j, const Type& nlohmann_json_t) { \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))   \
  }                                                                            \
  void from_json(const nlohmann::json& nlohmann_json_j,                        \
                 std::type_identity_t<Type>& nlohmann_json_t) {                \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, __VA_ARGS__)) \
  }

/// Inside a class: conversions that are compiled only in the files that use them.
#define ORBITWARP_JSON_MEMBERS(Type, ...)                                      \
  template <std::same_as<nlohmann::json> Json>                                 \
  friend void to_json(Json& nlohmann_json_j, const Type& nlohmann_json_t) {    \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))   \
  }                                                                            \
  template <std::same_as<nlohmann::json> Json>                                 \
  friend void from_json(const Json& nlohmann_json_j,                           \
                        std::type_identity_t<Type>& nlohmann_json_t) {         \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, __VA_ARGS__)) \
  }

/// An empty optional is null.
template <typename Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& output, const std::optional<Value>& value) {
    output = value ? json(*value) : json();
  }
  static void from_json(const json& input, std::optional<Value>& value) {
    value = input.is_null() ? std::nullopt : std::optional(input.get<Value>());
  }
};

namespace orbitwarp {

/// Single-line JSON. Invalid UTF-8, which an error message may quote, is replaced by U+FFFD.
inline std::string encode_json(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace orbitwarp
