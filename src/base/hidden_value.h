#pragma once

namespace orbitwarp {

/// Returns `constant`, and makes the compiler read it from memory. GCC 12 builds a known 64-bit
/// constant with one instruction before each use, and a vector of them with three.
template <typename Value>
const Value& hide_value(const Value& constant) {
  const Value* address = &constant;
  asm("" : "+r"(address));
  return *address;
}

}  // namespace orbitwarp
