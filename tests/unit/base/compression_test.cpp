#include "base/compression.h"

#include <gmock/gmock.h>

#include "base/byte_stream.h"
#include "base/errors.h"

namespace orbitwarp {
namespace {

TEST(Compression, NoTruncationOrBitFlipGivesOtherContent) {
  Bytes content;
  for (int i = 0; i < 200; ++i) content += std::to_string(i * i);
  const Bytes frame = compress_bytes(content);
  ASSERT_EQ(decompress_bytes(frame), content);
  for (std::size_t index = 0; index < frame.size(); ++index) {
    EXPECT_THROW(decompress_bytes(frame.substr(0, index)), Error);
    for (int bit = 0; bit < 8; ++bit) {
      Bytes corrupt_frame = frame;
      corrupt_frame[index] ^= 1 << bit;
      try {
        EXPECT_EQ(decompress_bytes(corrupt_frame), content);
      } catch (const Error&) {
        // The corruption was detected.
      }
    }
  }
}

TEST(Compression, AcceptsTheGreatestCompressionRatio) {
  const Bytes content(16 << 20, '\0');
  EXPECT_TRUE(decompress_bytes(compress_bytes(content)) == content);
}

TEST(Compression, RejectsAnImpossibleContentSizeBeforeAllocating) {
  // The magic number, and the descriptor of a single segment with a 4-byte size.
  Bytes frame = "\x28\xb5\x2f\xfd\xa0";
  append_value<std::uint32_t>(frame, 1 << 30);
  EXPECT_THAT([&] { decompress_bytes(frame); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("header is corrupt")));
}

}  // namespace
}  // namespace orbitwarp
