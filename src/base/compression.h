#pragma once

#include <optional>

#include "base/bytes.h"

namespace orbitwarp {

/// One zstd frame with a content checksum.
Bytes compress_bytes(ByteView bytes, int level = 1);

/// Throws Error if `frame` is corrupt.
Bytes decompress_bytes(ByteView frame);

/// The content of the frame with which `bytes` starts. Absent if that is incomplete or corrupt.
std::optional<Bytes> decompress_first_frame(ByteView bytes);

}  // namespace orbitwarp
