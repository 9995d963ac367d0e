// An episode is a local run in which a policy outside the program chooses the satellites of the
// terminals or the weights of the links. See parallel/policy/policy_socket.h.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "run/run_options.h"

namespace orbitwarp {

struct EpisodeRequest {
  std::filesystem::path scenario_file;
  std::vector<std::string> overrides;
  /// "handover", "routing", or "paths" for routing with weighted paths.
  std::string control;
  /// If not empty, a finished episode is saved here, as a run of the scheme `replay`. A suffix
  /// such as "-2" is appended if the name is taken.
  std::filesystem::path output_directory;
  std::string policy_name;
  /// For run_episode: the `input_hash` that describe_episode returned.
  std::string input_hash;
  RunOptions options;
};

/// Validates `request`, and returns the sizes of its observations and its warnings, as JSON.
std::string describe_episode(const EpisodeRequest& request);

/// Throws Error, and leaves no file, if the run fails, `is_stopped()` or the policy disconnects. A
/// finished run that cannot be renamed to its output directory is kept, and the error names it.
void run_episode(const EpisodeRequest& request, const std::function<bool()>& is_stopped);

}  // namespace orbitwarp
