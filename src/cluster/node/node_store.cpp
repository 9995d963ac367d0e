#include "cluster/node/node_store.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/nonce.h"
#include "base/storage/direct_file.h"
#include "base/storage/disk_reserve.h"
#include "base/storage/object_file.h"
#include "cluster/node/node_identity.h"
#include "cluster/node/node_lock.h"
#include "cluster/node/records/record_checks.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// `directory / name`, for a name that came over the network.
fs::path get_child_path(const fs::path& directory, const std::string& name) {
  if (!is_plain_file_name(name)) throw InputError("\"{}\" is not a plain file name", name);
  return directory / name;
}

FileDescriptor claim_directory(const fs::path& data_directory, const std::string& node_name,
                               const std::string& cluster_id) {
  create_directories_durably(data_directory / "runs");
  FileDescriptor lock = lock_node_directory(data_directory);
  claim_node_identity(data_directory, node_name, cluster_id);
  return lock;
}

/// Like fs::remove_all, but skips what the node may not remove, such as another user's directory or
/// a mount point, since no retry would succeed. Returns whether `path` is gone.
bool remove_permitted_files(const fs::path& path) {
  try {
    bool is_empty = true;
    if (is_directory(symlink_status(path))) {
      for (const fs::path& child : fs::directory_iterator(path))
        is_empty &= remove_permitted_files(child);
    }
    if (is_empty) fs::remove(path);
    return is_empty;
  } catch (const fs::filesystem_error& error) {
    const int code = error.code().value();
    if (code == ENOENT) return true;
    if (code != EACCES && code != EPERM && code != EBUSY) throw;
    spdlog::warn("{} is no longer needed, but stays: {}", path.string(), error.code().message());
    return false;
  }
}

}  // namespace

NodeStore::NodeStore(const fs::path& data_directory, const std::string& node_name,
                     const std::string& cluster_id)
    : data_directory_(absolute(data_directory)),
      lock_(claim_directory(data_directory_, node_name, cluster_id)),
      version_(generate_nonce()),
      history_(data_directory_ / kHistoryFileName),
      markers_(data_directory_ / kMarkerDirectoryName, history_, spare_files_) {}

fs::path NodeStore::get_run_directory(const std::string& run_id) const {
  return get_child_path(data_directory_ / "runs", run_id);
}

fs::path NodeStore::create_run_subdirectory(const std::string& run_id, const char* name) const {
  fs::path directory = get_run_directory(run_id) / name;
  create_directories_durably(directory);
  return directory;
}

void NodeStore::check_copy(const fs::path& directory, const ObjectInfo& object) {
  if (quarantine_.check_copy(directory, object)) ++version_;
}

void NodeStore::scrub_objects(const ScrubObjectsRequest& request) {
  for (const ObjectInfo& object : request.objects) {
    check_copy(get_run_directory(request.run_id) / kObjectDirectoryName, object);
  }
}

ListRunsRequest::Response NodeStore::list_runs() const {
  ListRunsRequest::Response run_hashes;
  for (const fs::path& directory : fs::directory_iterator(data_directory_ / "runs"))
    run_hashes.push_back(hash_bytes(directory.filename().native()));
  return run_hashes;
}

RunInventory NodeStore::list_objects(const ListObjectsRequest& request) {
  const fs::path directory = get_run_directory(request.run_id) / kObjectDirectoryName;
  RunInventory inventory;
  // The directory may not exist, and files may be removed meanwhile.
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    if (quarantine_.is_hidden(entry)) continue;
    // Its writer ended with an earlier process of this node.
    if (entry.path().extension() == ".tmp" && entry.last_write_time(ignored) < start_time_ &&
        fs::remove(entry, ignored))
      continue;
    inventory.object_sizes[entry.path().filename()] = entry.file_size(ignored);
  }
  if (const auto marker = markers_.find_marker(request.run_id))
    inventory.marker_version = get_record_version(*marker);
  return inventory;
}

ObjectInfo NodeStore::describe_object(const DescribeObjectRequest& request) const {
  return compute_object_info(
      get_child_path(get_run_directory(request.run_id) / kObjectDirectoryName, request.name));
}

void NodeStore::read_object(const ReadObjectRequest& request,
                            const std::function<void(ByteView)>& consume) {
  pause_at_failpoint("before_read_of_" + request.object.name);
  const fs::path directory = get_run_directory(request.run_id) / kObjectDirectoryName;
  try {
    if (request.stripe_count <= 1) {
      stream_object(directory, request.object, consume);
    } else {
      DirectFileReader file(get_child_path(directory, request.object.name));
      file.skip_chunks(request.stripe_index);
      for (ByteView chunk; !(chunk = file.read_chunk()).empty();) {
        consume(chunk);
        file.skip_chunks(request.stripe_count - 1);
      }
    }
  } catch (const std::exception&) {
    check_copy(directory, request.object);
    consume({});
    throw;
  }
  consume({});
}

