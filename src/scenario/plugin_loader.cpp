#include "scenario/plugin_loader.h"

#include <dlfcn.h>

#include <mutex>

#include "base/errors.h"

namespace orbitwarp {
namespace {

using Registrations = std::vector<SchemeRegistration>;

/// Not null while dlopen runs the static initializers of a plugin.
thread_local Registrations* loading_registrations = nullptr;

Registrations& get_program_registrations() {
  static Registrations registrations;
  return registrations;
}

Registrations open_library(const Located<std::filesystem::path>& plugin) {
  // Static initializers run only the first time that a library is opened.
  static std::map<void*, Registrations> registrations_by_handle;
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);

  Registrations registrations;
  loading_registrations = &registrations;
  void* handle = dlopen(plugin.value.c_str(), RTLD_NOW | RTLD_LOCAL);
  loading_registrations = nullptr;
  if (handle == nullptr) throw InputError("{}: cannot load plugin: {}", plugin.location, dlerror());
  return registrations_by_handle.try_emplace(handle, registrations).first->second;
}

}  // namespace

void record_registration(const SchemeRegistration& registration) {
  (loading_registrations != nullptr ? *loading_registrations : get_program_registrations())
      .push_back(registration);
}

Registrations get_built_in_registrations() { return get_program_registrations(); }

Registrations load_plugin(const Located<std::filesystem::path>& plugin) {
  Registrations registrations = open_library(plugin);
  if (registrations.empty()) {
    throw InputError("{}: {} registers no scheme; add ORBITWARP_REGISTER_SCHEME to its source",
                     plugin.location, plugin.value.string());
  }
  if (registrations.front().api_version != kSchemeApiVersion) {
    throw InputError("{}: {} has scheme API version {}, expected {}; compile it again",
                     plugin.location, plugin.value.string(), registrations.front().api_version,
                     kSchemeApiVersion);
  }
  return registrations;
}

}  // namespace orbitwarp
