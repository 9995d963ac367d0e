#include "cluster/node/node_store.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "base/nonce.h"
#include "cluster/node/node_lock.h"
#include "storage/json_file.h"
#include "storage/object_file.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr int kNodeFormatVersion = 1;
constexpr const char* kMarkerDirectoryName = "markers";
/// The record within a marker has a version of its own.
constexpr int kMarkerFormatVersion = 1;
constexpr const char* kLogFileName = "run.log";

/// `directory / name`, for a name that came over the network.
fs::path get_child_path(const fs::path& directory, const std::string& name) {
  if (!is_plain_file_name(name)) throw InputError("\"{}\" is not a plain file name", name);
  return directory / name;
}

}  // namespace

NodeStore::NodeStore(const fs::path& data_directory, const std::string& node_name)
    : data_directory_(absolute(data_directory)), version_(generate_nonce()) {
  create_directories_durably(data_directory_ / kMarkerDirectoryName);
  lock_ = lock_node_directory(data_directory_);
  const fs::path identity_path = data_directory_ / "node.json";
  if (!exists(identity_path))
    write_json_file(identity_path, kNodeFormatVersion, {{"name", node_name}});
  const std::string owner = read_json_file(identity_path, kNodeFormatVersion).at("name");
  if (owner != node_name) {
    throw InputError("{} belongs to node {}, not {}", data_directory_.string(), owner, node_name);
  }
  for (const fs::directory_entry& entry :
       fs::directory_iterator(data_directory_ / kMarkerDirectoryName)) {
    if (entry.path().extension() != ".json") continue;
    try {
      markers_[entry.path().stem()] =
          decode_run_record(read_json_file(entry, kMarkerFormatVersion).at("record").dump());
    } catch (const Error& error) {
      spdlog::warn("ignoring a commit marker: {}", error.what());
    }
  }
}

fs::path NodeStore::get_run_directory(const std::string& run_id) const {
  return get_child_path(data_directory_ / "runs", run_id);
}

fs::path NodeStore::create_run_subdirectory(const std::string& run_id, const char* name) const {
  fs::path directory = get_run_directory(run_id) / name;
  create_directories_durably(directory);
  return directory;
}

void NodeStore::discard_if_corrupt(const fs::path& directory, const ObjectInfo& object) {
  const fs::path path = directory / object.name;
  if (!exists(path) || is_object_intact(directory, object) || !fs::remove(path)) return;
  spdlog::warn("discarded the corrupt object {}", path.string());
  ++version_;
}

void NodeStore::scrub_objects(const ScrubObjectsRequest& request) {
  for (const ObjectInfo& object : request.objects) {
    discard_if_corrupt(get_run_directory(request.run_id) / kObjectDirectoryName, object);
  }
}

RunInventory NodeStore::list_objects(const ListObjectsRequest& request) {
  const fs::path directory = get_run_directory(request.run_id) / kObjectDirectoryName;
  RunInventory inventory;
  // The directory may not exist, and files may be removed meanwhile.
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    inventory.object_sizes[entry.path().filename()] = entry.file_size(ignored);
  }
  const std::scoped_lock lock(marker_mutex_);
  if (markers_.contains(request.run_id))
    inventory.marker_sequence = markers_[request.run_id].sequence;
  return inventory;
}

void NodeStore::read_object(const ReadObjectRequest& request,
                            const std::function<void(ByteView)>& consume) {
  const fs::path directory = get_run_directory(request.run_id) / kObjectDirectoryName;
  try {
    stream_object(directory, request.object, consume);
  } catch (const std::exception&) {
    discard_if_corrupt(directory, request.object);
    consume({});
    throw;
  }
  consume({});
}

void NodeStore::remove_objects(const RemoveObjectsRequest& request) const {
  const fs::path directory = get_run_directory(request.run_id);
  if (!request.names) {
    fs::remove_all(directory);
    return;
  }
  for (const std::string& name : *request.names) {
    fs::remove(get_child_path(directory / kObjectDirectoryName, name));
  }
}

void NodeStore::store_marker(const RunRecord& record) {
  const fs::path path = get_child_path(data_directory_ / kMarkerDirectoryName, record.id + ".json");
  const std::scoped_lock lock(marker_mutex_);
  if (const auto marker = markers_.find(record.id);
      marker != markers_.end() && !record.is_newer_than(marker->second)) {
    if (marker->second.committed_ns <= record.committed_ns) return;
    throw UnavailableError("run {} has a commit marker at {} ns, but its record is at {} ns",
                           record.id, marker->second.committed_ns, record.committed_ns);
  }
  write_json_file(path, kMarkerFormatVersion, {{"record", record}});
  markers_[record.id] = record;
}

std::vector<RunRecord> NodeStore::list_markers() const {
  const std::scoped_lock lock(marker_mutex_);
  std::vector<RunRecord> records;
  records.reserve(markers_.size());
  for (const auto& [id, record] : markers_) records.push_back(record);
  return records;
}

FileDescriptor NodeStore::open_log(const std::string& run_id) const {
  create_directories_durably(get_run_directory(run_id));
  return open_file(get_run_directory(run_id) / kLogFileName, O_WRONLY | O_CREAT | O_APPEND);
}

void NodeStore::append_log(const std::string& run_id, std::string_view message) const {
  spdlog::info("run {}: {}", run_id, message);
  try {
    write_all(open_log(run_id).get(),
              fmt::format("{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), message),
              kLogFileName);
  } catch (const std::system_error& error) {
    spdlog::warn("run {}: {}", run_id, error.what());
  }
}

std::string NodeStore::read_log(const std::string& run_id) const {
  constexpr std::streamoff kMaxLogBytes = 1 << 20;
  std::ifstream file(get_run_directory(run_id) / kLogFileName, std::ios::ate);
  file.seekg(std::max<std::streamoff>(file.tellg() - kMaxLogBytes, 0));
  return (std::ostringstream() << file.rdbuf()).str();
}

}  // namespace orbitwarp
