// Collects what ORBITWARP_REGISTER_SCHEME registers, in the program and in each plugin.
#pragma once

#include <filesystem>
#include <vector>

#include "orbitwarp/scheme.h"
#include "scenario/scenario.h"

namespace orbitwarp {

/// Attributes `registration` to the plugin that this thread is loading, or else to the program.
void record_registration(const SchemeRegistration& registration);

std::vector<SchemeRegistration> get_built_in_registrations();

/// Loads a shared library for the lifetime of the process, and returns its registrations. Throws
/// InputError if it cannot be loaded, registers no scheme or has another API version. Thread-safe.
std::vector<SchemeRegistration> load_plugin(const Located<std::filesystem::path>& plugin);

}  // namespace orbitwarp
