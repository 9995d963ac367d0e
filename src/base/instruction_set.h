#pragma once

#include <cstdint>

/// Inlines all that a function calls, and compiles it a second time for processors with AVX2.
/// Clang 16 accepts only calls that follow the definition in the same file.
#define ORBITWARP_HOT_LOOP __attribute__((flatten, target_clones("arch=x86-64-v3", "default")))

namespace orbitwarp {

/// Each set includes those before it. kAvx2 includes BMI2, and kAvx512 is F, BW, DQ and VL.
enum class InstructionSet : std::uint8_t { kSse2, kAvx2, kAvx512 };

/// The widest set that this processor supports and ORBITWARP_INSTRUCTION_SET allows.
InstructionSet detect_instruction_set();

}  // namespace orbitwarp
