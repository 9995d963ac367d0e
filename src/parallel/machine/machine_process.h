#pragma once

namespace orbitwarp {

/// The body of `orbitwarp machine`, as machine_protocol.h describes it.
[[noreturn]] void run_machine_process();

}  // namespace orbitwarp
