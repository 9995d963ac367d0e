#pragma once

#include <cstddef>

#include "base/instruction_set.h"
#include "base/random.h"

namespace orbitwarp {

/// Evaluates `draw_random_bits(...)[0]` for many counters with vector instructions.
class RandomBatch {
 public:
  static constexpr std::size_t kLaneCount = 64;

  explicit RandomBatch(InstructionSet instruction_set = detect_instruction_set())
      : instruction_set_(instruction_set) {}

  void set_counter(std::size_t lane, std::uint32_t subject, std::uint64_t index,
                   std::uint32_t sub_index) {
    counters_.subjects[lane] = subject;
    counters_.indices[lane] = index;
    counters_.sub_indices[lane] = sub_index;
  }

  /// Consumes all counters, and draws the bits of the first `lane_count` lanes.
  void draw_bits(std::uint64_t seed, RandomPurpose purpose, std::size_t lane_count);
  std::uint64_t get_bits(std::size_t lane) const { return counters_.indices[lane]; }

  struct Counters {
    std::array<std::uint64_t, kLaneCount> subjects;
    std::array<std::uint64_t, kLaneCount> indices;
    std::array<std::uint64_t, kLaneCount> sub_indices;
  };

 private:
  Counters counters_{};
  InstructionSet instruction_set_;
};

}  // namespace orbitwarp
