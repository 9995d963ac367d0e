#pragma once

#include <cstdint>

namespace orbitwarp {

/// `left == right ? if_equal : otherwise`, which a compiler might turn into a branch.
template <typename Value>
Value select_if_equal(std::uint32_t left, std::uint32_t right, Value if_equal, Value otherwise) {
  asm("cmp %2, %1; cmove %3, %0" : "+r"(otherwise) : "r"(left), "ri"(right), "r"(if_equal) : "cc");
  return otherwise;
}

}  // namespace orbitwarp
