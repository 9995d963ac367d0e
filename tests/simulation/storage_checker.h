#pragma once

#include <map>
#include <set>

#include "cluster/metadata/client/metadata_store.h"
#include "cluster/protocol/run_record.h"

namespace orbitwarp {

inline std::uint64_t get_digest(std::uint64_t start_ns, std::uint64_t end_ns) {
  return (end_ns * end_ns - start_ns * start_ns) * 0x9e3779b97f4a7c15;
}

/// Sees every write to etcd and to the disks, and fails the test at the instant at which one breaks
/// a promise.
class StorageChecker {
 public:
  void record_copy(const std::string& node_name, const std::string& run_id, const std::string& name,
                   ByteView content);
  void check_put(const Transaction::Put& put);
  void check_removal(const std::string& run_id, const std::string& name);

  /// The last record that etcd received.
  const RunRecord& get_record(const std::string& run_id) const { return runs_.at(run_id).record; }

 private:
  struct Object {
    Bytes content;
    /// The nodes that have ever stored it.
    std::set<std::string> node_names;
  };
  struct Run {
    RunRecord record;
    std::map<std::string, Object> objects;
    std::set<std::string> saved_names;
  };

  std::map<std::string, Run> runs_;
};

}  // namespace orbitwarp
