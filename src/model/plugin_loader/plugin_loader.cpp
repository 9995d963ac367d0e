#include "model/plugin_loader/plugin_loader.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <mutex>
#include <optional>
#include <span>

#include "base/current_exception.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/hash.h"
#include "model/plugin_loader/symbol_localization.h"

namespace orbitwarp {
namespace {

using Registrations = std::vector<SchemeRegistration>;

/// Present while the static initializers of a plugin run.
thread_local std::optional<Registrations> loading_registrations;

Registrations& get_program_registrations() {
  static Registrations registrations;
  return registrations;
}

/// An exception cannot pass through dlopen, so the initializers run after it has returned.
void run_initializers(void* handle, const InitializerTable& table) {
  using Initializer = void (*)(int argument_count, char** arguments, char** environment);
  link_map* library = nullptr;
  if (dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&library)) != 0)
    throw Error("{}", dlerror());
  const std::span initializers(std::bit_cast<const Initializer*>(library->l_addr + table.offset),
                               table.entry_count);
  static std::array<char*, 2> arguments = {program_invocation_name, nullptr};
  try {
    for (const Initializer initializer : initializers) initializer(1, arguments.data(), environ);
  } catch (...) {
    throw Error("a static initializer failed: {}", describe_current_exception());
  }
}

/// Overwriting a file that dlopen has mapped would crash the process, so this maps a copy.
Registrations open_library(const Bytes& content) {
  // dlopen identifies a library by its path, so the number of a descriptor must not be reused.
  static std::vector<FileDescriptor> files;
  Bytes library = localize_defined_symbols(content);
  const InitializerTable initializers = detach_initializers(library);
  const int descriptor = memfd_create("orbitwarp-plugin", MFD_CLOEXEC);
  if (descriptor < 0) throw_system_error("memfd_create");
  files.emplace_back(descriptor);
  write_all(descriptor, library, "its copy in memory");
  // A debugger would resolve /proc/self to its own process.
  const std::string path =
      std::filesystem::canonical("/proc/self") / "fd" / std::to_string(descriptor);

  loading_registrations.emplace();
  void* const handle = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) {
    std::string_view message = dlerror();
    if (message.starts_with(path + ": ")) message.remove_prefix(path.size() + 2);
    throw Error("{}", message);
  }
  run_initializers(handle, initializers);
  return *std::exchange(loading_registrations, std::nullopt);
}

void validate_registrations(const Registrations& registrations) {
  if (registrations.empty())
    throw Error("it registers no scheme; add ORBITWARP_REGISTER_SCHEME to its source");
  for (const SchemeRegistration& registration : registrations) {
    if (registration.api_version != kSchemeApiVersion) {
      throw Error("it has scheme API version {}, expected {}; compile it again",
                  registration.api_version, kSchemeApiVersion);
    }
    try {
      registration.describe_scheme();
    } catch (...) {
      throw Error("describe_scheme failed: {}", describe_current_exception());
    }
  }
}

}  // namespace

void record_registration(const SchemeRegistration& registration) {
  (loading_registrations ? *loading_registrations : get_program_registrations())
      .push_back(registration);
}

Registrations get_built_in_registrations() { return get_program_registrations(); }

Registrations load_plugin(const Located<PluginFile>& plugin) {
  static std::map<std::uint64_t, Registrations> registrations_by_checksum;
  static std::mutex mutex;
  const std::uint64_t checksum = hash_bytes(*plugin.value.content);
  const std::scoped_lock lock(mutex);
  try {
    if (!registrations_by_checksum.contains(checksum))
      registrations_by_checksum.emplace(checksum, open_library(*plugin.value.content));
    const Registrations& registrations = registrations_by_checksum.at(checksum);
    validate_registrations(registrations);
    return registrations;
  } catch (...) {
    loading_registrations.reset();
    throw InputError("{}: cannot load plugin {}: {}", plugin.location, plugin.value.path.string(),
                     describe_current_exception());
  }
}

}  // namespace orbitwarp
