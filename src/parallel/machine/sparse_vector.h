#pragma once

#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "base/byte_stream.h"

namespace orbitwarp {

/// The elements of a vector that differ from a default, in a form that compresses well.
template <typename Value>
class SparseVector {
 public:
  SparseVector() = default;
  explicit SparseVector(std::span<const Value> values, const Value& default_value = {}) {
    std::size_t previous_index = 0;
    for (std::size_t index = 0; index < values.size(); ++index) {
      if (view_bytes(values[index]) == view_bytes(default_value)) continue;
      index_gaps_.push_back(index - std::exchange(previous_index, index));
      append_value(value_bytes_, values[index]);
    }
  }

  /// Overwrites those elements of `values`. Throws Error if an index is out of range.
  void copy_to(std::span<Value> values) const {
    merge_into(values, [](Value& element, const Value& value) { element = value; });
  }

  /// Like copy_to, but calls `merge(element, value)` instead of assigning.
  void merge_into(std::span<Value> values, auto merge) const {
    ByteReader reader(value_bytes_);
    std::size_t index = 0;
    for (const std::uint32_t gap : index_gaps_) {
      index += gap;
      if (index >= values.size())
        throw Error("a machine sent index {} for a vector of {} values", index, values.size());
      merge(values[index], reader.read_value<Value>());
    }
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(index_gaps_, value_bytes_);
  }

 private:
  static_assert(std::is_trivially_copyable_v<Value>);

  std::vector<std::uint32_t> index_gaps_;
  Bytes value_bytes_;
};

}  // namespace orbitwarp
