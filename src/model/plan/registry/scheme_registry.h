#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "model/scenario/scenario.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// "routing", "handover", "topology", "application" or "congestion".
std::string_view get_scheme_kind_name(SchemeKind kind);

/// The names of `kind` that the engine implements itself, and that no scheme can have.
std::span<const std::string_view> get_reserved_names(SchemeKind kind);

struct RegisteredScheme {
  SchemeRegistration registration;
  SchemeDescription description;
  /// "built-in", or the file name of the plugin.
  std::string origin;
};

/// An exception or an invalid choice of a scheme, which every layout repeats.
class SchemeError : public Error {
 public:
  using Error::Error;
};

/// Rethrows the current exception with the scheme and `context` before its message: as Error if a
/// resource is exhausted, or else as SchemeError.
[[noreturn]] void rethrow_scheme_exception(SchemeKind kind, std::string_view name,
                                           std::string_view context);

/// A constructed scheme. `Interface` is RoutingScheme, HandoverScheme or TopologyScheme.
template <typename Interface>
struct SchemeInstance {
  SchemeDescription description;
  std::unique_ptr<Interface> scheme;

  /// Returns `function()`. An exception is rethrown with the scheme and `epoch`.
  template <typename Function>
  auto call_with_error_context(Epoch epoch, const Function& function) const {
    try {
      return function();
    } catch (...) {
      rethrow_scheme_exception(Interface::kKind, description.name, fmt::format("epoch {}", epoch));
    }
  }

  Bytes save_state() const {
    StateArchive archive;
    transfer_state(archive);
    return archive.get_saved_bytes();
  }

  void restore_state(ByteView state) {
    StateArchive archive(state);
    transfer_state(archive);
  }

  void transfer_state(StateArchive& archive) const {
    try {
      scheme->declare_state(archive);
    } catch (...) {
      rethrow_scheme_exception(Interface::kKind, description.name, "declare_state");
    }
  }
};

/// The schemes that one scenario can use: the built-in ones and those of its plugins.
class SchemeRegistry {
 public:
  /// Loads `plugins`. Throws InputError if one fails to load or repeats the name of a scheme.
  explicit SchemeRegistry(const std::vector<Located<PluginFile>>& plugins = {});

  /// Sorted by kind, then name.
  const std::vector<RegisteredScheme>& get_schemes() const { return schemes_; }

  /// Throws InputError, with a suggestion, if no scheme of `kind` has that name.
  const RegisteredScheme& find_scheme(SchemeKind kind, const Located<std::string>& name) const;

  /// Checks every scheme name of `scenario`, and every option table, whether its scheme is selected
  /// or not. Throws InputError.
  void validate_scenario(const Scenario& scenario) const;

  /// Constructs the scheme `name` with its options from `tables`. Throws InputError.
  template <typename Interface>
  SchemeInstance<Interface> create_scheme(const Located<std::string>& name,
                                          const SchemeOptionTables& tables) const {
    const RegisteredScheme& scheme = find_scheme(Interface::kKind, name);
    return {scheme.description, std::unique_ptr<Interface>(static_cast<Interface*>(
                                    construct_scheme(scheme, name, tables).release()))};
  }

 private:
  void add_scheme(const SchemeRegistration& registration, const Located<std::string>& origin);
  static std::unique_ptr<Scheme> construct_scheme(const RegisteredScheme& scheme,
                                                  const Located<std::string>& name,
                                                  const SchemeOptionTables& tables);

  std::vector<RegisteredScheme> schemes_;
};

}  // namespace orbitwarp
