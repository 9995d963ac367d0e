#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace orbitwarp {

/// Replaces each count by the sum of those before it, eight at a time. The total must fit 16 bits.
inline void scan_counts(std::span<std::uint16_t> counts) {
  __m128i total = _mm_setzero_si128();
  for (std::size_t index = 0; index < counts.size(); index += 8) {
    auto* const address = reinterpret_cast<__m128i*>(&counts[index]);
    const __m128i values = _mm_loadu_si128(address);
    __m128i sums = _mm_add_epi16(values, _mm_slli_si128(values, 2));
    sums = _mm_add_epi16(sums, _mm_slli_si128(sums, 4));
    sums = _mm_add_epi16(sums, _mm_slli_si128(sums, 8));
    _mm_storeu_si128(address, _mm_add_epi16(total, _mm_sub_epi16(sums, values)));
    total = _mm_add_epi16(total, _mm_shuffle_epi32(_mm_shufflehi_epi16(sums, 0xff), 0xff));
  }
}

/// Sorts `keys` into `output`, in linear time if their high bits are uniform. `is_before` must
/// order keys by their high 32 bits first. `offsets` is scratch space.
template <typename Compare>
void sort_uniform_keys(std::span<const std::uint64_t> keys, std::uint64_t* output,
                       std::vector<std::uint16_t>& offsets, Compare is_before) {
  std::uint64_t* const end = output + keys.size();
  if (keys.size() > UINT16_MAX) {
    std::ranges::copy(keys, output);
    return std::sort(output, end, is_before);
  }
  // A counting sort with four to eight bins per key leaves few keys out of order.
  const int shift = std::countl_zero(keys.size() | 1) - 2;
  offsets.assign(std::size_t{1} << (64 - shift), 0);
  for (const std::uint64_t key : keys) ++offsets[key >> shift];
  scan_counts(offsets);
  for (const std::uint64_t key : keys) output[offsets[key >> shift]++] = key;

  for (std::uint64_t* key = output + 1; key < end; ++key) {
    if (*key > (key[-1] | UINT32_MAX) || !is_before(*key, key[-1])) [[likely]] {
      continue;
    }
    std::swap(*key, key[-1]);
    if (key - 1 == output || !is_before(key[-1], key[-2])) continue;
    const std::uint64_t bin = *key >> shift;
    std::sort(output + (bin == 0 ? 0 : offsets[bin - 1]), output + offsets[bin], is_before);
    key = output + offsets[bin] - 1;
  }
}

}  // namespace orbitwarp
