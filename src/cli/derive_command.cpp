#include "base/errors.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "results/summary/derived_files.h"

namespace orbitwarp {
namespace {

void print_derived_file(const std::string& run_directory, const std::string& requested_path) {
  const std::shared_ptr<const RunSnapshot> run = read_run_snapshot(run_directory);
  bool is_found = false;
  const auto print_file = [&](const std::filesystem::path& path,
                              const ContentWriter& write_content) {
    if (path != requested_path) return;
    is_found = true;
    write_content([](ByteView bytes) { print_result("{}", bytes); });
  };
  visit_derived_files(*run, run->reader.get_manifest().execution, print_file);
  if (!is_found) run->reader.require_whole_run();
  if (!is_found) throw InputError("a run has no file {}", requested_path);
}

}  // namespace

void add_derive_command(CLI::App& app) {
  const auto run_directory = std::make_shared<std::string>();
  const auto path = std::make_shared<std::string>();
  // The empty group hides the command from the help text.
  CLI::App& command =
      *app.add_subcommand("derive",
                          "Print run.json or a file of stats/ for the last commit (internal)")
           ->group("");
  command.add_option("DIR", *run_directory)->required();
  command.add_option("FILE", *path)->required();
  command.callback([=] { print_derived_file(*run_directory, *path); });
}

}  // namespace orbitwarp
