#include "results/summary/run_snapshot.h"

namespace orbitwarp {

std::shared_ptr<const RunSnapshot> read_run_snapshot(const std::filesystem::path& run_directory) {
  while (true) {
    const std::vector<ObjectInfo> statistics = read_manifest(run_directory).statistics;
    try {
      return std::make_shared<const RunSnapshot>(run_directory);
    } catch (const std::exception&) {
      if (read_manifest(run_directory).statistics == statistics) throw;
    }
  }
}

}  // namespace orbitwarp
