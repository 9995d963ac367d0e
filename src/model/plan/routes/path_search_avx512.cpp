#include <immintrin.h>

#define ORBITWARP_KERNEL [[gnu::target("avx512f,avx512bw,avx512vl")]]
#include "model/plan/routes/path_search_kernel.h"

namespace orbitwarp {

struct Avx512 {
  using Register = __m512i;

  ORBITWARP_KERNEL static bool is_nonzero(Register bits) {
    return _mm512_test_epi32_mask(bits, bits) != 0;
  }
};

const PathSearchFunctions kAvx512PathSearch = {&PathSearchKernel<Avx512, std::int32_t>::run_search,
                                               &PathSearchKernel<Avx512, std::int64_t>::run_search};

}  // namespace orbitwarp
