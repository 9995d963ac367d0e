#include <emmintrin.h>

#define ORBITWARP_KERNEL
#include "engine/core/kernel/biased_conversions.h"
#include "engine/core/kernel/hop_kernel.h"

namespace orbitwarp {
namespace {

using WordVector = std::uint64_t __attribute__((vector_size(16)));
using DoubleVector = double __attribute__((vector_size(16)));

struct Lanes : BiasedConversions<WordVector, DoubleVector> {
  using Keys = std::uint32_t __attribute__((vector_size(16)));
  using Words = WordVector;
  using Doubles = DoubleVector;

  /// Words `2 * pair` and `2 * pair + 1` of every second record.
  template <typename Record>
  static Words load_pairs(Record* const* records, int pair) {
    return Words(_mm_load_si128(reinterpret_cast<const __m128i*>(records[0]) + pair));
  }
  /// Bytes `16 * quad` to `16 * quad + 15` of every fourth event.
  static Keys load_quads(const Event* events, int quad) {
    return Keys(_mm_load_si128(reinterpret_cast<const __m128i*>(events) + quad));
  }
  static unsigned get_sign_bits(Keys keys) { return _mm_movemask_ps(__m128(keys)); }
  /// The lanes whose bits are set in `mask`, followed by arbitrary ones.
  static Keys compress_keys(Keys keys, unsigned mask) {
    Keys selected{};
    for (unsigned lane = 0, count = 0; lane < 4; count += mask >> lane++ & 1)
      selected[count] = keys[lane];
    return selected;
  }
  /// The first and the second words of the pairs of the even and the odd records.
  static std::array<Words, 2> unzip_pairs(Words even, Words odd) {
    return {Words{even[0], odd[0]}, Words{even[1], odd[1]}};
  }
  /// The lanes of `a` and `b` in turn.
  static std::array<Words, 2> zip_words(Words a, Words b) { return unzip_pairs(a, b); }
  static Words replace_first_pair(Words /*words*/, const void* pair) {
    return Words(*static_cast<const __m128i*>(pair));
  }
  /// A non-temporal store.
  static void stream_words(void* first, Words words) {
    _mm_stream_si128(static_cast<__m128i*>(first), __m128i(words));
  }
  /// Followed by arbitrary bits.
  static __m128i get_low_halves(Words words) {
    return _mm_shuffle_epi32(__m128i(words), _MM_SHUFFLE(2, 0, 2, 0));
  }
  /// One bit for each lane.
  static unsigned get_equal_bits(Words a, Words b) {
    const __m128i halves = _mm_cmpeq_epi32(__m128i(a), __m128i(b));
    return _mm_movemask_pd(__m128d(halves & _mm_slli_epi64(halves, 32)));
  }
  static unsigned get_sign_bits(Words words) { return _mm_movemask_pd(__m128d(words)); }
  /// The low halves of `low` and the high halves of `high`, whose low halves are 0.
  static Words join_halves(Words low, Words high) { return (low & UINT32_MAX) | high; }
  static Words multiply_low_halves(Words a, Words b) {
    return Words(_mm_mul_epu32(__m128i(a), __m128i(b)));
  }
  /// Converts the float in the low half of each word.
  static Doubles widen_floats(Words words) { return _mm_cvtps_pd(__m128(get_low_halves(words))); }
  /// `a > b ? a : b` in each lane.
  static Doubles get_maxima(Doubles a, Doubles b) { return _mm_max_pd(a, b); }
  static Doubles compute_square_roots(Doubles values) { return _mm_sqrt_pd(values); }
};

}  // namespace

const VectorKernel kSse2Kernel = HopKernel<Lanes>::make_kernel();

}  // namespace orbitwarp
