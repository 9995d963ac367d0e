#include "tools/compare/subscriber_metrics.h"

#include <fmt/core.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <numeric>

#include "base/errors.h"
#include "model/scenario/csv/csv_tokenizer.h"
#include "model/scenario/text.h"
#include "results/statistics/delivery_gaps.h"
#include "results/summary/application_metrics.h"

namespace orbitwarp {
namespace {

/// Each subscriber with one of its flows, sorted.
using Subscriptions = std::vector<std::pair<NodeId, FlowId>>;

/// A value is the sum of the amounts over the sum of the weights.
struct Quotient {
  double amount = 0;
  double weight = 0;

  void merge(const Quotient& other) {
    amount += other.amount;
    weight += other.weight;
  }
};

struct FlowQuantity {
  Metric metric;
  std::function<Quotient(FlowId)> read_flow;
};

/// A flow belongs to each of its ends that is a terminal, or else to its destination.
Subscriptions list_subscriptions(const Scenario& catalog, const TrafficTable& table) {
  Subscriptions subscriptions;
  for (FlowId id = table.first_flow; id < table.first_flow + table.flow_count; ++id) {
    const Flow& flow = catalog.flows[id];
    const bool is_from_terminal = flow.source >= catalog.get_router_count();
    if (is_from_terminal) subscriptions.emplace_back(flow.source, id);
    if (!is_from_terminal || flow.destination >= catalog.get_router_count())
      subscriptions.emplace_back(flow.destination, id);
  }
  std::ranges::sort(subscriptions);
  return subscriptions;
}

/// The value of each subscriber that has one.
std::vector<double> list_values(const Subscriptions& subscriptions, const FlowQuantity& quantity) {
  std::vector<double> values;
  Quotient sum;
  for (auto entry = subscriptions.begin(); entry != subscriptions.end(); ++entry) {
    sum.merge(quantity.read_flow(entry->second));
    if (entry + 1 != subscriptions.end() && entry[1].first == entry->first) continue;
    if (sum.weight > 0) values.push_back(sum.amount / sum.weight);
    sum = {};
  }
  return values;
}

void add_worst_values(std::vector<double> values, const Metric& base, TrafficMetrics& traffic) {
  if (values.empty()) return;
  const auto count_worst = [&](std::size_t percent) {
    return (values.size() * percent + 99) / 100;
  };
  const double sign = base.goal == Goal::kHigher ? 1 : -1;
  std::ranges::partial_sort(values, values.begin() + count_worst(5), {},
                            [&](double value) { return sign * value; });
  for (const std::size_t percent : {1, 5}) {
    Metric metric = make_run_metric(
        fmt::format("worst{}_{}", percent, base.key),
        fmt::format("{}, worst {}% of subscribers", base.label, percent),
        base.group == MetricGroup::kEvidence ? base.group : MetricGroup::kSubscriber, base.goal);
    metric.biases = base.biases;
    metric.recorded_key = base.recorded_key;
    const std::size_t count = count_worst(percent);
    traffic.own_values.emplace_back(
        std::move(metric), std::accumulate(values.begin(), values.begin() + count, 0.0) / count);
  }
}

/// The evidence of Bias::kFewerRecords.
void add_weight(const Subscriptions& subscriptions, const FlowQuantity& quantity,
                TrafficMetrics& traffic) {
  double weight = 0;
  for (const auto& [subscriber, flow] : subscriptions) weight += quantity.read_flow(flow).weight;
  traffic.own_values.emplace_back(make_run_metric(quantity.metric.key + kWeightSuffix, "",
                                                  MetricGroup::kEvidence, Goal::kHigher),
                                  weight);
}

/// Jain's index.
void add_fairness(const std::vector<double>& goodputs, TrafficMetrics& traffic) {
  const double sum = std::accumulate(goodputs.begin(), goodputs.end(), 0.0);
  if (sum == 0) return;
  const double square_sum =
      std::inner_product(goodputs.begin(), goodputs.end(), goodputs.begin(), 0.0);
  // Slowing the fastest subscribers raises it.
  traffic.own_values.emplace_back(make_run_metric("goodput_fairness", "Fairness of goodput",
                                                  MetricGroup::kSubscriber, Goal::kNone),
                                  sum * sum / (goodputs.size() * square_sum));
}

/// Reads the flows of one traffic table.
class TableSubscribers {
 public:
  TableSubscribers(const RunSnapshot& run, std::size_t table_index,
                   const std::vector<TimeNs>& gaps_ns)
      : catalog_(run.reader.get_catalog()),
        statistics_(run.statistics),
        table_index_(table_index),
        end_ns_(run.reader.get_manifest().committed_ns),
        gaps_ns_(gaps_ns) {}

