#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/files.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "model/scenario/presets.h"

namespace orbitwarp {
namespace {

struct InitArguments {
  std::string preset;
  std::string output_file;
};

void write_preset(const InitArguments& arguments) {
  const std::string text = get_preset_text(arguments.preset);
  if (arguments.output_file == "-") return print_result("{}", text);
  const std::string path =
      arguments.output_file.empty() ? arguments.preset + ".toml" : arguments.output_file;
  if (std::filesystem::exists(path))
    throw InputError("{} already exists; choose another --output", path);
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  try {
    write_all(file.get(), text, path);
  } catch (const std::system_error&) {
    // A truncated scenario can be valid.
    unlink(path.c_str());
    throw;
  }
  fmt::print(stderr, "Wrote {0}. To run it: orbitwarp run {0} --output results\n", path);
}

}  // namespace

void add_init_command(CLI::App& app) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = *app.add_subcommand("init", "Write a commented scenario file");
  command
      .add_option("PRESET", arguments->preset,
                  fmt::format("One of {}", fmt::join(list_preset_names(), ", ")))
      ->required();
  command
      .add_option("--output", arguments->output_file,
                  "The new file, or - for standard output (default: PRESET.toml)")
      ->type_name("FILE");
  command.footer("Example:\n  orbitwarp init starlink --output my-study.toml");
  command.callback([=] { write_preset(*arguments); });
}

}  // namespace orbitwarp
