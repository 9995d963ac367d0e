// What routing, handover and topology schemes have in common: a description, options, checkpointed
// state and registration. Built-in schemes and plugins use the same interface.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "orbitwarp/math.h"
#include "orbitwarp/option_value.h"
#include "orbitwarp/random_stream.h"
#include "orbitwarp/state_archive.h"
#include "orbitwarp/types.h"

// The interface passes std::span, whose members have the opposite order in GCC 10.
#if _GLIBCXX_RELEASE < 11
#error "A scheme must be compiled with the C++ library of GCC 11 or later."
#endif

namespace orbitwarp {

/// Increases with every change to the code in include/orbitwarp, which an older plugin would lack.
inline constexpr int kSchemeApiVersion = 6;

enum class SchemeKind : std::uint8_t { kRouting, kHandover, kTopology, kApplication, kCongestion };

/// A key of the scheme's table in the scenario file.
struct OptionDescription {
  std::string name;
  /// Also fixes the type of the option: `4` declares an integer, `4.0` a float, and `OptionFile()`
  /// a file.
  OptionValue default_value;
  std::string help;
  /// Inclusive bounds of an integer or float option.
  double minimum = -std::numeric_limits<double>::infinity();
  double maximum = std::numeric_limits<double>::infinity();
};

struct SchemeDescription {
  /// Selects the scheme in a scenario file.
  std::string name;
  /// Increase it whenever the decisions or the declared state of the scheme change.
  int version = 1;
  std::string help;
  std::vector<OptionDescription> options{};
  /// Link counters read as zero unless this is true, because gathering them takes time.
  bool needs_link_counters = false;
  /// For a topology: a scenario is refused if one of its shells does not state `planes`.
  bool needs_planes = false;
  /// For a handover scheme: true if it gives every site that has a candidate a satellite. `check`
  /// may then skip a long steady start.
  bool serves_every_site = false;
  /// For a routing scheme: RoutingContext::get_demands is empty unless this is true.
  bool needs_demand = false;
};

/// The validated value of every declared option. A getter throws if the scheme declares no option
/// of that name and type.
class SchemeOptions {
 public:
  using Values = std::map<std::string, OptionValue, std::less<>>;

  explicit SchemeOptions(Values values) : values_(std::move(values)) {}

  bool get_boolean(std::string_view name) const;
  std::int64_t get_integer(std::string_view name) const;
  double get_float(std::string_view name) const;
  const std::string& get_string(std::string_view name) const;
  /// False if the scenario does not set the file option.
  bool has_file(std::string_view name) const;
  /// The bytes of the file, valid as long as this object. Throws unless has_file(name).
  const std::string& get_file_content(std::string_view name) const;

 private:
  Values values_;
};

/// The base of RoutingScheme, HandoverScheme, TopologyScheme, Application and CongestionScheme.
class Scheme {
 public:
  virtual ~Scheme() = default;

  /// Lists every member that a later epoch depends on, as in `archive(loads_, count_)`. The engine
  /// calls it both to write a checkpoint and to restore one into a newly constructed scheme.
  virtual void declare_state(StateArchive& /*archive*/) {}
};

/// The implementation of create_built_in_scheme.
std::unique_ptr<Scheme> create_built_in_scheme_of_kind(SchemeKind kind, std::string_view name,
                                                       const SchemeOptions::Values& options);

/// Creates the built-in scheme `name`, to which another scheme can pass its own calls, including
/// declare_state. `Interface` is the class that it derives from, such as RoutingScheme. Options
/// that `options` omits have their defaults.
///
/// Call it in the constructor of a scheme whose description has every `needs_` flag of the built-in
/// one. Throws otherwise, and for an unknown name, an invalid option or a wrong `Interface`.
template <typename Interface>
std::unique_ptr<Interface> create_built_in_scheme(std::string_view name,
                                                  const SchemeOptions::Values& options = {}) {
  std::unique_ptr<Scheme> scheme = create_built_in_scheme_of_kind(Interface::kKind, name, options);
  if (dynamic_cast<Interface*>(scheme.get()) == nullptr) {
    throw std::invalid_argument("the built-in scheme '" + std::string(name) +
                                "' does not derive from the Interface of create_built_in_scheme");
  }
  return std::unique_ptr<Interface>(static_cast<Interface*>(scheme.release()));
}

struct SchemeRegistration {
  /// Stays the first member in every version of the API.
  int api_version;
  SchemeKind kind;
  SchemeDescription (*describe_scheme)();
  std::unique_ptr<Scheme> (*create_scheme)(const SchemeOptions&);
};

/// The implementation of ORBITWARP_REGISTER_SCHEME.
class SchemeRegistrar {
 public:
  template <typename SchemeClass>
  explicit SchemeRegistrar(std::type_identity<SchemeClass>) {
    register_scheme({kSchemeApiVersion, SchemeClass::kKind, &SchemeClass::describe_scheme,
                     &create_scheme<SchemeClass>});
  }

 private:
  static void register_scheme(const SchemeRegistration& registration);

  template <typename SchemeClass>
  static std::unique_ptr<Scheme> create_scheme([[maybe_unused]] const SchemeOptions& options) {
    if constexpr (std::is_constructible_v<SchemeClass, const SchemeOptions&>) {
      return std::make_unique<SchemeClass>(options);
    } else {
      return std::make_unique<SchemeClass>();
    }
  }
};

}  // namespace orbitwarp

/// Makes a scheme available to scenarios. `SchemeClass` has a function
/// `static SchemeDescription describe_scheme()`, and a constructor that takes either
/// `const SchemeOptions&` or no arguments.
#define ORBITWARP_REGISTER_SCHEME(SchemeClass)                                     \
  static const ::orbitwarp::SchemeRegistrar orbitwarp_registrar_of_##SchemeClass { \
    std::type_identity<SchemeClass>()                                              \
  }