  const Subscriptions& get_subscriptions() const { return subscriptions_; }

  void add_worst_subscribers(const Subscriptions& subscriptions, TrafficMetrics& traffic) const {
    std::vector<FlowQuantity> quantities = list_application_quantities();
    if (!table_.application)
      quantities = {make_delay(), make_loss(), make_goodput(), make_cumulative_goodput()};
    if (table_.measures_delivery_gaps) quantities.push_back(make_gap());
    for (const FlowQuantity& quantity : quantities) {
      if (quantity.metric.goal != Goal::kNone)
        add_worst_values(list_values(subscriptions, quantity), quantity.metric, traffic);
      if (!quantity.metric.recorded_key.empty()) add_weight(subscriptions, quantity, traffic);
    }
    add_fairness(list_values(subscriptions, make_goodput()), traffic);
  }

  /// The metrics of the flows of `subscriptions` together.
  void add_totals(const Subscriptions& subscriptions, TrafficMetrics& traffic) const {
    std::vector<FlowId> flows;
    for (const auto& [site, flow] : subscriptions) flows.push_back(flow);
    std::ranges::sort(flows);
    flows.erase(std::unique(flows.begin(), flows.end()), flows.end());
    const auto sum_flows = [&](const FlowQuantity& quantity) {
      Quotient sum;
      for (const FlowId flow : flows) sum.merge(quantity.read_flow(flow));
      return sum;
    };
    for (const FlowQuantity& quantity : {make_delay(), make_loss()}) {
      if (const Quotient sum = sum_flows(quantity); sum.weight > 0)
        traffic.values[&get_metric(quantity.metric.key)] = sum.amount / sum.weight;
    }
    std::vector<FlowQuantity> quantities = list_application_quantities();
    quantities.insert(quantities.end(), {make_goodput(), make_cumulative_goodput()});
    for (const FlowQuantity& quantity : quantities) {
      if (const Quotient sum = sum_flows(quantity); sum.weight > 0)
        traffic.own_values.emplace_back(quantity.metric, sum.amount / sum.weight);
    }
  }

 private:
  FlowQuantity make_delay() const {
    return {get_metric("delay_mean_ms"), [this](FlowId id) {
              const FlowStatistics& flow = statistics_.flows[id];
              return Quotient{static_cast<double>(flow.delay.sum_ns) / kMillisecond,
                              static_cast<double>(flow.count_measured_deliveries())};
            }};
  }

  FlowQuantity make_loss() const {
    return {get_metric("loss_percent"), [this](FlowId id) {
              const FlowStatistics& flow = statistics_.flows[id];
              const double drop_count = flow.count_measured_drops();
              return Quotient{100 * drop_count, drop_count + flow.count_measured_deliveries()};
            }};
  }

  Quotient read_goodput(FlowId id, bool includes_warmup_bytes) const {
    const FlowStatistics& counts = statistics_.flows[id];
    const Flow& flow = catalog_.flows[id];
    const TimeNs active_ns =
        std::min(flow.stop_ns, end_ns_) - std::max(flow.start_ns, catalog_.output.warmup_ns);
    if (active_ns <= 0) return {};
    std::uint64_t bytes = counts.count_arrived_goodput_bytes(table_.protocol);
    if (!includes_warmup_bytes) bytes -= std::min(bytes, counts.unmeasured_goodput_bytes);
    return {8e-6 * bytes, active_ns / 1e9};
  }

  FlowQuantity make_goodput() const {
    Metric metric = make_run_metric("flow_goodput_mbps", "Goodput of a flow",
                                    MetricGroup::kSubscriber, Goal::kHigher);
    metric.biases = {Bias::kWarmupBytes};
    return {metric, [this](FlowId id) { return read_goodput(id, false); }};
  }

  FlowQuantity make_cumulative_goodput() const {
    return {make_run_metric(make_goodput().metric.key + kCumulativeSuffix, "",
                            MetricGroup::kEvidence, Goal::kHigher),
            [this](FlowId id) { return read_goodput(id, true); }};
  }

