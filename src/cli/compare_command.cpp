#include <memory>

#include "cli/commands.h"
#include "cli/flow_option.h"
#include "cli/interval_options.h"
#include "tools/compare/compare.h"
#include "tools/compare/subscriber_metrics.h"

namespace orbitwarp {

void add_compare_command(CLI::App& app) {
  const auto request = std::make_shared<CompareRequest>();
  CLI::App& command = *app.add_subcommand("compare", "Compare runs, paired by seed");
  command.footer(R"(Examples:
  orbitwarp compare before after
  orbitwarp compare study --baseline routing.scheme=min_hop --output report.html
  orbitwarp compare study --format csv > study.csv)");
  command.add_option("DIR", request->paths, "Run directories or sweep directories")->required();
  command.add_option("--output", request->report_file, "Also write a report: .html, .csv or .json")
      ->type_name("FILE");
  const std::map<std::string, ComparisonFormat> formats = {{"table", ComparisonFormat::kTable},
                                                           {"csv", ComparisonFormat::kCsv},
                                                           {"json", ComparisonFormat::kJson}};
  command
      .add_option_function<std::string>(
          "--format", [=](const std::string& name) { request->format = formats.at(name); },
          "Format of the standard output (default: table)")
      ->check(CLI::IsMember(formats));
  command
      .add_flag_callback(
          "--json", [=] { request->format = ComparisonFormat::kJson; }, "The same as --format json")
      ->excludes("--format");
  command
      .add_option("--baseline", request->options.baseline_selectors,
                  "The variant that the others are compared with (default: the first)")
      ->type_name("ID|KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--traffic", request->traffic_names, "Print only this traffic table")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command
      .add_option_function<std::vector<std::string>>(
          "--flow",
          [=](const std::vector<std::string>& values) {
            for (const std::string& text : values)
              request->report_flows.push_back(parse_flow_id(text));
          },
          "A flow for the report's time series and map (default: the traced flows, and a "
          "busy one of each other traffic table)")
      ->type_name("ID")
      ->allow_extra_args(false)
      ->needs("--output");
  command.add_flag("--allow-unfinished", request->options.allow_unfinished,
                   "Mix finished and unfinished runs, with a warning");
  const auto interval = std::make_shared<IntervalOptions>();
  interval->add_options(command, "Compare the metrics");
  command
      .add_option_function<std::vector<std::string>>(
          "--region",
          [=](const std::vector<std::string>& values) {
            request->selection.regions = parse_named_regions(values);
          },
          "Also compare the subscribers within this circle")
      ->type_name("NAME=LATITUDE,LONGITUDE,RADIUS_KM")
      ->allow_extra_args(false)
      ->excludes("--from-s")
      ->excludes("--to-s");
  command
      .add_option("--metrics", request->user_metrics_file,
                  "A CSV file with a column `run` and columns of your own metrics")
      ->type_name("FILE");
  command.callback([request, interval] {
    std::tie(request->selection.from_ns, request->selection.to_ns) = interval->convert_times();
    compare_runs(*request);
  });
}

}  // namespace orbitwarp
