# A plugin ran with the constants of another plugin, or with the functions of the program

**Found by** an independent model-run test of the connectors.

**Symptom.** Of two plugins with the same class name, the second used the first one's weights. An edited copy of `mesh` ran the program's code.

**Cause.** The dynamic loader merges inline variables (`STB_GNU_UNIQUE`) across libraries even under `RTLD_LOCAL`, and prefers the program's
symbols to a library's own. `-rdynamic` exported all 6,971 of them.

**Fix.** The program loads a copy in which every defined dynamic symbol has local binding, which glibc resolves without a search. Link options in
the CMake package would have left a library from any other build unprotected. The program exports only the functions of the scheme API, so a plugin
that omits a source file is refused.

**Cost.** A plugin needs its ELF section headers, which `strip` keeps. It cannot call a function of the program that the headers do not declare, and
a shared library that it links cannot call back into it by a symbol's name.

**Tests.** `test_plugin_isolation.py`.

An independent model-run test of this fix found that a plugin with a static C++ runtime aborted at any exception, because its own `__cxa_throw` had become
local too. The symbols of the exception runtime now stay global (`test_exception_of_a_plugin_with_a_static_runtime_is_reported`).
