#include "base/cgroup_limits.h"

#include <algorithm>
#include <fstream>
#include <functional>
#include <sstream>
#include <string>

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// Without a limit, a file is absent or holds "max" or -1.
void apply_limits(const fs::path& cgroup, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::uint64_t limit_bytes = 0; std::ifstream(cgroup / name) >> limit_bytes)
      limits.memory_bytes = std::min(limits.memory_bytes, limit_bytes);
  }
  double quota_us = 0;
  double period_us = 0;
  std::ifstream(cgroup / "cpu.max") >> quota_us >> period_us;
  std::ifstream(cgroup / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(cgroup / "cpu.cfs_period_us") >> period_us;
  if (quota_us > 0) limits.core_count = std::min(limits.core_count, quota_us / period_us);
}

/// A line of /proc/PID/mountinfo.
struct Mount {
  /// The directory of the file system that appears at `directory`.
  std::string root;
  std::string directory;
  std::string type;
  std::string options;

  /// `controllers` is comma-separated, and empty for version 2.
  bool has_hierarchy(const std::string& controllers) const {
    if (controllers.empty()) return type == "cgroup2";
    return type == "cgroup" && (options + ",").find("," + controllers + ",") != std::string::npos;
  }
};

Mount parse_mount(const std::string& line) {
  std::istringstream fields(line);
  Mount mount;
  std::string ignored;
  fields >> ignored >> ignored >> ignored >> mount.root >> mount.directory;
  while (fields >> ignored && ignored != "-") continue;
  fields >> mount.type >> ignored >> mount.options;
  return mount;
}

using CgroupVisitor = std::function<void(const fs::path&)>;

void visit_hierarchy(const Mount& mount, const fs::path& cgroup, const CgroupVisitor& visit) {
  fs::path directory = mount.directory;
  for (const fs::path& name : cgroup.lexically_relative(mount.root) / ".") {
    if (name == "..") return;
    visit(directory);
    directory /= name;
  }
}

/// Visits the directories of a process's cgroups and of their visible ancestors.
void visit_cgroups(const fs::path& process_directory, const CgroupVisitor& visit) {
  std::ifstream memberships(process_directory / "cgroup");
  for (std::string id, controllers, cgroup; std::getline(memberships, id, ':') &&
                                            std::getline(memberships, controllers, ':') &&
                                            std::getline(memberships, cgroup);) {
    std::ifstream mounts(process_directory / "mountinfo");
    for (std::string line; std::getline(mounts, line);) {
      const Mount mount = parse_mount(line);
      if (mount.has_hierarchy(controllers)) visit_hierarchy(mount, cgroup, visit);
    }
  }
}

}  // namespace

CgroupLimits read_cgroup_limits(const fs::path& process_directory) {
  CgroupLimits limits;
  visit_cgroups(process_directory, [&](const fs::path& cgroup) { apply_limits(cgroup, limits); });
  return limits;
}

bool is_cgroup_frozen(const fs::path& process_directory) {
  bool is_frozen = false;
  visit_cgroups(process_directory, [&](const fs::path& cgroup) {
    if (!is_frozen) std::ifstream(cgroup / "cgroup.freeze") >> is_frozen;
  });
  return is_frozen;
}

}  // namespace orbitwarp
