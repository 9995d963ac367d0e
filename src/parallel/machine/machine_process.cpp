#include "parallel/machine/machine_process.h"

#include <malloc.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/storage/disk_reserve.h"
#include "parallel/machine/epoch_pipeline.h"
#include "parallel/machine/worker_pool.h"
#include "parallel/policy/policy_schemes.h"

namespace orbitwarp {
namespace {

using namespace std::chrono_literals;

constexpr auto kHeartbeatInterval = 100ms;
constexpr auto kPeerHeartbeatTimeout = 1500ms;

/// Never destroyed: its threads run until the process exits.
class MachineProcess {
 public:
  [[noreturn]] void serve_job() {
    catch_failure([this] {
      load_job();
      start_workers();
      start_threads();
    });
    while (!control_.is_closed()) {
      supervise();
      const std::optional<std::string> line = control_.read_line(kHeartbeatInterval);
      if (line && collector_) handle_line(*line);
      if (final_job_ && is_standing_by_) catch_failure([this] { take_over(); });
    }
    workers_.reset();
    _exit(EXIT_SUCCESS);
  }

 private:
  void handle_line(const std::string& line) {
    if (line == kCheckpointRequestLine) {
      collector_->request_checkpoint();
    } else if (line.starts_with('{')) {
      final_job_ = decode_machine_job(line);
    } else {
      collector_->acknowledge_commit(std::stoll(line));
    }
  }

  void load_job() {
    std::optional<std::string> line;
    while (!line && !control_.is_closed()) line = control_.read_line(kHeartbeatInterval);
    if (!line) throw Error("the control socket closed before a job arrived");
    const MachineJob job = decode_machine_job(*line);
    // Only the job of a node has credentials.
    if (!job.credentials_directory.empty()) enable_disk_reserve();
    if (job.is_episode()) register_policy_schemes();
    auto loading =
        std::async(std::launch::async, [&] { return std::make_unique<MachineContext>(job); });
    while (loading.wait_for(kHeartbeatInterval) != std::future_status::ready) {
      control_.send_report(Heartbeat{.clock_s = read_clock_s()});
    }
    machine_ = loading.get();
  }

  void start_workers() {
    plans_.emplace(*machine_);
    stage_arenas_.emplace(*machine_);
    loaded_s_ = read_clock_s();
    workers_.emplace(*machine_);
    for (std::uint32_t index = 0; index < machine_->settings.layout.get_worker_count(); ++index) {
      workers_->start_worker();
      if (index % 32 == 31) control_.send_report(Heartbeat{.clock_s = read_clock_s()});
    }
    control_.send_report(workers_->get_process_ids());
  }

  void start_threads() {
    usage_meter_.emplace(*machine_, workers_->get_process_ids(), start_s_, loaded_s_);
    start_thread([this] { usage_meter_->sample_periodically(); });
    collector_.emplace(*machine_, control_, *usage_meter_);
    start_thread([this] { collector_->receive_frames(); });
    start_thread([this] {
      collector_->finish_segments();
      is_job_complete_ = true;
    });
    if (machine_->settings.layout.machine_count > 1) {
      relay_.emplace(machine_->settings, machine_->bus);
      start_thread([this] { relay_->forward_frames(); });
    }
    if (!machine_->settings.job.is_standby) return start_execution();
    start_thread([this] {
      plans_->replace_planner();
      create_pipeline();
      pipeline_->plan_first_epoch();
      is_standing_by_ = true;
    });
  }

  void create_pipeline() {
    pipeline_.emplace(*machine_, *plans_, *stage_arenas_, *collector_, relay_ ? &*relay_ : nullptr);
  }

  /// No other thread reads the start of the job at this time.
  void take_over() {
    machine_->settings.take_over(*std::exchange(final_job_, std::nullopt));
    loaded_s_ = read_clock_s();
    usage_meter_->reset_usage();
    start_execution();
  }

