// Compact JSON for the data of the report.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

using ReportJson = nlohmann::ordered_json;

/// Without whitespace.
std::string format_json(const ReportJson& json);

/// `value` with `digit_count` significant digits.
double round_number(double value, int digit_count = 5);

/// The nearest double, which prints without stray digits.
double encode_seconds(TimeNs time_ns);

/// A quotient of two sums.
struct Ratio {
  double numerator = 0;
  double denominator = 0;

  Ratio& operator+=(const Ratio& other);
  /// Null if the denominator is 0.
  ReportJson encode() const;
};

/// The packets of a flow, region or time interval that ended.
struct PacketTotals {
  double delivered_count = 0;
  double dropped_count = 0;
  double delay_sum_ns = 0;

  Ratio get_loss_percent() const { return {100 * dropped_count, delivered_count + dropped_count}; }
  Ratio get_mean_delay_ms() const { return {delay_sum_ns / kMillisecond, delivered_count}; }
};

/// Named columns over time. Adjacent intervals are merged to bound the number of points.
class TimeSeries {
 public:
  static constexpr int kMaxPointCount = 600;

  TimeSeries(TimeNs duration_ns, TimeNs interval_ns);

  /// The length of the time that one point covers: a multiple of `interval_ns`.
  TimeNs get_step_ns() const { return step_ns_; }

  /// Adds `sample` to the point that covers `time_ns`, which must be less than the duration.
  void add_sample(const std::string& column, TimeNs time_ns, const Ratio& sample);

  /// An array per column, and `boundaries_s`: the start of each point, and the end of the last.
  ReportJson encode() const;

 private:
  TimeNs duration_ns_;
  TimeNs step_ns_;
  std::size_t point_count_;
  std::map<std::string, std::vector<Ratio>> columns_;
};

}  // namespace orbitwarp
