#pragma once

#include <cstdint>
#include <cstring>

namespace orbitwarp {

/// Gives a `Record` with bit fields access to its whole 64-bit words. GCC reads a packed bit field
/// byte by byte, and the processor stalls on reading a word that was just written in parts.
template <typename Record>
// NOLINTNEXTLINE(bugprone-crtp-constructor-accessibility): the records must stay aggregates.
struct WordAccess {
  std::uint64_t get_word(std::size_t index) const {
    const auto* const bytes = reinterpret_cast<const char*>(static_cast<const Record*>(this));
    std::uint64_t word = 0;
    std::memcpy(&word, bytes + index * sizeof word, sizeof word);
    return word;
  }
  void set_word(std::size_t index, std::uint64_t word) {
    auto* const bytes = reinterpret_cast<char*>(static_cast<Record*>(this));
    std::memcpy(bytes + index * sizeof word, &word, sizeof word);
  }
};

}  // namespace orbitwarp
