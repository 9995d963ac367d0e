#pragma once

#include <openssl/err.h>

#include <array>
#include <string_view>

#include "base/errors.h"

namespace orbitwarp {

/// Unless `succeeded`, throws Error with `operation` and the first error in OpenSSL's queue.
inline void check_openssl(bool succeeded, std::string_view operation) {
  if (succeeded) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  throw Error("cannot {}: {}", operation, reason.data());
}

}  // namespace orbitwarp
