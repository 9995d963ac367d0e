// Writes and checks the files of objects.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <system_error>

#include "base/bytes.h"
#include "base/storage/manifest.h"

namespace orbitwarp {

/// The value of ObjectInfo::checksum for `content`.
std::string compute_checksum(ByteView content);

/// Reads the file at `path` for its size and checksum.
ObjectInfo compute_object_info(const std::filesystem::path& path);

/// Streams a new object to `directory / name`. Throws std::system_error, with ENOSPC on a full
/// disk. The file is removed if the writer is destroyed before `finish`.
class ObjectWriter {
 public:
  ObjectWriter(const std::filesystem::path& directory, const std::string& name);
  ~ObjectWriter();

  void append(ByteView bytes);

  /// Makes the content and the directory entry durable.
  ObjectInfo finish();

  /// Like `finish`, but renames the file to `object.name`. Throws Error if the content is not that
  /// of `object`.
  void finish_as(const ObjectInfo& object);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Writes a whole object durably.
ObjectInfo write_object(const std::filesystem::path& directory, const std::string& name,
                        ByteView content);

/// Makes the immutable file `source` also the file `target`, unless that exists: by a hard link, or
/// by a copy if the file system has none. The caller syncs the directory of `target`.
void share_object_file(const std::filesystem::path& source, const std::filesystem::path& target);

/// Throws Error, naming the file, unless it has the size and checksum of `object`.
void check_object(const std::filesystem::path& directory, const ObjectInfo& object);

/// Whether a failed read says something about the file, and not only about this process's
/// resources.
bool is_file_fault(const std::system_error& error);

/// False if the file is missing, unreadable or corrupt.
bool is_object_intact(const std::filesystem::path& directory, const ObjectInfo& object);

/// Returns the content of `object`, checked in the same way.
Bytes read_object(const std::filesystem::path& directory, const ObjectInfo& object);

/// Passes the content of `object` to `consume` in chunks, and checks it after the last chunk.
void stream_object(const std::filesystem::path& directory, const ObjectInfo& object,
                   const std::function<void(ByteView)>& consume);

}  // namespace orbitwarp
