#include "tools/compare/comparison_file.h"

#include <fcntl.h>

#include <fstream>

#include "base/errors.h"
#include "base/files.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

bool is_comparison_file(const std::filesystem::path& path) {
  constexpr std::size_t kSignatureBytes = 1024;
  std::string text(kSignatureBytes, '\0');
  std::ifstream(path).read(text.data(), text.size());
  const auto contains = [&](std::string_view part) { return text.find(part) != std::string::npos; };
  return (text.starts_with("<!DOCTYPE html>") && contains("<title>OrbitWarp report</title>")) ||
         text.starts_with("traffic,metric,variant,label,") ||
         (text.starts_with("{\n  \"format_version\": ") &&
          text.find(',') == text.find(",\n  \"warnings\": [") && contains("\"warnings\""));
}

}  // namespace

void check_comparison_path(const std::filesystem::path& path) {
  if (is_directory(path) || (is_symlink(path) && !exists(path)) ||
      (is_regular_file(path) && file_size(path) > 0 && !is_comparison_file(path))) {
    throw InputError("{} exists and is not an earlier report; move it, or choose another --output",
                     path.string());
  }
}

void write_comparison_file(const std::filesystem::path& path, ByteView content,
                           const RunDirectory* locked_directory) {
  check_comparison_path(path);
  try {
    if (locked_directory != nullptr) locked_directory->get_lock().check_ownership();
    const mode_t mode = exists(path) ? static_cast<mode_t>(status(path).permissions()) : 0644;
    if (is_other(path)) {
      write_all(open_file(path, O_WRONLY).get(), content, path.string());
    } else if (locked_directory != nullptr && !is_symlink(path)) {
      locked_directory->write_file(path.filename(), content, mode);
    } else if (exists(path)) {
      write_file_durably(canonical(path), content, mode);
    } else {
      create_directories(absolute(path).parent_path());
      write_file_durably(path, content);
    }
  } catch (const std::system_error& error) {
    throw Error("cannot write the report {}: {}", path.string(), error.code().message());
  }
}

}  // namespace orbitwarp
