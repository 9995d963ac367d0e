#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/flow_option.h"
#include "tools/export/export.h"

namespace orbitwarp {
namespace {

struct ExportArguments {
  std::string run_directory;
  std::string table;
  double from_s = 0;
  double to_s = INFINITY;
  std::optional<FlowId> flow;
  bool is_reverse = false;
  bool is_binary = false;
};

TimeNs convert_time_option(std::string_view option, double seconds) {
  if (!(seconds >= 0)) throw InputError("{} is {}, expected at least 0", option, seconds);
  return std::llround(std::min<double>(seconds * kSecond, kInfiniteTime));
}

void run_export(const ExportArguments& arguments) {
  const ExportFilter filter{.from_ns = convert_time_option("--from-s", arguments.from_s),
                            .to_ns = convert_time_option("--to-s", arguments.to_s),
                            .flow = arguments.flow,
                            .is_reverse = arguments.is_reverse};
  if (filter.to_ns < filter.from_ns) {
    throw InputError("--to-s {} is less than --from-s {}", arguments.to_s, arguments.from_s);
  }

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
  command.add_option("--from-s", arguments->from_s, "Keep the rows from this simulated time on");
  command.add_option("--to-s", arguments->to_s, "Keep the rows before this simulated time");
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
