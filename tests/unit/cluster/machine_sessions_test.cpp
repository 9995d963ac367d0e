#include "cluster/node/machine_sessions.h"

#include <gmock/gmock.h>

#include "base/storage/object_file.h"
#include "base/temporary_directory.h"
#include "cluster/protocol/input_bundle_codec.h"

namespace orbitwarp {
namespace {

TEST(MachineSessionsTest, DeposedLeaderCannotClaimOrStopAProcessOfItsSuccessor) {
  const TemporaryDirectory directory;
  const ClusterFile cluster;
  NodeStore store(directory.get_path(), "node");
  // The thread of a session outlasts this test.
  static auto* const sessions = new MachineSessions(cluster, store);
  const Bytes bundle = encode_input_bundle({});
  const ObjectInfo object{"input.bundle", bundle.size(), compute_checksum(bundle)};
  write_file_durably(store.create_run_subdirectory("run", kObjectDirectoryName) / object.name,
                     bundle);
  sessions->prepare_machine(
      {.run_id = "run", .generation = "g1", .term = 20, .input_bundle = object});

  EXPECT_THAT(sessions->claim_machines({10}), testing::IsEmpty());
  sessions->stop_machine({"g1", 10});
  EXPECT_THAT(sessions->claim_machines({30}), testing::SizeIs(1));
  sessions->stop_machine({"g1", 30});
  EXPECT_THAT(sessions->claim_machines({30}), testing::IsEmpty());
}

}  // namespace
}  // namespace orbitwarp
