#include "base/storage/manifest.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/storage/json_file.h"
#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ManifestTest : public testing::Test {
 protected:
  ManifestTest() { write_manifest(directory_.get_path(), manifest_); }

  /// Whether a manifest file with `content` is refused, or still means `manifest_`.
  bool is_refused_or_unchanged(ByteView content) const {
    remove(path_);
    std::ofstream(path_) << content;
    try {
      return read_manifest(directory_.get_path()) == manifest_;
    } catch (const Error&) {
      return true;
    }
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / kManifestFileName;
  Manifest manifest_{.model_version = 1,
                     .committed_ns = 15,
                     .duration_ns = 30,
                     .inputs = {{"scenario.toml", 1, "a"}},
                     .segments = {{0, 1, UINT64_MAX, {{"trace", 2, "b"}}}},
                     .statistics = {{"statistics", 3, "c"}},
                     .checkpoints = {{"checkpoint", 4, "d"}},
                     .execution = {8, 2, 0.1, 3}};
};

TEST_F(ManifestTest, RoundTrips) { EXPECT_EQ(read_manifest(directory_.get_path()), manifest_); }

TEST_F(ManifestTest, NoBitFlipOrTruncationChangesItsMeaning) {
  const Bytes original = read_file(path_);
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    EXPECT_TRUE(is_refused_or_unchanged(original.substr(0, offset))) << offset;
    for (int bit = 0; bit < 8; ++bit) {
      Bytes mutated = original;
      mutated[offset] ^= 1 << bit;
      EXPECT_TRUE(is_refused_or_unchanged(mutated)) << mutated;
    }
  }
}

TEST_F(ManifestTest, RefusesAnotherFormatVersion) {
  write_json_file(path_, 99, manifest_);
  EXPECT_THAT([&] { read_manifest(directory_.get_path()); },
              ThrowsMessage<Error>(HasSubstr("format version 99")));
}

TEST_F(ManifestTest, RefusesNamesThatLeaveTheDirectory) {
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "../a", "/a", {"a\0b", 3}}) {
    manifest_.inputs[0].name = name;
    write_manifest(directory_.get_path(), manifest_);
    EXPECT_THROW(read_manifest(directory_.get_path()), Error) << name;
  }
}

}  // namespace
}  // namespace orbitwarp