void NodeStore::cancel_orphan_removal(const std::string& run_id) {
  const std::scoped_lock lock(orphan_mutex_);
  orphans_.run_ids.erase(run_id);
}

void NodeStore::link_objects(const LinkObjectsRequest& request) {
  cancel_orphan_removal(request.run_id);
  const fs::path parent_directory = get_run_directory(request.parent_run_id) / kObjectDirectoryName;
  const fs::path directory = create_run_subdirectory(request.run_id, kObjectDirectoryName);
  for (const auto& [parent_name, name] : request.names) {
    share_object_file(get_child_path(parent_directory, parent_name),
                      get_child_path(directory, name));
    pause_at_failpoint("after_link");
  }
  sync_path(directory);
}

void NodeStore::store_object(const StoreObjectRequest& request, ByteView content) {
  cancel_orphan_removal(request.run_id);
  const fs::path path =
      create_run_subdirectory(request.run_id, kObjectDirectoryName) / request.object.name;
  const std::scoped_lock lock(object_mutexes_[hash_bytes(path.native()) % object_mutexes_.size()]);
  if (exists(path) && read_file(path) != content)
    throw Error("object {} of run {} exists with other content", request.object.name,
                request.run_id);
  write_file_above_reserve(path, content);
}

void NodeStore::store_marker(const RunRecord& record) {
  try {
    markers_.store_marker(record);
  } catch (const std::system_error& error) {
    if (!record.is_deleted || !is_disk_full_error(error)) throw;
    remove_objects({record.id, get_record_version(record)});
    markers_.store_marker(record);
  }
}

void NodeStore::remove_objects(const RemoveObjectsRequest& request) const {
  check_removal(markers_.find_marker(request.run_id), request);
  const fs::path directory = get_run_directory(request.run_id);
  if (!request.names) {
    remove_permitted_files(directory);
    return;
  }
  for (const std::string& name : *request.names) {
    fs::remove(get_child_path(directory / kObjectDirectoryName, name));
  }
}

OrphanListing NodeStore::list_orphans() {
  OrphanListing orphans{generate_nonce()};
  for (const fs::directory_entry& entry : fs::directory_iterator(data_directory_ / "runs")) {
    const std::string id = entry.path().filename();
    const fs::path object_directory = entry.path() / kObjectDirectoryName;
    if (!markers_.find_marker(id) && access(object_directory.c_str(), R_OK | W_OK | X_OK) == 0 &&
        has_only_inputs(list_objects({id})))
      orphans.run_ids.insert(id);
  }
  const std::scoped_lock lock(orphan_mutex_);
  return orphans_ = std::move(orphans);
}

void NodeStore::remove_orphans(const RemoveOrphansRequest& request) {
  for (const std::string& id : request.orphans.run_ids) {
    const std::scoped_lock lock(orphan_mutex_);
    if (request.orphans.token != orphans_.token || !orphans_.run_ids.contains(id) ||
        !has_only_inputs(list_objects({id})))
      continue;
    const fs::path directory = get_run_directory(id);
    remove_permitted_files(directory / kObjectDirectoryName);
    // The directory stays if it has other files.
    std::error_code ignored;
    fs::remove(directory, ignored);
  }
}

void NodeStore::store_history(const HistoryBatch& batch) {
  // The files go first, since a batch that is stored is never sent again.
  for (const RunRecord& record : batch.records) {
    if (record.is_deleted) remove_objects({record.id, get_record_version(record)});
  }
  history_.store_batch(batch);
  for (const RunRecord& record : batch.records) markers_.remove_marker(record);
}

void NodeStore::copy_output_to_log(const std::string& run_id, const FileDescriptor& pipe) const {
  std::array<char, 1 << 16> buffer;
  for (ssize_t count = 0;
       (count = TEMP_FAILURE_RETRY(read(pipe.get(), buffer.data(), buffer.size()))) > 0;) {
    try {
      logs_.append_text(get_run_directory(run_id), ByteView(buffer.data(), count));
    } catch (const std::system_error&) {
      // The run is deleted, or its next object reports the state of the disk.
    }
  }
}

void NodeStore::append_log(const std::string& run_id, std::string_view message) const {
  spdlog::info("run {}: {}", run_id, message);
  try {
    // Without a sync, so that a slow disk does not delay the leader. create_run_subdirectory syncs
    // it.
    fs::create_directory(get_run_directory(run_id));
    logs_.append_text(get_run_directory(run_id),
                      fmt::format("{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), message));
  } catch (const std::system_error& error) {
    spdlog::warn("run {}: {}", run_id, error.what());
  }
}

std::string NodeStore::read_log(const std::string& run_id) const {
  return logs_.read_tail(get_run_directory(run_id));
}

}  // namespace orbitwarp
