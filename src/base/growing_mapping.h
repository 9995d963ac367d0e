#pragma once

#include <cstddef>

namespace orbitwarp {

/// Contiguous private memory that grows without moving. Unlike an Arena, it reserves address space
/// only as it grows, so it works under `ulimit -v`. See journal/portable-installation.md.
class GrowingMapping {
 public:
  static constexpr std::size_t kMaxBytes = std::size_t{16} << 30;

  GrowingMapping();
  GrowingMapping(const GrowingMapping&) = delete;
  GrowingMapping& operator=(const GrowingMapping&) = delete;
  ~GrowingMapping();

  /// Returns `size_bytes` zero bytes that directly follow those of the previous call.
  void* append_bytes(std::size_t size_bytes);

 private:
  char* base_;
  std::size_t mapped_bytes_;
  std::size_t used_bytes_ = 0;
};

}  // namespace orbitwarp
