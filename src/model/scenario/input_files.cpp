#include "model/scenario/input_files.h"

#include <algorithm>
#include <cctype>

#include "base/errors.h"
#include "base/files.h"
#include "base/hash.h"
#include "model/scenario/limits.h"

namespace orbitwarp {
namespace {

/// A plain file name that differs for different paths or roles, and keeps the extension.
std::string make_bundle_name(const std::string& path, const std::string& role) {
  constexpr std::size_t kMaxSuffixLength = 64;
  std::string suffix = std::filesystem::path(path).filename();
  suffix.erase(0, suffix.size() - std::min(suffix.size(), kMaxSuffixLength));
  std::ranges::replace_if(
      suffix, [](unsigned char c) { return std::isalnum(c) == 0 && c != '.' && c != '-'; }, '_');
  return fmt::format("{:016x}-{}", hash_bytes(role.empty() ? path : role + '\0' + path), suffix);
}

void validate_file_size(const std::filesystem::path& path, std::size_t size_bytes,
                        std::size_t max_bytes) {
  if (size_bytes <= max_bytes) return;
  throw InputError("{} has {} bytes; the input size limit leaves room for {}", path.string(),
                   size_bytes, max_bytes);
}

}  // namespace

InputFiles::InputFiles(std::filesystem::path directory, Layout layout, InputBundle& bundle)
    : directory_(std::move(directory)),
      layout_(layout),
      bundle_(bundle),
      free_bytes_(kMaxInputBytes) {
  for (const auto& entry : bundle_) free_bytes_ -= std::min(free_bytes_, entry.second.size());
}

InputFile InputFiles::add_file(const Located<std::string>& path, const std::string& role,
                               Layout layout) {
  const std::string name = make_bundle_name(path.value, role);
  const std::filesystem::path source = get_source_path(path.value, role, layout);
  try {
    if (const auto [entry, is_new] = source_paths_.emplace(name, source); is_new) {
      bundle_[name] = read_input_file(source, free_bytes_);
    } else if (entry->second != source &&
               read_input_file(source, kMaxInputBytes) != bundle_.at(name)) {
      throw InputError(
          "{} differs from its stored copy, which another key uses; override both keys, or rename "
          "the file",
          path.value);
    }
    validate_file_size(source, bundle_.at(name).size(), free_bytes_);
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.location, error.what());
  }
  free_bytes_ -= bundle_.at(name).size();
  return {source, bundle_.at(name)};
}

void InputFiles::add_generated_file(const std::string& path, const std::string& role,
                                    ByteView content) {
  Bytes& stored_content = bundle_[make_bundle_name(path, role)];
  if (stored_content < content) stored_content = content;
}

bool InputFiles::has_file(const std::string& path, const std::string& role, Layout layout) const {
  std::error_code error;
  return std::filesystem::is_regular_file(get_source_path(path, role, layout), error);
}

std::filesystem::path InputFiles::get_source_path(const std::string& path, const std::string& role,
                                                  Layout layout) const {
  if (layout == Layout::kBundled) return directory_ / make_bundle_name(path, role);
  return is_bundled() ? std::filesystem::path(path) : directory_ / path;
}

Bytes read_input_file(const std::filesystem::path& path, std::size_t max_bytes) {
  try {
    if (std::filesystem::is_other(path))
      throw InputError("{} is not a regular file", path.string());
    validate_file_size(path, std::filesystem::file_size(path), max_bytes);
    return read_file(path);
  } catch (const std::system_error& error) {
    throw InputError("cannot read {}: {}", path.string(), error.code().message());
  }
}

}  // namespace orbitwarp
