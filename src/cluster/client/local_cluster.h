// A cluster whose nodes all run on this machine, and listen on loopback only.
#pragma once

#include <cstdint>
#include <filesystem>

namespace orbitwarp {

bool are_local_ports_free(std::uint16_t first_port, std::uint32_t count);

/// Creates the cluster in `directory` unless it exists, starts the nodes that are not running, and
/// returns the cluster file once all accept runs.
std::filesystem::path start_local_cluster(const std::filesystem::path& directory,
                                          std::uint32_t node_count, std::uint32_t slot_count);

/// Returns once the nodes have ended. Their data stays.
void stop_local_cluster(const std::filesystem::path& directory);

}  // namespace orbitwarp
