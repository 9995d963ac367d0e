// CUBIC as a plugin. It gives the same results as `congestion_control = "cubic"`, so it is the
// starting point for a variant, and measures what the plugin interface costs.
#include <orbitwarp/cubic.h>

using namespace orbitwarp;

class PluginCubic : public CongestionScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "plugin_cubic", .help = "CUBIC, compiled into a plugin."};
  }

  std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const override {
    return std::make_unique<Cubic>(connection.is_persistent());
  }
};

ORBITWARP_REGISTER_SCHEME(PluginCubic);
