#pragma once

#include "base/bytes.h"

namespace orbitwarp {

/// Returns the shared library `library` with local binding for each dynamic symbol that it defines.
/// glibc resolves a local symbol without a search. It would resolve any other to the program's
/// symbol of that name, and an inline variable (STB_GNU_UNIQUE) to the first library's even under
/// RTLD_LOCAL. Throws Error if `library` is not a complete 64-bit ELF shared library.
Bytes localize_defined_symbols(Bytes library);

}  // namespace orbitwarp
