#pragma once

#include <functional>
#include <future>

namespace orbitwarp {

/// Starts `task` at once, on an idle thread or else a new one. A thread ends after a few idle
/// seconds. The result is ready once `task` has returned and is destroyed. `task` must not throw.
std::future<void> run_on_cached_thread(std::function<void()> task);

}  // namespace orbitwarp