  FlowQuantity make_gap() const {
    return {make_run_metric("longest_gap_ms", "Longest delivery gap", MetricGroup::kSubscriber,
                            Goal::kLower),
            [this](FlowId id) {
              return gaps_ns_[id] < 0 ? Quotient() : Quotient{gaps_ns_[id] / 1e6, 1};
            }};
  }

  /// Without totals, which grow with a subscriber's use.
  std::vector<FlowQuantity> list_application_quantities() const {
    static_assert(static_cast<int>(Goal::kHigher) == static_cast<int>(MetricGoal::kHigher) &&
                  static_cast<int>(Goal::kNone) == static_cast<int>(MetricGoal::kNone));
    std::vector<FlowQuantity> quantities;
    for (std::size_t index = 0; index < table_.get_metrics().size(); ++index) {
      const MetricDescription& metric = table_.get_metrics()[index];
      if (metric.kind == MetricKind::kTotal) continue;
      quantities.push_back(
          {make_application_metric(table_.application.value().name.value,
                                   get_flow_metric_key(metric), get_flow_metric_label(metric),
                                   static_cast<Goal>(metric.goal)),
           [this, index](FlowId id) {
             const MetricSum sum = layout_.get_sum(statistics_, table_index_, id, index);
             return Quotient{static_cast<double>(sum.amount), static_cast<double>(sum.weight)};
           }});
    }
    return quantities;
  }

  const Scenario& catalog_;
  const Statistics& statistics_;
  std::size_t table_index_;
  TimeNs end_ns_;
  const std::vector<TimeNs>& gaps_ns_;
  const TrafficTable& table_ = catalog_.traffic[table_index_];
  FlowMetricLayout layout_{catalog_};
  Subscriptions subscriptions_ = list_subscriptions(catalog_, table_);
};

}  // namespace

std::vector<NamedRegion> parse_named_regions(std::span<const std::string> texts) {
  std::vector<NamedRegion> regions;
  for (const std::string& text : texts) {
    const std::size_t separator = text.rfind('=');
    const std::string name = text.substr(0, separator);
    std::vector<std::string> fields;
    boost::split(fields, text.substr(separator + 1), boost::is_any_of(","));
    std::vector<double> numbers;
    numbers.reserve(fields.size());
    for (const std::string& field : fields)
      numbers.push_back(parse_decimal(std::string(trim_whitespace(field))).value_or(NAN));
    if (separator == text.npos || find_name_error(name) || numbers.size() != 3 ||
        !(std::abs(numbers[0]) <= 90 && std::abs(numbers[1]) <= 360 && numbers[2] >= 0 &&
          numbers[2] <= 1e6)) {
      throw InputError(
          "--region is {:?}, expected a name, a latitude, a longitude and a radius in km, as in "
          "Europe=48,10,1500",
          text);
    }
    if (std::ranges::count(regions, name, &NamedRegion::name) > 0)
      throw InputError("--region names {:?} twice", name);
    regions.push_back({name, {numbers[0], numbers[1], numbers[2]}});
  }
  return regions;
}

void add_subscriber_metrics(const RunSnapshot& snapshot, std::span<const NamedRegion> regions,
                            RunMetrics& run) {
  const Scenario& catalog = snapshot.reader.get_catalog();
  const std::vector<TimeNs> gaps_ns =
      find_longest_gaps(catalog, snapshot.statistics, snapshot.reader.get_manifest().committed_ns);
  for (std::size_t index = 0; index < catalog.traffic.size(); ++index) {
    const TableSubscribers table(snapshot, index, gaps_ns);
    table.add_worst_subscribers(table.get_subscriptions(), run.traffic.at(1 + index));
    for (const NamedRegion& region : regions) {
      Subscriptions subscriptions = table.get_subscriptions();
      std::erase_if(subscriptions, [&](const auto& subscription) {
        const Site& site = catalog.get_site(subscription.first);
        return !region.region.contains(site.latitude_deg, site.longitude_deg);
      });
      if (subscriptions.empty()) continue;
      TrafficMetrics traffic{
          .name = fmt::format("{} in {}", run.traffic[1 + index].name, region.name),
          .has_tcp = run.traffic[1 + index].has_tcp,
          .region = region.name};
      table.add_totals(subscriptions, traffic);
      table.add_worst_subscribers(subscriptions, traffic);
      run.traffic.push_back(std::move(traffic));
    }
  }
}

}  // namespace orbitwarp
