#pragma once

#include <map>
#include <memory>

#include "cluster/node/node_store.h"
#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {

/// The machine processes that one node runs for coordinators. Thread-safe, and never destroyed.
class MachineSessions {
 public:
  MachineSessions(const ClusterFile& cluster, NodeStore& store)
      : cluster_(cluster), store_(store) {}

  std::uint16_t prepare_machine(const PrepareMachineRequest& request);
  void start_machine(MachineJob job);
  ReportBatch poll_machine(const PollMachineRequest& request);
  void acknowledge_commit(const AcknowledgeCommitRequest& request);
  void end_segment(const EndSegmentRequest& request);
  void stop_machine(const StopMachineRequest& request);
  std::vector<ClaimedMachine> claim_machines(const ClaimMachinesRequest& request);
  /// From the preparation of a machine process until it has ended.
  bool has_sessions();

 private:
  struct Session;

  void unpack_inputs(const PrepareMachineRequest& request) const;
  FileDescriptor listen_for_peers() const;
  std::shared_ptr<Session> find_session(const std::string& generation);
  void stop_earlier_generations(const std::string& run_id, const std::string& generation);
  void supervise_machine(Session& session) const;

  const ClusterFile& cluster_;
  NodeStore& store_;
  std::mutex mutex_;
  /// By generation name.
  std::map<std::string, std::shared_ptr<Session>> sessions_;
};

}  // namespace orbitwarp
