#include <fmt/core.h>

#include "base/parallel.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "tools/verify/verify.h"

namespace orbitwarp {

void add_verify_command(CLI::App& app) {
  const auto run_directory = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("verify", "Recheck a run's saved output against the orbital model");
  command.add_option("DIR", *run_directory, "The run directory")->required();
  command.footer(
      "Checks the checksums, packet conservation, stats/, every link and every saved hop.\n"
      "The first violation is named, with exit status 1.\n\n"
      "Example, with every hop saved:\n"
      "  orbitwarp run scenario.toml --set output.hop_sample=1 --output results\n"
      "  orbitwarp verify results");
  command.callback([run_directory] {
    print_result("{}",
                 format_verification_report(verify_run(*run_directory, count_available_cores())));
  });
}

}  // namespace orbitwarp
