// The parts of verify_run. Each throws Error for the first violation that it finds.
#pragma once

#include "base/errors.h"
#include "model/orbit/ephemeris.h"
#include "results/summary/run_reader.h"

namespace orbitwarp {

struct VerificationContext {
  const RunReader& reader;
  /// Loaded from the run's input files.
  const Scenario& scenario;
  const Ephemeris& ephemeris;
  const Statistics& statistics;
  unsigned thread_count;
};

/// `format` and `arguments` name the quantity.
template <typename... Arguments>
void check_equal(std::uint64_t actual, std::uint64_t expected,
                 fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (actual == expected) return;
  throw Error("{}: found {}, expected {}",
              fmt::format(format, std::forward<Arguments>(arguments)...), actual, expected);
}

/// Packet conservation, and the digests in the manifest.
void verify_statistics(const VerificationContext& context);

/// The files in `directory`, the run's stats/, against the statistics objects.
void verify_statistics_files(const std::filesystem::path& directory,
                             const VerificationContext& context);

void verify_links(const VerificationContext& context);

struct SavedRowCounts {
  std::uint64_t hops = 0;
  std::uint64_t packets = 0;
};

SavedRowCounts verify_packets_and_hops(const VerificationContext& context);

}  // namespace orbitwarp
