#include <immintrin.h>

#define ORBITWARP_KERNEL [[gnu::target("avx2,bmi,bmi2,popcnt")]]
#include "engine/core/kernel/biased_conversions.h"
#include "engine/core/kernel/hop_kernel.h"

namespace orbitwarp {
namespace {

using WordVector = std::uint64_t __attribute__((vector_size(32)));
using DoubleVector = double __attribute__((vector_size(32)));

/// By a mask of eight bits: the indices of those that are set.
constexpr auto kSelectedLanes = [] {
  std::array<std::array<std::uint8_t, 8>, 256> lanes{};
  for (unsigned mask = 0; mask < lanes.size(); ++mask) {
    for (unsigned rest = mask, count = 0; rest != 0; rest &= rest - 1)
      lanes[mask][count++] = std::countr_zero(rest);
  }
  return lanes;
}();

/// sse2.cpp describes the members.
struct Lanes : BiasedConversions<WordVector, DoubleVector> {
  using Keys = std::uint32_t __attribute__((vector_size(32)));
  using Words = WordVector;
  using Doubles = DoubleVector;

  template <typename Record>
  ORBITWARP_KERNEL static Words load_pairs(Record* const* records, int pair) {
    return Words(_mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(records[2]) + pair,
                                     reinterpret_cast<const __m128i*>(records[0]) + pair));
  }
  ORBITWARP_KERNEL static Keys load_quads(const Event* events, int quad) {
    return Keys(_mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(events + 4) + quad,
                                    reinterpret_cast<const __m128i*>(events) + quad));
  }
  ORBITWARP_KERNEL static unsigned get_sign_bits(Keys keys) {
    return _mm256_movemask_ps(__m256(keys));
  }
  ORBITWARP_KERNEL static Keys compress_keys(Keys keys, unsigned mask) {
    return Keys(_mm256_permutevar8x32_epi32(
        __m256i(keys), _mm256_cvtepu8_epi32(_mm_loadu_si64(&kSelectedLanes[mask]))));
  }
  ORBITWARP_KERNEL static std::array<Words, 2> unzip_pairs(Words even, Words odd) {
    return {__builtin_shufflevector(even, odd, 0, 4, 2, 6),
            __builtin_shufflevector(even, odd, 1, 5, 3, 7)};
  }
  ORBITWARP_KERNEL static std::array<Words, 2> zip_words(Words a, Words b) {
    return {__builtin_shufflevector(a, b, 0, 4, 1, 5), __builtin_shufflevector(a, b, 2, 6, 3, 7)};
  }
  ORBITWARP_KERNEL static Words replace_first_pair(Words words, const void* pair) {
    return Words(_mm256_inserti128_si256(__m256i(words), *static_cast<const __m128i*>(pair), 0));
  }
  ORBITWARP_KERNEL static void stream_words(void* first, Words words) {
    _mm256_stream_si256(static_cast<__m256i*>(first), __m256i(words));
  }
  ORBITWARP_KERNEL static __m128i get_low_halves(Words words) {
    return _mm256_castsi256_si128(
        _mm256_permutevar8x32_epi32(__m256i(words), __m256i(Keys{0, 2, 4, 6})));
  }
  ORBITWARP_KERNEL static unsigned get_equal_bits(Words a, Words b) {
    return _mm256_movemask_pd(__m256d(a == b));
  }
  ORBITWARP_KERNEL static unsigned get_sign_bits(Words words) {
    return _mm256_movemask_pd(__m256d(words));
  }
  ORBITWARP_KERNEL static Words join_halves(Words low, Words high) {
    return Words(_mm256_blend_epi32(__m256i(low), __m256i(high), 0xaa));
  }
  ORBITWARP_KERNEL static Words multiply_low_halves(Words a, Words b) {
    return Words(_mm256_mul_epu32(__m256i(a), __m256i(b)));
  }
  ORBITWARP_KERNEL static Doubles widen_floats(Words words) {
    return _mm256_cvtps_pd(__m128(get_low_halves(words)));
  }
  ORBITWARP_KERNEL static Words truncate_doubles(Doubles values) {
    return Words(_mm256_round_pd(values, _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC) + kBias) ^
           kBiasBits;
  }
  ORBITWARP_KERNEL static Doubles get_maxima(Doubles a, Doubles b) { return _mm256_max_pd(a, b); }
  ORBITWARP_KERNEL static Doubles compute_square_roots(Doubles values) {
    return _mm256_sqrt_pd(values);
  }
};

}  // namespace

const VectorKernel kAvx2Kernel = HopKernel<Lanes>::make_kernel();

}  // namespace orbitwarp
