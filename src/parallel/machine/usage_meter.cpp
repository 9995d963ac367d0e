#include "parallel/machine/usage_meter.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <charconv>
#include <ctime>
#include <thread>

namespace orbitwarp {
namespace {

using enum TimeCategory;

constexpr double kTickIntervalS = 0.01;
/// A tick that is later than this means that no process of the machine ran.
constexpr double kMinPauseS = 0.015;
constexpr double kMinSampleIntervalS = 0.1;
/// A worker's sample takes about 10 microseconds.
constexpr double kSampleIntervalPerWorkerS = 3e-3;

std::optional<double> read_cpu_time_s(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

/// Invalid if the process has ended, or the kernel lacks CONFIG_SCHED_INFO.
FileDescriptor open_scheduler_statistics(std::string_view process) {
  return FileDescriptor(
      open(fmt::format("/proc/{}/schedstat", process).c_str(), O_RDONLY | O_CLOEXEC));
}

/// The second field of the file.
std::optional<double> read_run_delay_s(const FileDescriptor& scheduler_statistics) {
  std::array<char, 64> text{};
  if (pread(scheduler_statistics.get(), text.data(), text.size(), 0) <= 0) return std::nullopt;
  const char* const separator = std::ranges::find(text, ' ');
  std::uint64_t delay_ns = 0;
  if (separator != text.end()) std::from_chars(separator + 1, text.end(), delay_ns);
  return static_cast<double>(delay_ns) / 1e9;
}

WorkerCounts read_thread_times(const ThreadTimes& times) {
  const std::int64_t now_ns = read_clock_ns();
  const auto read_seconds = [&](const TimeCounter& counter) {
    return static_cast<double>(counter.get_total_ns(now_ns)) / 1e9;
  };
  WorkerCounts counts{.wall_s = static_cast<double>(now_ns) / 1e9,
                      .asleep_s = read_seconds(times.asleep),
                      .wakeup_delay_s = read_seconds(times.wakeup_delay),
                      .polling_gaps_s = read_seconds(times.polling_gaps)};
  std::ranges::transform(times.categories, counts.categories.seconds.begin(), read_seconds);
  counts.peers_s.reserve(times.peers.size());
  for (const TimeCounter& peer : times.peers)
    counts.categories[kWaitingForMachines] += counts.peers_s.emplace_back(read_seconds(peer));
  return counts;
}

}  // namespace

UsageMeter::UsageMeter(const MachineContext& machine, const WorkersStarted& workers,
                       double start_time_s, double loaded_time_s)
    : machine_(machine),
      core_count_(
          std::min(machine.settings.core_count, machine.settings.layout.get_worker_count())),
      sample_time_s_(loaded_time_s) {
  for (const std::vector<int>& pids : {workers.worker_pids, workers.replica_pids}) {
    for (const int pid : pids) workers_.push_back({pid, {.wall_s = read_clock_s()}});
  }
  usage_.wall_s = usage_.busiest_worker[kLoading] = loaded_time_s - start_time_s;
  usage_.core_s = usage_.wall_s * core_count_;
  usage_.workers[kLoading] = usage_.wall_s * machine.settings.layout.owner_count;
}

void UsageMeter::sample_periodically() {
  const double sample_interval_s =
      std::max(kMinSampleIntervalS, kSampleIntervalPerWorkerS * workers_.size());
  std::unique_lock lock(mutex_);
  scheduler_statistics_ = open_scheduler_statistics("thread-self");
  for (;;) {
    detect_pause();
    if (tick_time_s_ - sample_time_s_ >= sample_interval_s) take_sample();
    lock.unlock();
    std::this_thread::sleep_for(std::chrono::duration<double>(kTickIntervalS));
    lock.lock();
  }
}

MachineUsage UsageMeter::get_usage() const {
  const std::scoped_lock lock(mutex_);
  return usage_;
}

void UsageMeter::reset_usage() {
  const std::scoped_lock lock(mutex_);
  take_sample();
  usage_ = {};
}

MachineUsage UsageMeter::sample_usage() {
  const std::scoped_lock lock(mutex_);
  detect_pause();
  take_sample();
  return usage_;
}

void UsageMeter::detect_pause() {
  const double now_s = read_clock_s();
  const double run_delay_s = read_run_delay_s(scheduler_statistics_).value_or(0);
  const double gap_s = now_s - std::exchange(tick_time_s_, now_s) -
                       (run_delay_s - std::exchange(tick_run_delay_s_, run_delay_s));
  // On average, a pause begins in the middle of a tick's sleep.
  if (gap_s > kTickIntervalS + kMinPauseS) pause_s_ += gap_s - kTickIntervalS / 2;
}

void UsageMeter::take_sample() {
  const CategoryTimes planner_shares = sample_planner();
  CategoryTimes busiest_worker;
  std::vector<double> peers_s(machine_.settings.layout.machine_count);
  usage_.packet_events = 0;
  for (PartitionIndex index = 0; index < workers_.size(); ++index) {
    WorkerCounts interval = sample_worker(index);
    CategoryTimes& times = interval.categories;
    times.add_times(planner_shares, std::exchange(times[kPlanning], 0));
    usage_.workers.add_times(times);
    if (times.get_occupied_s() >= busiest_worker.get_occupied_s()) busiest_worker = times;
    std::ranges::transform(peers_s, interval.peers_s, peers_s.begin(), std::plus());
    if (index < machine_.settings.layout.owner_count)
      usage_.packet_events += machine_.bus.get_progress(index).packet_events;
  }
  usage_.busiest_worker.add_times(busiest_worker);
  for (std::size_t machine = 0; machine < peers_s.size(); ++machine) {
    if (peers_s[machine] <= 0) continue;
    double& waiting_s = usage_.waiting_by_peer_s[machine_.settings.job.machines[machine].name];
    waiting_s = round_to_microseconds(waiting_s + peers_s[machine]);
  }
  usage_.wall_s += tick_time_s_ - std::exchange(sample_time_s_, tick_time_s_);
  usage_.core_s = usage_.wall_s * core_count_;
  usage_.machine_process_cpu_s = read_cpu_time_s(0).value_or(0);
  pause_s_ = 0;
}

CategoryTimes UsageMeter::sample_planner() {
  const WorkerCounts counts = read_thread_times(machine_.bus.get_planner_times());
  const WorkerCounts interval = counts.subtract_counts(std::exchange(planner_counts_, counts));
  CategoryTimes times = interval.categories;
  // The planner sleeps only while it waits for the workers.
  times[kPlanning] = std::max(times[kPlanning] - interval.asleep_s, 1e-9);
  usage_.planner_s += times[kPlanning];
  CategoryTimes shares;
  shares.add_times(times, 1 / times.get_total_s());
  return shares;
}

WorkerCounts UsageMeter::sample_worker(PartitionIndex index) {
  SampledWorker& worker = workers_[index];
  WorkerCounts counts = read_thread_times(machine_.bus.get_worker_times(index));
  const std::optional<double> cpu_s = read_cpu_time_s(worker.pid);
  counts.cpu_s = cpu_s.value_or(worker.counts.cpu_s);
  counts.run_delay_s = read_run_delay_s(open_scheduler_statistics(std::to_string(worker.pid)))
                           .value_or(worker.counts.run_delay_s);
  WorkerCounts interval = counts.subtract_counts(worker.counts);
  worker.counts = std::move(counts);
  // A worker that has finished no longer runs, or no longer exists.
  interval.wall_s = std::min(interval.wall_s, interval.categories.get_total_s());
  if (cpu_s) worker.attribution.attribute_stalls(interval, pause_s_);
  return interval;
}

}  // namespace orbitwarp
