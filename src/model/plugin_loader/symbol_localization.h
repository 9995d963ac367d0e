#pragma once

#include "base/bytes.h"

namespace orbitwarp {

/// Returns the shared library `library` with local binding for each dynamic symbol that it defines.
/// glibc resolves a local symbol without a search. It would resolve any other to the program's
/// symbol of that name, and an inline variable (STB_GNU_UNIQUE) to the first library's even under
/// RTLD_LOCAL. Throws Error if `library` is not a complete 64-bit ELF shared library.
Bytes localize_defined_symbols(Bytes library);

/// The addresses of a library's static initializers (DT_INIT_ARRAY).
struct InitializerTable {
  /// From the address at which the library is loaded.
  std::uint64_t offset = 0;
  std::uint64_t entry_count = 0;
};

/// Changes `library`, a result of localize_defined_symbols, so that dlopen does not run its static
/// initializers.
InitializerTable detach_initializers(Bytes& library);

}  // namespace orbitwarp
