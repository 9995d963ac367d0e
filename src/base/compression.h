#pragma once

#include "base/bytes.h"

namespace orbitwarp {

/// One zstd frame with a content checksum.
Bytes compress_bytes(ByteView bytes, int level = 1);

/// Throws Error if `frame` is corrupt.
Bytes decompress_bytes(ByteView frame);

}  // namespace orbitwarp
