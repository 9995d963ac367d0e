#include "base/instruction_set.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>

#include "base/errors.h"

namespace orbitwarp {
namespace {

InstructionSet find_supported_set() {
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512vl")) {
    return InstructionSet::kAvx512;
  }
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") ? InstructionSet::kAvx2
                                                                          : InstructionSet::kSse2;
}

InstructionSet read_instruction_set_limit() {
  constexpr std::array<std::string_view, 3> kNames = {"sse2", "avx2", "avx512"};
  const char* const value = std::getenv("ORBITWARP_INSTRUCTION_SET");
  if (value == nullptr) return InstructionSet::kAvx512;
  const auto* const name = std::ranges::find(kNames, value);
  if (name == kNames.end())
    throw InputError("ORBITWARP_INSTRUCTION_SET is '{}'; expected sse2, avx2 or avx512", value);
  return static_cast<InstructionSet>(name - kNames.begin());
}

}  // namespace

InstructionSet detect_instruction_set() {
  static const InstructionSet instruction_set =
      std::min(find_supported_set(), read_instruction_set_limit());
  return instruction_set;
}

}  // namespace orbitwarp
