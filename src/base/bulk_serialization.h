// The bytes that cereal writes for a vector of structs without padding, in one call instead of one
// per member. A `save` and a `load` overload for the vector call these.
#pragma once

#include "base/serialization.h"

namespace orbitwarp {

template <typename Archive, typename Value>
void save_in_bulk(Archive& archive, const std::vector<Value>& values) {
  static_assert(std::has_unique_object_representations_v<Value>);
  archive(values.size(), cereal::binary_data(values.data(), values.size() * sizeof(Value)));
}

template <typename Archive, typename Value>
void load_in_bulk(Archive& archive, std::vector<Value>& values) {
  std::size_t value_count = 0;
  archive(value_count);
  values.resize(value_count);
  archive(cereal::binary_data(values.data(), value_count * sizeof(Value)));
}

}  // namespace orbitwarp
