#pragma once

#include <array>
#include <cstdint>

namespace orbitwarp {

/// The ports of a packet's hops in the current epoch, which spare each hop a route lookup.
struct SourceRoute {
  static constexpr std::uint32_t kMaxLength = 48;
  /// The downlink to the destination terminal. A smaller code is a port.
  static constexpr std::uint32_t kDownlinkCode = 14;
  /// The packet is at its destination, or the route table takes over.
  static constexpr std::uint32_t kEndCode = 15;

  /// Four bits per hop.
  std::array<std::uint64_t, kMaxLength / 16> words;

  std::uint32_t get_code(std::uint32_t hop) const { return words[hop / 16] >> (4 * hop % 64) & 15; }
  /// The code of `hop` must be 0 or `code`.
  void set_code(std::uint32_t hop, std::uint64_t code) {
    words[hop / 16] |= code << (4 * hop % 64);
  }
};

}  // namespace orbitwarp
