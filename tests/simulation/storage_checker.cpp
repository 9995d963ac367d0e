#include "simulation/storage_checker.h"

#include <gtest/gtest.h>

#include "cluster/leader/replication/manifest_object.h"
#include "cluster/protocol/metadata_keys.h"

namespace orbitwarp {

void StorageChecker::record_copy(const std::string& node_name, const std::string& run_id,
                                 const std::string& name, ByteView content) {
  Object& object = runs_[run_id].objects[name];
  EXPECT_TRUE(object.node_names.empty() || object.content == content) << name << " has changed";
  object.content = content;
  object.node_names.insert(node_name);
}

void StorageChecker::check_put(const Transaction::Put& put) {
  if (!put.key.starts_with(kRunKeyPrefix)) return;
  const RunRecord record = decode_run_record(put.value);
  Run& run = runs_[record.id];
  const RunRecord previous = std::exchange(run.record, record);
  EXPECT_GE(record.committed_ns, previous.committed_ns);
  EXPECT_GE(record.is_deleted, previous.is_deleted);
  if (record.manifest == previous.manifest) return;

  const auto read_object = [&](const ObjectInfo& object) {
    return run.objects.at(object.name).content;
  };
  const Manifest manifest = ManifestObject(read_object(record.manifest)).load_manifest(read_object);
  EXPECT_EQ(manifest.committed_ns, record.committed_ns);
  EXPECT_EQ(manifest.get_end_epoch(), record.committed_epoch);
  EXPECT_EQ(manifest.segments.size(), (record.committed_ns + kSecond - 1) / kSecond);
  for (Epoch epoch = 0; epoch < manifest.segments.size(); ++epoch)
    EXPECT_EQ(manifest.segments[epoch].digest,
              get_digest(epoch * kSecond, std::min((epoch + 1) * kSecond, record.committed_ns)));
  run.saved_names = {record.input_bundle.name, record.initial_manifest.name, record.manifest.name};
  for (const ObjectInfo& object : manifest.list_objects()) run.saved_names.insert(object.name);
  for (const std::string& name : run.saved_names)
    EXPECT_GE(run.objects[name].node_names.size(), 2U) << name << " is committed with one copy";
}

void StorageChecker::check_removal(const std::string& run_id, const std::string& name) {
  const Run& run = runs_[run_id];
  EXPECT_TRUE(run.record.is_deleted || !run.saved_names.contains(name))
      << "the saved object " << name << " is removed";
}

}  // namespace orbitwarp
