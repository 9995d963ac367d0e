#include "cli/foreground_runs.h"

#include "cli/progress_printer.h"
#include "cli/stop_signals.h"

namespace orbitwarp {
namespace {

StatusObserver create_observer(ProgressPrinter& printer) {
  return [&printer](const RunStatus& status) {
    printer.print_status(status);
    return !is_stop_requested();
  };
}

}  // namespace

RunStatus run_with_progress(const LoadedScenario& loaded, const LocalRunRequest& request) {
  catch_stop_signals();
  ProgressPrinter printer("checkpointed on this machine");
  return run_locally(loaded, request, create_observer(printer));
}

void wait_with_progress(ClusterClient& client, const std::string& run_id) {
  ProgressPrinter printer("saved");
  const RunStatus status = client.wait_for_run(run_id, create_observer(printer));
  if (status.state != RunState::kFinished)
    throw Error("run {} is {}. {}", run_id, get_state_name(status.state), status.reason);
}

}  // namespace orbitwarp
