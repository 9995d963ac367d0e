#include "base/current_exception.h"

#include <cxxabi.h>

#include <cstdlib>
#include <exception>
#include <memory>
#include <typeinfo>

namespace orbitwarp {

std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (const std::string& message) {
    return message;
  } catch (const char* message) {
    return message == nullptr ? "a null pointer was thrown" : message;
  } catch (...) {
    const char* mangled_name = abi::__cxa_current_exception_type()->name();
    const std::unique_ptr<char, void (*)(void*)> name(
        abi::__cxa_demangle(mangled_name, nullptr, nullptr, nullptr), std::free);
    return std::string("an exception of type ") + (name ? name.get() : mangled_name);
  }
}

}  // namespace orbitwarp
