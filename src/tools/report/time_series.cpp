#include "tools/report/time_series.h"

#include <fmt/core.h>

namespace orbitwarp {
namespace {

TimeNs divide_rounding_up(TimeNs dividend, TimeNs divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

std::string format_json(const ReportJson& json) {
  return json.dump(-1, ' ', false, ReportJson::error_handler_t::replace);
}

double round_number(double value, int digit_count) {
  return std::stod(fmt::format("{:.{}g}", value, digit_count));
}

double encode_seconds(TimeNs time_ns) { return static_cast<double>(time_ns) / kSecond; }

Ratio& Ratio::operator+=(const Ratio& other) {
  numerator += other.numerator;
  denominator += other.denominator;
  return *this;
}

ReportJson Ratio::encode() const {
  return denominator == 0 ? ReportJson() : ReportJson(round_number(numerator / denominator));
}

TimeSeries::TimeSeries(TimeNs duration_ns, TimeNs interval_ns)
    : duration_ns_(duration_ns),
      step_ns_(interval_ns * divide_rounding_up(duration_ns, interval_ns * kMaxPointCount)),
      point_count_(divide_rounding_up(duration_ns, step_ns_)) {}

void TimeSeries::add_sample(const std::string& column, TimeNs time_ns, const Ratio& sample) {
  columns_.try_emplace(column, point_count_).first->second.at(time_ns / step_ns_) += sample;
}

ReportJson TimeSeries::encode() const {
  ReportJson json;
  for (std::size_t point = 0; point < point_count_; ++point) {
    json["boundaries_s"].push_back(encode_seconds(point * step_ns_));
    for (const auto& [name, samples] : columns_) json[name].push_back(samples[point].encode());
  }
  json["boundaries_s"].push_back(encode_seconds(duration_ns_));
  return json;
}

}  // namespace orbitwarp
