#include "parallel/machine/machine_protocol.h"

#include <array>
#include <cerrno>
#include <new>
#include <system_error>

#include "base/errors.h"
#include "base/storage/corrupt_object_error.h"
#include "base/storage/json_fields.h"
#include "parallel/machine/peer_mesh.h"

namespace orbitwarp {
namespace {

/// Encoded as arrays of bytes, since a path need not be UTF-8.
constexpr std::array kJobPathKeys = {"input_directory", "object_directory", "credentials_directory",
                                     "action_file"};

}  // namespace

ORBITWARP_DEFINE_JSON_FIELDS(ExecutionOptions, sync, partition, halo_ms, checkpoint_interval_s,
                             may_replicate, may_idle_owners)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyAddress, name, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyId, machine_index, copy_index)
ORBITWARP_DEFINE_JSON_FIELDS(MachineInfo, name, host, port, process_count, core_count, mirror)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RangeBoundaries, segment_epochs, dense_first_epoch,
                                   dense_last_epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    MachineJob, generation, machines, machine_index, copy_index, options, model_version,
    input_directory, object_directory, credentials_directory, action_file, range_boundaries,
    retains_agents, first_epoch, end_epoch, start_ns, stop_ns, cuts_epochs, cut_seed, round_trip_s,
    checkpoints, statistics, keep_epochs, origin, is_standby, checkpoint_readers, pace_factor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkersStarted, worker_pids, replica_pids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Heartbeat, simulated_ns, packet_events, unresponsive_pids,
                                   unresponsive_machines, mode, is_connected, clock_s, loaded_s,
                                   planned_s, usage, lost_copies, is_standing_by)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochTimes, epoch, planned_s, executed_s, handed_off_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentWritten, first_epoch, end_epoch, end_ns,
                                   ends_within_epoch, digest, transfer_balance, trace, statistics,
                                   checkpoint, state_digest, packet_events, mode, planned_s,
                                   executed_s, written_s, epoch_times, usage, predicted_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineFailed, kind, message, is_repeatable, lost_machine)

MachineFailed::Kind classify_exception(const std::exception& error) {
  using Kind = MachineFailed::Kind;
  if (dynamic_cast<const PeerLostError*>(&error) != nullptr) return Kind::kPeerLost;
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr) return Kind::kCrash;
  if (dynamic_cast<const CorruptObjectError*>(&error) != nullptr) return Kind::kCrash;
  const auto* system_error = dynamic_cast<const std::system_error*>(&error);
  if (system_error == nullptr) return Kind::kFatal;
  const int code = system_error->code().value();
  return code == ENOSPC || code == EDQUOT ? Kind::kDiskFull : Kind::kCrash;
}

std::string encode_machine_job(const MachineJob& job) {
  nlohmann::json json = job;
  for (const char* key : kJobPathKeys) {
    const std::string path = json.at(key);
    json[key] = std::vector<std::uint8_t>(path.begin(), path.end());
  }
  return json.dump();
}

MachineJob decode_machine_job(std::string_view line) {
  nlohmann::json json = nlohmann::json::parse(line);
  for (const char* key : kJobPathKeys) {
    const std::vector<std::uint8_t> bytes = json.at(key);
    json[key] = std::string(bytes.begin(), bytes.end());
  }
  return json;
}

std::string encode_machine_report(const MachineReport& report) {
  nlohmann::json json = std::visit([](const auto& value) { return nlohmann::json(value); }, report);
  json["type"] = report.index();
  return encode_json(json);
}

MachineReport decode_machine_report(std::string_view line) {
  const nlohmann::json json = nlohmann::json::parse(line);
  switch (const int type = json.at("type")) {
    case 0:
      return json.get<WorkersStarted>();
    case 1:
      return json.get<Heartbeat>();
    case 2:
      return json.get<SegmentWritten>();
    case 3:
      return json.get<MachineFailed>();
    default:
      throw Error("unknown machine report type {}", type);
  }
}

}  // namespace orbitwarp
