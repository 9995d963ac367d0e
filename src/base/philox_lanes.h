// draw_random_bits in the lanes of a vector register.
#pragma once

#include <immintrin.h>

#include <cstring>

#include "base/random.h"

namespace orbitwarp {

// Each 64-bit lane holds one 32-bit Philox word in its low half, and arbitrary bits above it.
using Lanes2 = std::uint64_t __attribute__((vector_size(16)));
using Lanes4 = std::uint64_t __attribute__((vector_size(32)));
using Lanes8 = std::uint64_t __attribute__((vector_size(64)));

// The 64-bit products of the low halves. GCC 12 needs three multiplications for this unless it is
// given the intrinsic. Vectors are passed by reference because their ABI depends on the target.
inline void multiply_words(Lanes2& words, std::uint32_t factor) {
  words = Lanes2(_mm_mul_epu32(__m128i(words), _mm_set1_epi64x(factor)));
}

[[gnu::target("avx2")]] inline void multiply_words(Lanes4& words, std::uint32_t factor) {
  words = Lanes4(_mm256_mul_epu32(__m256i(words), _mm256_set1_epi64x(factor)));
}

[[gnu::target("avx512f")]] inline void multiply_words(Lanes8& words, std::uint32_t factor) {
  words = Lanes8(_mm512_maskz_mul_epu32(0xff, __m512i(words), _mm512_set1_epi64(factor)));
}

/// Replaces one vector of indices and subjects by the two results of draw_random_bits().
template <typename Lanes>
void apply_philox(std::uint64_t seed, RandomPurpose purpose, const Lanes& sub_indices,
                  std::uint64_t* indices, std::uint64_t* subjects) {
  Lanes word0;
  Lanes word2;
  std::memcpy(&word0, indices, sizeof(Lanes));
  std::memcpy(&word2, subjects, sizeof(Lanes));
  Lanes word1 = word0 >> 32;
  Lanes word3 = sub_indices << 8 | static_cast<std::uint64_t>(purpose);
#pragma GCC unroll 10
  for (std::uint64_t round = 0; round < r123::Philox4x32::rounds; ++round) {
    Lanes product0 = word0;
    Lanes product2 = word2;
    multiply_words(product0, PHILOX_M4x32_0);
    multiply_words(product2, PHILOX_M4x32_1);
    word0 = product2 >> 32 ^ word1 ^ (seed + round * PHILOX_W32_0);
    word2 = product0 >> 32 ^ word3 ^ ((seed >> 32) + round * PHILOX_W32_1);
    word1 = product2;
    word3 = product0;
  }
  const Lanes first_bits = word0 << 32 | (word1 & UINT32_MAX);
  const Lanes second_bits = word2 << 32 | (word3 & UINT32_MAX);
  std::memcpy(indices, &first_bits, sizeof(Lanes));
  std::memcpy(subjects, &second_bits, sizeof(Lanes));
}

}  // namespace orbitwarp
