#include "cluster/metadata/client/value_checksum.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/hash.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kDigitCount = 16;

}  // namespace

Bytes add_value_checksum(ByteView key, ByteView value) {
  return fmt::format("{:0{}x}{}\n", hash_bytes(value, hash_bytes(key)), kDigitCount, value);
}

std::optional<Bytes> remove_value_checksum(ByteView key, ByteView stored_value) {
  if (stored_value.size() <= kDigitCount) return std::nullopt;
  const ByteView value = stored_value.substr(kDigitCount, stored_value.size() - kDigitCount - 1);
  if (add_value_checksum(key, value) != stored_value) return std::nullopt;
  return Bytes(value);
}

bool is_value_without_checksum(ByteView stored_value) {
  return stored_value.starts_with('{') && stored_value.ends_with('}') &&
         nlohmann::json::accept(stored_value);
}

}  // namespace orbitwarp
