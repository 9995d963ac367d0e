#include <immintrin.h>

#define ORBITWARP_KERNEL [[gnu::target("avx2")]]
#include "model/plan/routes/path_search_kernel.h"

namespace orbitwarp {

struct Avx2 {
  using Register = __m256i;

  ORBITWARP_KERNEL static bool is_nonzero(Register bits) {
    return _mm256_testz_si256(bits, bits) == 0;
  }
};

const PathSearchFunctions kAvx2PathSearch = {&PathSearchKernel<Avx2, std::int32_t>::run_search,
                                             &PathSearchKernel<Avx2, std::int64_t>::run_search};

}  // namespace orbitwarp
