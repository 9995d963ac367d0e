#include "cluster/protocol/input_bundle_codec.h"

#include <gtest/gtest.h>

namespace orbitwarp {
namespace {

TEST(InputBundleCodecTest, UploadedNameCannotLeaveItsDirectory) {
  const InputBundle valid = {{"scenario.toml", "content"}};
  EXPECT_EQ(decode_input_bundle(encode_input_bundle(valid)), valid);
  for (const char* name : {"../file", "/file", "directory/file", "..", ".", ""}) {
    InputBundle invalid = valid;
    invalid[name] = "content";
    EXPECT_THROW(decode_input_bundle(encode_input_bundle(invalid)), InputError) << name;
  }
}

}  // namespace
}  // namespace orbitwarp
