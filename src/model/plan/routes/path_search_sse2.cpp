#include <immintrin.h>

#define ORBITWARP_KERNEL [[gnu::target("sse2")]]
#include "model/plan/routes/path_search_kernel.h"

namespace orbitwarp {

struct Sse2 {
  using Register = __m128i;

  ORBITWARP_KERNEL static bool is_nonzero(Register bits) {
    return _mm_movemask_epi8(_mm_cmpeq_epi8(bits, _mm_setzero_si128())) != 0xffff;
  }
};

const PathSearchFunctions kSse2PathSearch = {&PathSearchKernel<Sse2, std::int32_t>::run_search,
                                             &PathSearchKernel<Sse2, std::int64_t>::run_search};

}  // namespace orbitwarp
