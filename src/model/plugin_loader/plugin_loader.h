// Collects what ORBITWARP_REGISTER_SCHEME registers, in the program and in each plugin.
#pragma once

#include <vector>

#include "model/scenario/scenario.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// Attributes `registration` to the plugin that this thread is loading, or else to the program.
void record_registration(const SchemeRegistration& registration);

std::vector<SchemeRegistration> get_built_in_registrations();

/// Loads a private copy of a shared library for the lifetime of the process, and returns its
/// registrations. The library uses its own definition of each symbol that it defines. Throws
/// InputError if it cannot be loaded, registers no scheme or has another API version. Thread-safe.
std::vector<SchemeRegistration> load_plugin(const Located<PluginFile>& plugin);

}  // namespace orbitwarp
