// etcd's database has no checksums, so each value is stored with one that also covers its key.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace orbitwarp {

/// Returns 16 hexadecimal digits of XXH3-64, `value` and a line feed.
Bytes add_value_checksum(ByteView key, ByteView value);

/// Returns the value, or nothing if `stored_value` or `key` is corrupt.
std::optional<Bytes> remove_value_checksum(ByteView key, ByteView stored_value);

/// Whether `stored_value` is a JSON object, as in node data before format version 3. A value with a
/// checksum differs from one in both its first and its last byte.
bool is_value_without_checksum(ByteView stored_value);

}  // namespace orbitwarp
