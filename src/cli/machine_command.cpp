#include "cli/commands.h"
#include "parallel/machine/machine_process.h"

namespace orbitwarp {

void add_machine_command(CLI::App& app) {
  // The empty group hides the command from the help text.
  app.add_subcommand("machine", "Execute one machine's share of a run (internal)")
      ->group("")
      ->callback(run_machine_process);
}

}  // namespace orbitwarp