  void start_execution() {
    start_thread([this] { collector_->merge_stages(); });
    start_thread([this] {
      start_thread_timer(machine_->bus.get_planner_times());
      set_time_category(TimeCategory::kPlanning);
      if (pipeline_ && !pipeline_->is_first_plan_current()) {
        pipeline_.reset();
        plans_->replace_planner();
      }
      if (!pipeline_) create_pipeline();
      pipeline_->run_epochs();
      pipeline_.reset();
      set_thread_idle();
    });
  }

  void start_thread(std::function<void()> body) {
    std::thread([this, body = std::move(body)] { catch_failure(body); }).detach();
  }

  void catch_failure(const std::function<void()>& body) {
    try {
      body();
    } catch (const std::exception& error) {
      const std::scoped_lock lock(failure_mutex_);
      if (!failure_) {
        failure_ = {classify_exception(error),
                    std::string(std::string_view(error.what()).substr(0, kMaxFailureMessageBytes))};
        if (const auto* loss = dynamic_cast<const PeerLostError*>(&error))
          failure_->lost_machine = loss->machine;
      }
    }
  }

  void supervise() {
    const std::scoped_lock lock(failure_mutex_);
    if (!failure_) failure_ = workers_->poll_workers();
    // Peers close their connections after the last commit, which is no failure.
    if (failure_ && !is_failure_reported_ && !is_job_complete_) {
      workers_.reset();
      control_.send_report(*failure_);
      is_failure_reported_ = true;
    }
    control_.send_report(make_heartbeat());
  }

  Heartbeat make_heartbeat() const {
    if (!workers_) return {.clock_s = read_clock_s()};
    const MachineBus& bus = machine_->bus;
    Heartbeat heartbeat{.simulated_ns = std::max(machine_->settings.start_ns,
                                                 get_promised_time_ns(bus.get_owner_promise())),
                        .unresponsive_pids = workers_->list_paused_workers(),
                        .clock_s = read_clock_s(),
                        .loaded_s = loaded_s_};
    for (PartitionIndex worker = 0; worker < bus.get_layout().owner_count; ++worker) {
      heartbeat.packet_events += bus.get_progress(worker).packet_events;
    }
    if (machine_->settings.job.is_standby) {
      // The monitor of the final job must not mistake these for its own.
      heartbeat.loaded_s.reset();
      heartbeat.is_standing_by = is_standing_by_;
    } else if (collector_) {
      heartbeat.mode = collector_->get_mode();
      heartbeat.planned_s = collector_->get_planned_s();
      // The time after the last segment is no part of the job.
      if (!is_job_complete_) heartbeat.usage = usage_meter_->get_usage();
    }
    if (relay_ && !is_job_complete_) {
      heartbeat.unresponsive_machines =
          relay_->get_mesh().find_unresponsive_peers(kPeerHeartbeatTimeout);
      heartbeat.is_connected = relay_->get_mesh().is_connected();
      heartbeat.lost_copies = relay_->get_mesh().list_lost_copies();
    }
    return heartbeat;
  }

  const double start_s_ = read_clock_s();
  double loaded_s_ = 0;
  ControlChannel control_;
  std::unique_ptr<MachineContext> machine_;
  std::optional<PlanSequence> plans_;
  std::optional<StageArenas> stage_arenas_;
  std::optional<WorkerPool> workers_;
  std::optional<UsageMeter> usage_meter_;
  std::optional<Collector> collector_;
  std::optional<Relay> relay_;
  /// Only the planner thread uses it.
  std::optional<EpochPipeline> pipeline_;
  /// A standby's planner thread has ended.
  std::atomic<bool> is_standing_by_ = false;
  /// From its arrival until the takeover.
  std::optional<MachineJob> final_job_;

  std::atomic<bool> is_job_complete_ = false;
  std::mutex failure_mutex_;
  std::optional<MachineFailed> failure_;
  bool is_failure_reported_ = false;
};

}  // namespace

void run_machine_process() {
  std::signal(SIGPIPE, SIG_IGN);
  // Each epoch allocates the same large buffers again. Keeping them spares their page faults.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  MachineProcess().serve_job();
}

}  // namespace orbitwarp
