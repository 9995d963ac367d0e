#include "tools/explain/worst_interval.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>

namespace orbitwarp {
namespace {

Epoch find_worst_epoch(const Statistics& statistics, EpochRange epochs) {
  const auto get_score = [](const EpochStatistics& epoch) {
    return std::pair(epoch.packets_dropped,
                     epoch.delay_sum_ns / std::max<std::uint64_t>(
                                              epoch.packets_delivered - epoch.acks_delivered, 1));
  };
  const auto rows = std::span(statistics.epochs).subspan(epochs.first, epochs.end - epochs.first);
  return epochs.first + (std::ranges::max_element(rows, {}, get_score) - rows.begin());
}

std::string quote_argument(std::string text) {
  if (text.starts_with('-')) text.insert(0, "./");
  const auto is_plain = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("_-./").find(character) != std::string_view::npos;
  };
  if (std::ranges::all_of(text, is_plain)) return text;
  return '\'' + boost::replace_all_copy(text, "'", "'\\''") + '\'';
}

}  // namespace

std::optional<WorstInterval> find_worst_interval(const RunSnapshot& run, EpochRange epochs,
                                                 std::optional<FlowId> flow) {
  const RunReader& reader = run.reader;
  if (epochs.first >= epochs.end || reader.get_replay_filter()) return std::nullopt;
  const Epoch epoch = find_worst_epoch(run.statistics, epochs);
  // By second: the drops and the longest delay.
  std::map<TimeNs, std::pair<std::uint64_t, TimeNs>> scores;
  scores[reader.get_saved_boundary_ns(epoch) / kSecond] = {};
  auto rows = flow ? reader.read_rows<PacketRecord>(epochs, {*flow, *flow + 1})
                   : reader.read_rows<PacketRecord>({epoch, epoch + 1});
  for (; rows.has_row(); rows.advance()) {
    const PacketRecord& packet = rows.get_row();
    auto& [drop_count, max_delay_ns] = scores[packet.ended_ns / kSecond];
    drop_count += packet.outcome == Outcome::kDelivered ? 0 : 1;
    max_delay_ns = std::max(max_delay_ns, packet.ended_ns - packet.created_ns);
  }
  const TimeNs from_ns = kSecond * std::ranges::max_element(scores, {}, [](const auto& entry) {
                                     return entry.second;
                                   })->first;
  return WorstInterval{from_ns, std::min(from_ns + kSecond, reader.get_manifest().committed_ns),
                       flow};
}

std::string format_replay_command(const std::filesystem::path& directory,
                                  const WorstInterval& interval) {
  const double from_s = static_cast<double>(interval.from_ns) / kSecond;
  return fmt::format("orbitwarp replay {} --from-s {} --to-s {}{} --output replay-{}",
                     quote_argument(directory), from_s,
                     static_cast<double>(interval.to_ns) / kSecond,
                     interval.flow ? fmt::format(" --flow {}", *interval.flow) : "", from_s);
}

}  // namespace orbitwarp
