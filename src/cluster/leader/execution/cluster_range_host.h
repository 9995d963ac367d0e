#pragma once

#include "cluster/leader/node_directory.h"
#include "run/time_ranges/range_host.h"

namespace orbitwarp {

/// Executes the time ranges of one run on the nodes of the cluster.
class ClusterRangeHost final : public RangeHost {
 public:
  ClusterRangeHost(NodeDirectory& nodes, std::string run_id, LocatedObject input_bundle)
      : nodes_(nodes), run_id_(std::move(run_id)), input_bundle_(std::move(input_bundle)) {}

  void execute_job(MachineJob job, const ReportHandler& handle_reports,
                   std::atomic<bool>& needs_checkpoint, const std::stop_token& stop_token) override;
  bool compare_checkpoints(Epoch epoch, const HeldObject& first, const HeldObject& second) override;
  ObjectInfo merge_statistics(const std::string& node_name, const StatisticsMerge& merge) override;
  std::string copy_objects(const std::string& node_name, const std::vector<ObjectInfo>& objects,
                           const std::string& target_name) override;
  void start_task(std::function<void()> task) override {
    nodes_.start_background_task(std::move(task));
  }
  bool is_machine_up(const std::string& node_name) const override {
    return nodes_.is_node_up(node_name);
  }
  MachineFailed classify_failure(const std::exception& error) const override;

 private:
  NodeDirectory& nodes_;
  const std::string run_id_;
  const LocatedObject input_bundle_;
};

}  // namespace orbitwarp
