#include "cluster/leader/execution/cluster_range_host.h"

#include "cluster/leader/execution/remote_machine.h"
#include "cluster/leader/execution/segment_committer.h"
#include "cluster/leader/replication/object_locations.h"
#include "cluster/protocol/range_requests.h"

namespace orbitwarp {

void ClusterRangeHost::execute_job(MachineJob job, const ReportHandler& handle_reports,
                                   std::atomic<bool>& needs_checkpoint,
                                   const std::stop_token& stop_token) {
  std::vector<LocatedObject> objects;
  if (!job.checkpoints.empty()) {
    ObjectLocations locations(nodes_, run_id_);
    locations.require_objects(job.checkpoints);
    objects = locations.locate_objects(job.checkpoints);
  }
  objects.push_back(input_bundle_);
  RemoteMachine machine(nodes_, job.machines.front().name, run_id_, job.generation);
  machine.copy_objects(objects);
  machine.prepare_process(input_bundle_.object, /*has_peers=*/false);
  machine.start_process(job, handle_reports);
  constexpr Milliseconds kRequestPollInterval = 200ms;
  while (sleep_unless_stopped(stop_token, kRequestPollInterval)) {
    if (needs_checkpoint.exchange(false)) machine.request_checkpoint();
  }
}

bool ClusterRangeHost::compare_checkpoints(Epoch epoch, const HeldObject& first,
                                           const HeldObject& second) {
  // The first range ends if the states are equal, so its machine has the time to spare.
  const CompareCheckpointsRequest request{
      run_id_, epoch, first.object, {second.object, {nodes_.get_node(second.node_name).endpoint}}};
  return nodes_.call_node(nodes_.get_node(first.node_name).endpoint, request, kTransferTimeout);
}

ObjectInfo ClusterRangeHost::merge_statistics(const std::string& node_name,
                                              const StatisticsMerge& merge) {
  return nodes_.call_node(nodes_.get_node(node_name).endpoint,
                          MergeStatisticsRequest{run_id_, merge}, kTransferTimeout);
}

std::string ClusterRangeHost::copy_objects(const std::string& node_name,
                                           const std::vector<ObjectInfo>& objects,
                                           const std::string& target_name) {
  return copy_to_second_node(nodes_, run_id_, node_name, objects, {target_name});
}

MachineFailed ClusterRangeHost::classify_failure(const std::exception& error) const {
  return classify_leader_exception(error);
}

}  // namespace orbitwarp
