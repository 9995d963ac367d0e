#pragma once

#include <array>
#include <type_traits>

#include "base/byte_stream.h"
#include "orbitwarp/state_archive.h"

namespace orbitwarp {

/// Saves or restores values, so that one field list in a `serialize_state` method serves both. It
/// replaces cereal here because constructing a stream costs more than saving an idle endpoint.
class TcpStateArchive {
 public:
  /// Appends values to `output`, and never modifies them.
  explicit TcpStateArchive(Bytes& output) : output_(&output) {}
  /// Overwrites values from `input`.
  explicit TcpStateArchive(ByteView input) : input_(input) {}

  bool is_restoring() const { return output_ == nullptr; }

  template <typename... Values>
  void operator()(Values&... values) {
    static_assert(
        ((std::is_scalar_v<Values> || std::has_unique_object_representations_v<Values>)&&...),
        "padding would give equal states different bytes");
    // One bounds check or one append serves the whole list.
    std::array<char, (sizeof values + ...)> packed;
    if (is_restoring()) {
      const char* cursor = input_.read_bytes(packed.size()).data();
      ((std::memcpy(&values, cursor, sizeof values), cursor += sizeof values), ...);
    } else {
      char* cursor = packed.data();
      ((std::memcpy(cursor, &values, sizeof values), cursor += sizeof values), ...);
      append_value(*output_, packed);
    }
  }

  /// Transfers what `declare_state(StateArchive&)` of a scheme lists.
  void transfer_declared_state(const auto& declare_state) {
    StateArchive state = is_restoring() ? StateArchive(transfer_bytes({})) : StateArchive();
    declare_state(state);
    if (!is_restoring()) transfer_bytes(state.get_saved_bytes());
  }

 private:
  /// Appends `bytes` with their size, or ignores them and returns the saved ones.
  ByteView transfer_bytes(ByteView bytes) {
    std::uint32_t size = bytes.size();
    (*this)(size);
    if (is_restoring()) return input_.read_bytes(size);
    output_->append(bytes);
    return bytes;
  }

  Bytes* output_ = nullptr;
  ByteReader input_{ByteView()};
};

}  // namespace orbitwarp
