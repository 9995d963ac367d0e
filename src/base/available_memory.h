#pragma once

#include <cstdint>

namespace orbitwarp {

/// The memory that new processes can use without swapping, at most the limit of the cgroup.
std::uint64_t get_available_memory_bytes();

}  // namespace orbitwarp
