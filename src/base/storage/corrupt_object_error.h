#pragma once

#include "base/errors.h"

namespace orbitwarp {

/// One copy of an object has the wrong size or checksum. Another copy may be intact.
class CorruptObjectError : public Error {
 public:
  using Error::Error;
};

}  // namespace orbitwarp
