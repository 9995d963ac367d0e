// The limits that Slurm, systemd or a container set through control groups of version 1 or 2.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace orbitwarp {

struct CgroupLimits {
  std::uint64_t memory_bytes = UINT64_MAX;
  /// CPU time per wall time.
  double core_count = std::numeric_limits<double>::infinity();
};

/// The least limits of a process's cgroups and their visible ancestors.
CgroupLimits read_cgroup_limits(const std::filesystem::path& process_directory = "/proc/self");

/// Whether the freezer of version 2 holds the process.
bool is_cgroup_frozen(const std::filesystem::path& process_directory);

}  // namespace orbitwarp
