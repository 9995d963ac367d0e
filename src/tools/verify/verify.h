#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// What a successful verification covered.
struct VerificationReport {
  TimeNs committed_ns = 0;
  TimeNs duration_ns = 0;
  std::uint64_t file_count = 0;
  /// The members below are then not set.
  bool is_replay = false;
  std::uint64_t link_count = 0;
  std::uint64_t saved_hops = 0;
  std::uint64_t packet_events = 0;
  std::uint64_t saved_packets = 0;
  std::uint64_t ended_packets = 0;
  /// False for a run that is running, or was killed before it wrote stats/ for its last commit.
  bool has_current_statistics_files = true;
};

/// Runs the checks that docs/outputs.md lists. Throws Error, naming the record or the file, for the
/// first that fails.
VerificationReport verify_run(const std::filesystem::path& run_directory, unsigned thread_count);

std::string format_verification_report(const VerificationReport& report);

}  // namespace orbitwarp
