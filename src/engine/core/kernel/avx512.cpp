#include <immintrin.h>

#define ORBITWARP_KERNEL [[gnu::target("avx512f,avx512bw,avx512dq,avx512vl,bmi,bmi2,popcnt")]]
#include "engine/core/kernel/hop_kernel.h"

namespace orbitwarp {
namespace {

/// sse2.cpp describes the members. The zeroing forms avoid false warnings of GCC 12.
struct Lanes {
  using Keys = std::uint32_t __attribute__((vector_size(64)));
  using Words = std::uint64_t __attribute__((vector_size(64)));
  using Doubles = double __attribute__((vector_size(64)));

  ORBITWARP_KERNEL static __m512i load_quarters(const std::array<const void*, 4>& records,
                                                int quad) {
    const auto get_quarter = [&](int index) {
      return static_cast<const __m128i*>(records[index]) + quad;
    };
    const __m256i low = _mm256_loadu2_m128i(get_quarter(1), get_quarter(0));
    const __m256i high = _mm256_loadu2_m128i(get_quarter(3), get_quarter(2));
    return _mm512_maskz_inserti64x4(0xff, _mm512_castsi256_si512(low), high, 1);
  }
  template <typename Record>
  ORBITWARP_KERNEL static Words load_pairs(Record* const* records, int pair) {
    return Words(load_quarters({records[0], records[2], records[4], records[6]}, pair));
  }
  ORBITWARP_KERNEL static Keys load_quads(const Event* events, int quad) {
    return Keys(load_quarters({events, events + 4, events + 8, events + 12}, quad));
  }
  ORBITWARP_KERNEL static unsigned get_sign_bits(Keys keys) {
    return _mm512_movepi32_mask(__m512i(keys));
  }
  ORBITWARP_KERNEL static Keys compress_keys(Keys keys, unsigned mask) {
    return Keys(_mm512_mask_compress_epi32(__m512i(keys), mask, __m512i(keys)));
  }
  ORBITWARP_KERNEL static std::array<Words, 2> unzip_pairs(Words even, Words odd) {
    return {__builtin_shufflevector(even, odd, 0, 8, 2, 10, 4, 12, 6, 14),
            __builtin_shufflevector(even, odd, 1, 9, 3, 11, 5, 13, 7, 15)};
  }
  ORBITWARP_KERNEL static std::array<Words, 2> zip_words(Words a, Words b) {
    return {__builtin_shufflevector(a, b, 0, 8, 1, 9, 2, 10, 3, 11),
            __builtin_shufflevector(a, b, 4, 12, 5, 13, 6, 14, 7, 15)};
  }
  ORBITWARP_KERNEL static Words replace_first_pair(Words words, const void* pair) {
    return Words(_mm512_inserti32x4(__m512i(words), *static_cast<const __m128i*>(pair), 0));
  }
  ORBITWARP_KERNEL static void stream_words(void* first, Words words) {
    _mm512_stream_si512(static_cast<__m512i*>(first), __m512i(words));
  }
  ORBITWARP_KERNEL static __m256i get_low_halves(Words words) {
    return _mm512_maskz_cvtepi64_epi32(0xff, __m512i(words));
  }
  ORBITWARP_KERNEL static unsigned get_equal_bits(Words a, Words b) {
    return _mm512_cmpeq_epi64_mask(__m512i(a), __m512i(b));
  }
  ORBITWARP_KERNEL static unsigned get_sign_bits(Words words) {
    return _mm512_movepi64_mask(__m512i(words));
  }
  ORBITWARP_KERNEL static Words join_halves(Words low, Words high) {
    return (low & UINT32_MAX) | high;
  }
  ORBITWARP_KERNEL static Words multiply_low_halves(Words a, Words b) {
    return Words(_mm512_maskz_mul_epu32(0xff, __m512i(a), __m512i(b)));
  }
  ORBITWARP_KERNEL static Doubles widen_floats(Words words) {
    return _mm512_maskz_cvtps_pd(0xff, __m256(get_low_halves(words)));
  }
  ORBITWARP_KERNEL static Doubles get_maxima(Doubles a, Doubles b) {
    return _mm512_maskz_max_pd(0xff, a, b);
  }
  ORBITWARP_KERNEL static Doubles compute_square_roots(Doubles values) {
    return _mm512_maskz_sqrt_pd(0xff, values);
  }
  ORBITWARP_KERNEL static Doubles convert_to_doubles(Words words) {
    return _mm512_cvtepi64_pd(__m512i(words));
  }
  ORBITWARP_KERNEL static Words truncate_doubles(Doubles values) {
    return Words(_mm512_cvttpd_epi64(values));
  }
};

}  // namespace

const VectorKernel kAvx512Kernel = HopKernel<Lanes>::make_kernel();

}  // namespace orbitwarp
