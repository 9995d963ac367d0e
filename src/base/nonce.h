#pragma once

#include <unistd.h>

#include <cstdint>

#include "base/errors.h"

namespace orbitwarp {

/// Returns a nonzero number from the kernel's entropy source.
inline std::uint64_t generate_nonce() {
  std::uint64_t nonce = 0;
  while (nonce == 0) {
    if (getentropy(&nonce, sizeof nonce) != 0) throw_system_error("cannot read random bytes");
  }
  return nonce;
}

}  // namespace orbitwarp
