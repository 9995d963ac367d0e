#include "base/storage/object_file.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "base/temporary_directory.h"

namespace orbitwarp {
namespace {

TEST(ObjectFileTest, StreamedObjectHasTheChecksumOfItsContent) {
  const TemporaryDirectory directory;
  ObjectWriter writer(directory.get_path(), "object");
  Bytes content;
  for (const std::size_t size_bytes : {0, 1, 5'000'001, 300}) {
    const Bytes chunk(size_bytes, static_cast<char>(size_bytes));
    writer.append(chunk);
    content += chunk;
  }
  const ObjectInfo object = writer.finish();
  EXPECT_EQ(object, (ObjectInfo{"object", content.size(), compute_checksum(content)}));
  EXPECT_TRUE(read_object(directory.get_path(), object) == content);
}

TEST(ObjectFileTest, DetectsChangedShortenedAndExtendedContent) {
  const TemporaryDirectory directory;
  const ObjectInfo object = write_object(directory.get_path(), "object", "abc");
  for (const ByteView content : {"abd", "ab", "abcd", ""}) {
    write_file_durably(directory.get_path() / object.name, content);
    EXPECT_THROW(check_object(directory.get_path(), object), Error) << content;
  }
}

TEST(ObjectFileTest, UnfinishedObjectIsRemoved) {
  const TemporaryDirectory directory;
  ObjectWriter(directory.get_path(), "object").append("abc");
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace orbitwarp
