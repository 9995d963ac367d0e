// Checks which files are synced, and the outcome of a failed or partial system call.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/files.h"
#include "base/storage/directory_syncer.h"
#include "base/storage/object_file.h"
#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::EndsWith;

std::vector<std::string> synced_paths;
bool fails_next_sync = false;

class DurabilityTest : public testing::Test {
 protected:
  DurabilityTest() { synced_paths.clear(); }

  std::size_t count_files() const { return std::ranges::distance(fs::directory_iterator(root_)); }

  const TemporaryDirectory directory_;
  const fs::path root_ = canonical(directory_.get_path());
};

TEST_F(DurabilityTest, DirectoryThatAnInterruptedCallLeftIsSynced) {
  create_directory(root_ / "a");
  create_directories_durably(root_ / "a/b/c");
  EXPECT_THAT(synced_paths, testing::IsSupersetOf({root_, root_ / "a", root_ / "a/b"}));
}

TEST_F(DurabilityTest, ExistingDirectoryIsSyncedWithItsEntries) {
  create_directory(root_ / "a");
  create_directories_durably(root_ / "a/");
  EXPECT_THAT(synced_paths, testing::UnorderedElementsAre(root_, root_ / "a"));
}

TEST_F(DurabilityTest, ContentIsSyncedBeforeTheRenameAndTheDirectoryLast) {
  write_file_durably(root_ / "file", "abc");
  const ObjectInfo object = write_object(root_, "object", "abc");
  ObjectWriter copy(root_, "copy.tmp");
  copy.append("abc");
  copy.finish_as(object);
  EXPECT_THAT(synced_paths, ElementsAre(EndsWith(".tmp"), root_, root_ / "object", root_,
                                        root_ / "copy.tmp", root_));
}

TEST_F(DurabilityTest, DirectorySyncerSyncsOnlyAfterAChangeOrAFailure) {
  DirectorySyncer syncer(root_);
  const auto list_synced_paths = [&] {
    synced_paths.clear();
    EXPECT_TRUE(syncer.try_sync_changes());
    return synced_paths;
  };
  create_directory(root_ / "wal");
  write_file_durably(root_ / "wal/file", "old");
  EXPECT_THAT(list_synced_paths(), ElementsAre(root_, root_ / "wal"));
  EXPECT_THAT(list_synced_paths(), testing::IsEmpty());
  // The name stays the same.
  write_file_durably(root_ / "wal/file", "new");
  fails_next_sync = true;
  EXPECT_FALSE(syncer.try_sync_changes());
  EXPECT_THAT(list_synced_paths(), ElementsAre(root_, root_ / "wal"));
}

TEST_F(DurabilityTest, FailedSyncLeavesOnlyTheOldContent) {
  write_file_durably(root_ / "file", "old");
  fails_next_sync = true;
  EXPECT_THROW(write_file_durably(root_ / "file", "new"), std::system_error);
  fails_next_sync = true;
  EXPECT_THROW(write_object(root_, "object", "new"), std::system_error);
  EXPECT_EQ(read_file(root_ / "file"), "old");
  EXPECT_EQ(count_files(), 1);
}

TEST_F(DurabilityTest, CorruptCopyIsRemoved) {
  EXPECT_THROW(ObjectWriter(root_, "copy.tmp").finish_as({"object", 0, compute_checksum("abc")}),
               Error);
  EXPECT_EQ(count_files(), 0);
}

TEST_F(DurabilityTest, UnalignedPartialWriteReportsItsCause) {
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit limited{1'500'001, original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &limited);
  std::error_code cause;
  try {
    write_object(root_, "object", Bytes(3 << 20, 'x'));
  } catch (const std::system_error& error) {
    cause = error.code();
  }
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_EQ(cause, std::errc::file_too_large);
}

TEST_F(DurabilityTest, CheckReadsTheDiskInsteadOfThePageCache) {
  const ObjectInfo object = write_object(root_, "object", Bytes(1 << 20, 'x'));
  const FileDescriptor file = open_file(root_ / object.name, O_RDONLY);
  struct statx status {};
  statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  if (status.stx_dio_mem_align == 0) GTEST_SKIP() << root_ << " has no direct I/O";
  check_object(root_, object);
  void* page = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get(), 0);
  unsigned char residency = 1;
  mincore(page, 1, &residency);
  munmap(page, 1);
  EXPECT_EQ(residency & 1, 0);
}

}  // namespace

// Replaces the C library's function in this test program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  synced_paths.push_back(fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  if (!std::exchange(fails_next_sync, false)) return syscall(SYS_fsync, descriptor);
  errno = EIO;
  return -1;
}

}  // namespace orbitwarp
