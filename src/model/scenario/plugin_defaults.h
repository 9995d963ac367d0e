#pragma once

#include "model/scenario/loader.h"

namespace orbitwarp {

/// The defaults of the plugins' options, by dotted key, without loading a plugin. A bundle of
/// release 0.3.0 or earlier has none.
std::map<std::string, std::string> read_plugin_defaults(const InputBundle& bundle);

}  // namespace orbitwarp
