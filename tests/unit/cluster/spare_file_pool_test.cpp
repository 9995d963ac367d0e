#include "cluster/node/records/spare_file_pool.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.h"
#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

class SpareFilePoolTest : public testing::Test {
 protected:
  /// The temporary file of write_file_durably fails with ENOSPC.
  void write_on_full_disk(ByteView content) {
    fs::create_symlink("/dev/full", fmt::format("{}.{}.tmp", path_.string(), gettid()));
    pool_.write_file(path_, content);
  }

  static void make_spare_full(const fs::path& path) {
    fs::remove(path);
    fs::create_symlink("/dev/full", path);
  }

  const TemporaryDirectory directory_;
  const fs::path path_ = directory_.get_path() / "marker";
  const fs::path spare_directory_ = directory_.get_path() / "spares";
  SpareFilePool pool_{spare_directory_};
};

TEST_F(SpareFilePoolTest, ReplacedFileTakesTheNextWrite) {
  pool_.write_file(path_, "the longest content");
  const FileDescriptor first_file = open_file(path_, O_RDONLY);
  write_on_full_disk("second");
  EXPECT_EQ(read_file(path_), "second");
  write_on_full_disk("third");
  EXPECT_EQ(read_file(path_), "third");
  EXPECT_TRUE(fs::equivalent(path_, fmt::format("/proc/self/fd/{}", first_file.get())));
}

TEST_F(SpareFilePoolTest, HardLinkToAReplacedFileKeepsItsContent) {
  pool_.write_file(path_, "first");
  const fs::path backup_path = directory_.get_path() / "backup";
  create_hard_link(path_, backup_path);
  write_on_full_disk("second");
  write_on_full_disk("third");
  EXPECT_EQ(read_file(path_), "third");
  EXPECT_EQ(read_file(backup_path), "first");
}

TEST_F(SpareFilePoolTest, WriteThatDoesNotFitTakesFurtherSpareFiles) {
  make_spare_full(spare_directory_ / "255");
  write_on_full_disk("content");
  EXPECT_EQ(read_file(path_), "content");
}

TEST_F(SpareFilePoolTest, FailedWriteKeepsTheFileAndTheNextOneRefillsThePool) {
  pool_.write_file(path_, "first");
  const std::vector<fs::path> spare_paths(fs::directory_iterator(spare_directory_), {});
  for (const fs::path& path : spare_paths) make_spare_full(path);
  EXPECT_THROW(write_on_full_disk("second"), std::system_error);
  EXPECT_EQ(read_file(path_), "first");
  pool_.write_file(path_, "third");
  for (const fs::path& path : spare_paths) EXPECT_EQ(file_size(path), 4096U);
}

}  // namespace
}  // namespace orbitwarp
