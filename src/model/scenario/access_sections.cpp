// The keys of docs/access-link.md, except those of `[[traces]]`.
#include <cmath>

#include "model/scenario/limits.h"
#include "model/scenario/sections.h"
#include "model/scenario/sphere.h"

namespace orbitwarp {
namespace {

constexpr ValueRange<double> kFractionRange = {0.001, 1};

/// `read_value(row)` reads the key `value_key` of a row.
QuantileTable read_quantile_table(const TableReader& table, std::string_view key,
                                  const std::string& value_key, auto read_value) {
  QuantileTable result;
  if (!table.read_presence(key)) return result;
  for (const TableReader& row : table.read_tables(key)) {
    row.allow_keys({"quantile", value_key});
    const QuantileTable::Row entry{row.read_number("quantile", {0, 1}), read_value(row)};
    if (!result.is_empty() && entry.quantile <= result.rows.back().quantile) {
      row.reject_key("quantile", "{} is not above the {} of the previous row", entry.quantile,
                     result.rows.back().quantile);
    }
    if (!result.is_empty() && entry.value < result.rows.back().value)
      row.reject_key(value_key, "is below that of the previous row, whose quantile is lower");
    result.rows.push_back(entry);
  }
  if (result.is_empty()) table.record_default(key, "none");
  return result;
}

void read_interruptions(const TableReader& table, TimeNs epoch_ns, const SiteTable& sites,
                        DirectionSettings& settings) {
  const auto read_length_ns = [&](const TableReader& row) {
    const TimeNs length_ns = row.read_time("length_ms", {0, kMaxEpochNs});
    if (length_ns >= epoch_ns) {
      row.reject_key("length_ms", "{} is not shorter than an epoch (epoch_s = {})", length_ns / 1e6,
                     epoch_ns / 1e9);
    }
    return static_cast<double>(length_ns);
  };
  settings.interruption_lengths =
      read_quantile_table(table, "interruption_quantiles", "length_ms", read_length_ns);
  if (table.read_presence("interruption_buffer_bytes")) {
    settings.interruption_buffer_bytes =
        table.read_integer("interruption_buffer_bytes", {0, kMaxQueueBytes});
  }
  settings.interruption_loss_probability =
      table.read_number("interruption_loss_probability", {0, 1}, 0);
  if (!sites.hold_during_setup) {
    table.warn_unused({"interruption_buffer_bytes", "interruption_loss_probability"},
                      "with during_setup = \"drop\"");
  }
}

std::optional<BurstLoss> read_burst_loss(const TableReader& direction) {
  if (!direction.read_presence("burst_loss")) return std::nullopt;
  const TableReader table = direction.read_table("burst_loss");
  table.allow_keys({"gap_ms", "length_ms", "probability"});
  return BurstLoss{table.read_time("gap_ms", {kMicrosecond, kMaxDurationNs}),
                   table.read_time("length_ms", {kMicrosecond, kMaxDurationNs}),
                   table.read_number("probability", {0, 1}, 1)};
}

std::optional<FrameSchedule> read_schedule(const TableReader& table, std::string_view limit_key) {
  FrameSchedule schedule;
  if (table.read_presence(limit_key)) schedule.limit_bps = read_rate_bps(table, limit_key, 0);
  if (!table.read_presence("frame_ms") && !schedule.limit_bps) {
    table.warn_unused({"grant_delay_ms"}, fmt::format("without frame_ms or {}", limit_key));
    return std::nullopt;
  }
  if (table.read_presence("frame_ms")) {
    schedule.frame_ns = table.read_time("frame_ms", {kMinFrameNs, kMaxFixedDelayNs});
  } else {
    table.record_default("frame_ms", fmt::format("{}", schedule.frame_ns / 1e6));
  }
  schedule.grant_delay_ns = table.read_time("grant_delay_ms", {0, kMaxFixedDelayNs}, 0);
  return schedule;
}

DirectionSettings read_direction(const TableReader& table, NodeKind kind, TimeNs epoch_ns,
                                 const SiteTable& sites, const std::string& limit_key) {
  std::vector<std::string> keys = {"rate_quantiles", "burst_loss"};
  if (kind == NodeKind::kTerminal) {
    keys.insert(keys.end(),
                {"interruption_quantiles", "interruption_buffer_bytes",
                 "interruption_loss_probability", "frame_ms", "grant_delay_ms", limit_key});
  }
  table.allow_keys(add_queue_keys(keys));
  DirectionSettings settings;
  settings.rate_factors =
      read_quantile_table(table, "rate_quantiles", "fraction", [](const TableReader& row) {
        return std::round(row.read_number("fraction", kFractionRange) * kNominalRatePpm);
      });
  settings.burst_loss = read_burst_loss(table);
  if (kind != NodeKind::kTerminal) return settings;
  read_interruptions(table, epoch_ns, sites, settings);
  settings.schedule = read_schedule(table, limit_key);
  return settings;
}

void read_interruption_causes(const TableReader& table, TimeNs epoch_ns, SiteTable& terminals) {
  enum class Interruption { kHandover, kEveryEpoch };
  AccessSettings& access = terminals.access;
  const auto interruption =
      table.read_choice<Interruption>("interruption", {"handover", "every_epoch"}, "handover");
  terminals.is_setup_stated |= !std::ranges::all_of(access.directions, &QuantileTable::is_empty,
                                                    &DirectionSettings::interruption_lengths);
  const TimeNs max_length_ns = terminals.get_max_setup_ns();
  access.interrupts_every_epoch = interruption == Interruption::kEveryEpoch && max_length_ns > 0;
  if (max_length_ns == 0)
    table.warn_unused({"interruption"}, "with setup_ms = 0 and no interruption_quantiles");
  if (std::ranges::none_of(access.directions, &QuantileTable::is_empty,
                           &DirectionSettings::interruption_lengths))
    table.warn_unused({"setup_ms"}, "because both directions have interruption_quantiles");

  access.handover_failure_probability =
      table.read_number("handover_failure_probability", {0, 1}, 0);
  if (access.handover_failure_probability == 0)
    return table.warn_unused({"handover_recovery_ms"}, "with handover_failure_probability = 0");
  access.handover_recovery_ns = table.read_time("handover_recovery_ms", {0, kMaxEpochNs}, kSecond);
  if (terminals.get_max_setup_ns() >= epoch_ns) {
    table.reject_key("handover_recovery_ms",
                     "{} plus the longest interruption of {} ms is not shorter than an epoch "
                     "(epoch_s = {})",
                     access.handover_recovery_ns / 1e6, max_length_ns / 1e6, epoch_ns / 1e9);
  }
}

}  // namespace

std::vector<std::string> list_access_keys(NodeKind kind) {
  if (kind != NodeKind::kTerminal) return {"uplink", "downlink"};
  return {"uplink", "downlink", "interruption", "handover_failure_probability",
          "handover_recovery_ms"};
}

void read_access_settings(const TableReader& table, NodeKind kind, TimeNs epoch_ns,
                          SiteTable& sites) {
  for (const auto& [direction, key, limit_key] :
       {std::tuple(kUplink, "uplink", "shared_mbps"), {kDownlink, "downlink", "peak_mbps"}}) {
    if (!table.read_presence(key)) continue;
    sites.access.directions[direction] =
        read_direction(table.read_table(key), kind, epoch_ns, sites, limit_key);
  }
  if (kind == NodeKind::kTerminal) read_interruption_causes(table, epoch_ns, sites);
}

void read_fades(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.read_tables("fades")) {
    table.allow_keys({"name", "region", "start_s", "stop_s", "fraction", "uplink_fraction",
                      "downlink_fraction"});
    if (table.has_key("name")) table.read_name();
    const std::optional region = read_region(table, "region");
    const TimeInterval interval = read_interval(table);
    if (!table.has_key("uplink_fraction") && !table.has_key("downlink_fraction"))
      table.read_number("fraction", kFractionRange);
    const double fraction = table.read_number("fraction", kFractionRange, 1);
    const auto read_ppm = [&](std::string_view key) -> std::uint32_t {
      return std::lround(table.read_number(key, kFractionRange, fraction) * kNominalRatePpm);
    };
    scenario.fades.push_back(
        {.centre = region ? region->value.centre : Vector3(),
         .max_squared_chord =
             region ? region->value.max_squared_chord : std::numeric_limits<double>::infinity(),
         .start_ns = interval.start_ns,
         .stop_ns = interval.stop_ns,
         .rate_ppm = {read_ppm("downlink_fraction"), read_ppm("uplink_fraction")}});
  }
}

}  // namespace orbitwarp
