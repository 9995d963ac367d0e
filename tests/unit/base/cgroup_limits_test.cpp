#include "base/cgroup_limits.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

class CgroupLimitsTest : public testing::Test {
 protected:
  void append_line(const std::string& name, const std::string& line) const {
    const std::filesystem::path path = directory_.get_path() / name;
    create_directories(path.parent_path());
    std::ofstream(path, std::ios::app) << line << '\n';
  }

  void add_mount(const std::string& root, const std::string& name,
                 const std::string& details) const {
    append_line("mountinfo", fmt::format("36 27 0:32 {} {}/{} rw shared:4 - {}", root,
                                         directory_.get_path().string(), name, details));
  }

  CgroupLimits read_limits() const { return read_cgroup_limits(directory_.get_path()); }

 private:
  TemporaryDirectory directory_;
};

TEST_F(CgroupLimitsTest, Version2TakesTheLeastLimitOfAllAncestors) {
  append_line("cgroup", "0::/slurm/job:7/task");
  add_mount("/", "unified", "cgroup2 cgroup2 rw,nsdelegate");
  append_line("unified/other/memory.max", "1");
  append_line("unified/slurm/memory.max", "9000");
  append_line("unified/slurm/cpu.max", "max 100000");
  append_line("unified/slurm/job:7/memory.high", "4000");
  append_line("unified/slurm/job:7/task/memory.max", "max");
  append_line("unified/slurm/job:7/task/cpu.max", "250000 100000");
  EXPECT_EQ(read_limits().memory_bytes, 4000U);
  EXPECT_EQ(read_limits().core_count, 2.5);
}

TEST_F(CgroupLimitsTest, Version1ContainerMountsItsOwnCgroup) {
  append_line("cgroup", "4:memory:/docker/a\n2:cpu,cpuacct:/docker/a\n0::/");
  add_mount("/docker/a", "memory", "cgroup cgroup rw,memory");
  add_mount("/docker/b", "other", "cgroup cgroup rw,memory");
  add_mount("/docker/a", "cpu", "cgroup cgroup rw,cpu,cpuacct");
  append_line("memory/memory.limit_in_bytes", "5000");
  append_line("other/memory.limit_in_bytes", "1");
  append_line("cpu/cpu.cfs_quota_us", "100000");
  append_line("cpu/cpu.cfs_period_us", "50000");
  EXPECT_EQ(read_limits().memory_bytes, 5000U);
  EXPECT_EQ(read_limits().core_count, 2);
}

TEST_F(CgroupLimitsTest, NegativeQuotaAndAbsentFilesAreNoLimit) {
  append_line("cgroup", "1:cpu:/");
  add_mount("/", "cpu", "cgroup cgroup rw,cpu");
  append_line("cpu/cpu.cfs_quota_us", "-1");
  append_line("cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(read_limits().memory_bytes, UINT64_MAX);
  EXPECT_EQ(read_limits().core_count, CgroupLimits().core_count);
}

}  // namespace
}  // namespace orbitwarp
