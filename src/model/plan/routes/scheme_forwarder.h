#pragma once

#include <memory>

#include "model/plan/registry/scheme_registry.h"
#include "model/plan/routes/forwarder.h"

namespace orbitwarp {

/// The Forwarder that runs the per-packet half of `instance`, or null if it has none. It is not
/// thread-safe.
std::unique_ptr<Forwarder> create_forwarder(SchemeInstance<RoutingScheme> instance,
                                            bool all_routers_relay);

}  // namespace orbitwarp
