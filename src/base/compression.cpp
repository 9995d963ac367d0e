#include "base/compression.h"

#include <zstd.h>

#include <memory>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// A block with content takes at least 4 bytes.
constexpr std::size_t kMaxCompressionRatio = ZSTD_BLOCKSIZE_MAX / 4;

std::size_t check_zstd_result(std::size_t result) {
  if (ZSTD_isError(result) != 0) throw Error("zstd: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

Bytes compress_bytes(ByteView bytes, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  // After a failed compression, the context refuses ZSTD_c_checksumFlag until it is reset.
  check_zstd_result(ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only));
  check_zstd_result(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level));
  check_zstd_result(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1));
  Bytes frame(ZSTD_compressBound(bytes.size()), '\0');
  frame.resize(check_zstd_result(
      ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size())));
  return frame;
}

Bytes decompress_bytes(ByteView frame) {
  // The error values of ZSTD_getFrameContentSize are above the limit too.
  const unsigned long long content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_size > kMaxCompressionRatio * frame.size())
    throw Error("zstd: the frame header is corrupt");
  Bytes content(content_size, '\0');
  check_zstd_result(ZSTD_decompress(content.data(), content.size(), frame.data(), frame.size()));
  return content;
}

std::optional<Bytes> decompress_first_frame(ByteView bytes) {
  try {
    return decompress_bytes(bytes.substr(
        0, check_zstd_result(ZSTD_findFrameCompressedSize(bytes.data(), bytes.size()))));
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace orbitwarp
