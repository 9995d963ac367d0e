#include "base/storage/object_file.h"

#include <unistd.h>
#include <xxhash.h>

#include <cerrno>

#include "base/errors.h"
#include "base/files.h"
#include "base/storage/corrupt_object_error.h"
#include "base/storage/direct_file.h"

namespace orbitwarp {
namespace {

std::string format_checksum(XXH128_hash_t hash) {
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

class StreamingChecksum {
 public:
  StreamingChecksum() {
    if (!state_) throw std::bad_alloc();
    XXH3_128bits_reset(state_.get());
  }

  void append(ByteView bytes) {
    XXH3_128bits_update(state_.get(), bytes.data(), bytes.size());
    size_bytes_ += bytes.size();
  }

  ObjectInfo describe_object(const std::string& name) const {
    return {name, size_bytes_, format_checksum(XXH3_128bits_digest(state_.get()))};
  }

  /// Throws CorruptObjectError, starting with `description`, unless the content is `expected`.
  void check_content(const ObjectInfo& expected, std::string_view description) const {
    const ObjectInfo actual = describe_object(expected.name);
    if (actual == expected) return;
    throw CorruptObjectError(
        "{} is corrupt: expected {} bytes with checksum {}, found {} bytes with checksum {}",
        description, expected.size_bytes, expected.checksum, actual.size_bytes, actual.checksum);
  }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
  std::uint64_t size_bytes_ = 0;
};

}  // namespace

std::string compute_checksum(ByteView content) {
  return format_checksum(XXH3_128bits(content.data(), content.size()));
}

ObjectInfo compute_object_info(const std::filesystem::path& path) {
  DirectFileReader file(path);
  StreamingChecksum checksum;
  for (ByteView chunk; !(chunk = file.read_chunk()).empty();) checksum.append(chunk);
  return checksum.describe_object(path.filename());
}

struct ObjectWriter::Implementation {
  std::filesystem::path path;
  DirectFileWriter file{path};
  StreamingChecksum checksum;
  bool is_finished = false;
};

ObjectWriter::ObjectWriter(const std::filesystem::path& directory, const std::string& name)
    : implementation_(new Implementation{directory / name}) {}

ObjectWriter::~ObjectWriter() {
  if (!implementation_->is_finished) unlink(implementation_->path.c_str());
}

void ObjectWriter::append(ByteView bytes) {
  Implementation& writer = *implementation_;
  writer.file.append(bytes);
  writer.checksum.append(bytes);
}

ObjectInfo ObjectWriter::finish() {
  Implementation& writer = *implementation_;
  writer.file.finish();
  sync_path(writer.path.parent_path());
  writer.is_finished = true;
  return writer.checksum.describe_object(writer.path.filename());
}

void ObjectWriter::finish_as(const ObjectInfo& object) {
  Implementation& writer = *implementation_;
  writer.checksum.check_content(object, "the copy of " + object.name);
  writer.file.finish();
  rename_durably(writer.path, writer.path.parent_path() / object.name);
  writer.is_finished = true;
}

ObjectInfo write_object(const std::filesystem::path& directory, const std::string& name,
                        ByteView content) {
  ObjectWriter writer(directory, name);
  writer.append(content);
  return writer.finish();
}

void share_object_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  std::error_code error;
  create_hard_link(source, target, error);
  if (!error || error == std::errc::file_exists) return;
  const ObjectInfo object = compute_object_info(source);
  stream_file_durably(
      target, [&](const ByteSink& sink) { stream_object(source.parent_path(), object, sink); });
}

void check_object(const std::filesystem::path& directory, const ObjectInfo& object) {
  stream_object(directory, object, [](ByteView) {});
}

bool is_file_fault(const std::system_error& error) {
  const int code = error.code().value();
  return code != EMFILE && code != ENFILE && code != ENOMEM && code != EAGAIN;
}

bool is_object_intact(const std::filesystem::path& directory, const ObjectInfo& object) {
  try {
    check_object(directory, object);
    return true;
  } catch (const Error&) {
    return false;
  } catch (const std::system_error& error) {
    if (is_file_fault(error)) return false;
    throw;
  }
}

Bytes read_object(const std::filesystem::path& directory, const ObjectInfo& object) {
  Bytes content;
  stream_object(directory, object, [&](ByteView chunk) { content.append(chunk); });
  return content;
}

void stream_object(const std::filesystem::path& directory, const ObjectInfo& object,
                   const std::function<void(ByteView)>& consume) {
  const std::filesystem::path path = directory / object.name;
  DirectFileReader file(path);
  StreamingChecksum checksum;
  for (ByteView chunk; !(chunk = file.read_chunk()).empty();) {
    checksum.append(chunk);
    consume(chunk);
  }
  checksum.check_content(object, path.native());
}

}  // namespace orbitwarp
