#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/flow_option.h"
#include "cli/interval_options.h"
#include "tools/export/export.h"

namespace orbitwarp {
namespace {

struct ExportArguments {
  std::string run_directory;
  std::string table;
  IntervalOptions interval;
  std::optional<FlowId> flow;
  bool is_reverse = false;
  bool is_binary = false;
};

void run_export(const ExportArguments& arguments) {
  const auto [from_ns, to_ns] = arguments.interval.convert_times();
  const ExportFilter filter{from_ns, to_ns, arguments.flow, arguments.is_reverse};

  // A reader such as `head` may close the pipe early, which is no failure.
  try {
    export_table(
        RunReader(arguments.run_directory), arguments.table, filter,
        [](ByteView bytes) { write_all(STDOUT_FILENO, bytes, "standard output"); },
        arguments.is_binary ? ExportFormat::kBinary : ExportFormat::kCsv);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::broken_pipe) throw;
  }
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = *app.add_subcommand("export", "Write a table of a run to standard output");
  command.add_option("DIR", arguments->run_directory, "The run directory")->required();
  command
      .add_option("TABLE", arguments->table,
                  fmt::format("One of: {}", fmt::join(list_export_tables(), ", ")))
      ->required();
  arguments->interval.add_options(command, "Keep the rows");
  add_flow_option(command, arguments->flow, "Keep the rows of this flow");
  command.add_flag("--reverse", arguments->is_reverse,
                   "Write the trace from the flow's destination");
  command.add_flag("--binary", arguments->is_binary,
                   "Write packets, hops, rtt, tcp or transfers as 64-bit integers");
  command.footer(
      "All tables but pcap and the traces are CSV by default.\n\n"
      "Examples:\n"
      "  orbitwarp export results packets --from-s 10 --to-s 20 > packets.csv\n"
      "  orbitwarp export results pcap --flow 7 | tshark -r -");
  command.callback([arguments] { run_export(*arguments); });
}

}  // namespace orbitwarp
