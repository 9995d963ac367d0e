#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <ranges>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace orbitwarp {

/// Saves or restores the members of a scheme. It accepts numbers, enums and structs of them that
/// hold no pointers; classes with their own `declare_state(StateArchive&)`; and std::pair,
/// optional, array, string, vector, deque, set and map of all these. Unordered containers are
/// refused, because a restore would change their iteration order.
class StateArchive {
 public:
  /// An archive that saves.
  StateArchive() = default;
  /// An archive that restores from the result of get_saved_bytes().
  explicit StateArchive(std::string_view saved_bytes) : is_restoring_(true), input_(saved_bytes) {}

  template <typename... Values>
  void operator()(Values&... values) {
    (transfer_value(values), ...);
  }

  const std::string& get_saved_bytes() const { return output_; }

 private:
  template <typename Value>
  void transfer_value(Value& value) {
    if constexpr (requires { value.declare_state(*this); }) {
      value.declare_state(*this);
    } else if constexpr (requires { value.clear(), value.begin(); }) {
      static_assert(
          !requires { typename Value::hasher; }, "use std::map or std::set for state");
      transfer_container(value);
    } else if constexpr (std::is_array_v<Value>) {
      for (auto& element : value) transfer_value(element);
    } else {
      static_assert(!std::ranges::view<Value>, "state must own its elements");
      static_assert(std::is_trivially_copyable_v<Value> && !std::is_pointer_v<Value>,
                    "this type needs a member function declare_state(StateArchive&)");
      transfer_bytes(reinterpret_cast<char*>(&value), sizeof value);
    }
  }

  template <typename Element, std::size_t kSize>
  void transfer_value(std::array<Element, kSize>& array) {
    for (Element& element : array) transfer_value(element);
  }

  template <typename First, typename Second>
  void transfer_value(std::pair<First, Second>& pair) {
    (*this)(pair.first, pair.second);
  }

  template <typename Value>
  void transfer_value(std::optional<Value>& optional) {
    bool has_value = optional.has_value();
    Value value = optional.value_or(Value{});
    (*this)(has_value, value);
    if (!is_restoring_) return;
    optional.reset();
    if (has_value) optional.emplace(std::move(value));
  }

  /// The element type of a container, without the const on the key of a map.
  template <typename Element>
  struct MutableElement : std::type_identity<Element> {};
  template <typename Key, typename Mapped>
  struct MutableElement<std::pair<const Key, Mapped>> : std::type_identity<std::pair<Key, Mapped>> {
  };

  template <typename Container>
  void transfer_container(Container& container) {
    using Element = typename MutableElement<typename Container::value_type>::type;
    std::uint64_t size = container.size();
    transfer_value(size);
    if (!is_restoring_) {
      for (Element element : container) transfer_value(element);
      return;
    }
    container.clear();
    for (; size > 0; --size) {
      Element element{};
      transfer_value(element);
      container.insert(container.end(), std::move(element));
    }
  }

  void transfer_bytes(char* bytes, std::size_t size_bytes) {
    if (!is_restoring_) {
      output_.append(bytes, size_bytes);
    } else if (input_.copy(bytes, size_bytes) == size_bytes) {
      input_.remove_prefix(size_bytes);
    } else {
      throw std::runtime_error("declare_state restores more bytes than it saved");
    }
  }

  bool is_restoring_ = false;
  std::string_view input_;
  std::string output_;
};

}  // namespace orbitwarp
