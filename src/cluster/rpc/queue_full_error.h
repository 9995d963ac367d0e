#pragma once

#include "base/errors.h"

namespace orbitwarp {

/// The cluster has `max_unfinished_runs` unfinished runs. A submission may succeed once one ends.
class QueueFullError : public Error {
 public:
  using Error::Error;
};

}  // namespace orbitwarp
