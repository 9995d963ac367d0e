// The messages between a machine process and orbitwarp.Environment, which passes a stream socket
// as the standard input. python/src/orbitwarp/_episode.py is the other end.
//
// The policy first sends the padded length of its arrays, with the descriptor of a shared memory
// file, and then its `load_age`. In each epoch it sends the offset in that file at which the
// largest arrays may be written, receives an observation, sends the bytes of an action, and
// receives the results of the epoch. An action with paths starts with the number of its values.
// Once an episode is saved, it receives the suffix of the directory's name.
#pragma once

#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "base/errors.h"
#include "base/files.h"

namespace orbitwarp {

inline constexpr int kPolicyDescriptor = STDIN_FILENO;

/// A line of JSON, followed by the bytes of the arrays that it lists.
class PolicyMessage {
 public:
  void set_values(const nlohmann::json& values) { header_["values"] = values; }

  /// `values` must outlive send_message().
  template <typename Value>
  void add_array(const std::string& name, const std::vector<Value>& values) {
    header_["arrays"].push_back({name, get_type_code<Value>(), values.size()});
    arrays_.push_back(view_range_bytes(values));
  }

  /// Takes an uninitialized array from the front of the shared `memory`, which must be aligned.
  template <typename Value>
  std::span<Value> add_shared_array(const std::string& name, std::size_t size,
                                    std::span<std::byte>& memory) {
    if (size * sizeof(Value) > memory.size())
      throw Error("the array {} exceeds the shared memory", name);
    header_["shared_arrays"].push_back({name, get_type_code<Value>(), size});
    const std::span values(reinterpret_cast<Value*>(memory.data()), size);
    memory = memory.subspan(values.size_bytes());
    return values;
  }

  void send_message() const;

 private:
  /// In NumPy's notation. std::uint8_t stands for a Boolean, and kNoNode reads as -1.
  template <typename Value>
  static std::string get_type_code() {
    constexpr char kKind = std::is_floating_point_v<Value> ? 'f' : sizeof(Value) == 1 ? 'b' : 'i';
    return kKind + std::to_string(sizeof(Value));
  }

  nlohmann::json header_;
  std::vector<ByteView> arrays_;
};

// These two throw Error if the policy closes the socket first.
FileDescriptor receive_policy_descriptor(std::uint64_t& value);
void receive_policy_bytes(void* destination, std::size_t size_bytes);

bool is_policy_socket_closed();

}  // namespace orbitwarp
