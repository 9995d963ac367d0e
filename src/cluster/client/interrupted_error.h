#pragma once

#include <stdexcept>

namespace orbitwarp {

/// The client's `is_interrupted` returned true. The request may have been executed. It is not an
/// Error, so that the handlers of failed requests do not catch it.
class InterruptedError : public std::runtime_error {
 public:
  InterruptedError() : std::runtime_error("the request to the cluster was interrupted") {}
};

}  // namespace orbitwarp
