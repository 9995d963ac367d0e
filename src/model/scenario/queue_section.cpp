// The keys of docs/queue-disciplines.md.
#include <set>

#include "model/scenario/limits.h"
#include "model/scenario/sections.h"

namespace orbitwarp {
namespace {

constexpr std::array<std::string_view, 5> kOptionKeys = {
    "queue_target_ms", "queue_interval_ms", "queue_ecn", "queue_flows", "queue_quantum_bytes"};

/// Reads the queues of one table of links, whose keys the table of a direction may replace.
class QueueReader {
 public:
  explicit QueueReader(const TableReader& links) : links_(links) {}

  /// `own` is the table of a direction, or that of the links.
  QueueSettings read_settings(const TableReader& own) {
    const TableReader& selecting = &own != &links_ && own.read_presence("queue") ? own : links_;
    QueueSettings settings;
    settings.discipline = selecting.read_choice<QueueDiscipline>(
        "queue", {"drop_tail", "drop_front", "codel", "fq_codel", "priority"}, "drop_tail");
    if (!settings.has_codel()) return settings;
    const auto select_table = [&](std::string_view key) -> const TableReader& {
      const TableReader& table = own.has_key(key) ? own : links_.has_key(key) ? links_ : selecting;
      used_keys_.insert(table.locate_key(key));
      return table;
    };
    const auto read_time = [&](std::string_view key, TimeNs default_ns) {
      return select_table(key).read_time(key, {kMicrosecond, kMaxFixedDelayNs}, default_ns);
    };
    const auto read_integer = [&](std::string_view key, ValueRange<std::int64_t> range,
                                  std::int64_t default_value) {
      return select_table(key).read_integer(key, range, default_value);
    };
    settings.target_ns = read_time("queue_target_ms", settings.target_ns);
    settings.interval_ns = read_time("queue_interval_ms", settings.interval_ns);
    settings.marks_ecn = select_table("queue_ecn").read_boolean("queue_ecn", settings.marks_ecn);
    if (settings.discipline != QueueDiscipline::kFqCodel) return settings;
    settings.flow_queue_count = read_integer("queue_flows", {1, 65'536}, settings.flow_queue_count);
    settings.quantum_bytes =
        read_integer("queue_quantum_bytes", {256, 1 << 20}, settings.quantum_bytes);
    return settings;
  }

  /// Follows read_settings for all queues that `table` applies to.
  void warn_about_unused_options(const TableReader& table) const {
    for (const std::string_view key : kOptionKeys) {
      if (!used_keys_.contains(table.locate_key(key)))
        table.warn_unused({key}, "with this queue, or where both directions replace it");
    }
  }

 private:
  const TableReader& links_;
  /// By their locations.
  std::set<std::string> used_keys_;
};

}  // namespace

std::vector<std::string> add_queue_keys(std::vector<std::string> keys) {
  keys.emplace_back("queue");
  keys.insert(keys.end(), kOptionKeys.begin(), kOptionKeys.end());
  return keys;
}

QueueSettings read_queue_settings(const TableReader& table) {
  QueueReader reader(table);
  const QueueSettings settings = reader.read_settings(table);
  reader.warn_about_unused_options(table);
  return settings;
}

ByDirection<QueueSettings> read_ground_queues(const TableReader& table) {
  QueueReader reader(table);
  ByDirection<QueueSettings> queues;
  int replaced_count = 0;
  for (const auto& [direction, key] : {std::pair(kUplink, "uplink"), {kDownlink, "downlink"}}) {
    if (!table.read_presence(key)) {
      queues[direction] = reader.read_settings(table);
      continue;
    }
    const TableReader own = table.read_table(key);
    queues[direction] = reader.read_settings(own);
    reader.warn_about_unused_options(own);
    replaced_count += own.read_presence("queue") ? 1 : 0;
  }
  if (replaced_count == 2) table.warn_unused({"queue"}, "because both directions have a queue");
  reader.warn_about_unused_options(table);
  return queues;
}

}  // namespace orbitwarp
