#include "cluster/client/run_fetch.h"

#include <iostream>
#include <set>

#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "base/tls/credentials.h"
#include "cluster/client/leader_connection.h"
#include "cluster/client/source_selector.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "cluster/protocol/object_download.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

constexpr unsigned kParallelDownloads = 8;

class RunFetch {
 public:
  RunFetch(LeaderConnection& leader, std::string run_id,
           const std::filesystem::path& output_directory, FetchMode mode, bool includes_checkpoints)
      : leader_(leader),
        run_id_(std::move(run_id)),
        mode_(mode),
        directory_(output_directory),
        includes_checkpoints_(includes_checkpoints || has_kept_checkpoints()) {}

  TimeNs fetch_run() {
    for (bool is_complete = false; !is_complete;) {
      // The timeout for retries starts again after an attempt that made progress.
      retry_while_unavailable([&] {
        const std::size_t previous_count = leading_trace_count_;
        try {
          download_output();
          is_complete = true;
        } catch (const UnavailableError&) {
          if (leading_trace_count_ <= previous_count) throw;
        }
      });
    }
    directory_.commit_manifest(output_.manifest, source_run_);
    directory_.remove_unreferenced_files(output_.manifest);
    directory_.write_summary(output_.manifest.execution);
    if (output_.profile) directory_.write_profile(*output_.profile);
    return output_.manifest.committed_ns;
  }

 private:
  bool has_kept_checkpoints() const {
    try {
      return !directory_.find_manifest().value_or(Manifest()).kept_checkpoints.empty();
    } catch (const Error&) {
      // prepare_directory replaces or reports a corrupt manifest.
      return false;
    }
  }

  void download_output() {
    output_ = leader_.call_leader(
        LocateOutputRequest{run_id_, includes_checkpoints_}, {},
        [](const std::string& reason) { std::cerr << "waiting to fetch: " + reason + "\n"; });
    if (!is_directory_prepared_) prepare_directory();
    is_directory_prepared_ = true;
    // The next commits of a running run supersede its statistics, so nothing may delay them.
    const std::span<const LocatedObject> objects = output_.objects;
    const std::size_t statistics_count = output_.manifest.statistics.size();
    run_in_parallel(statistics_count, std::max<std::size_t>(statistics_count, 1),
                    [&](std::size_t index, unsigned) { download_object(objects[index]); });
    download_inputs();
    download_traces(objects.subspan(statistics_count));
  }

  void prepare_directory() const {
    const Manifest& fetched = output_.manifest;
    std::optional<Manifest> existing;
    try {
      existing = directory_.find_manifest();
      if (!existing) {
        directory_.check_unused();
        directory_.commit_manifest({.model_version = fetched.model_version,
                                    .duration_ns = fetched.duration_ns,
                                    .inputs = fetched.inputs});
      }
    } catch (const Error&) {
      // The fetch replaces a corrupt or missing manifest of the same run.
      if (!has_fetched_trace()) throw;
    }
    if (existing && !can_replace(*existing)) {
      throw InputError("{} holds another run; choose another --output",
                       directory_.get_path().string());
    }
    directory_.write_inputs({});
  }

  bool can_replace(const Manifest& existing) const {
    const Manifest& fetched = output_.manifest;
    if (existing.inputs != fetched.inputs || existing.committed_ns > fetched.committed_ns)
      return false;
    if (mode_ == FetchMode::kReplaceEqualInputs || existing.committed_ns == 0) return true;
    if (!existing.checkpoints.empty()) return false;
    // A recomputation renames the traces, and releases up to 0.3.0 recorded no source.
    return read_source_run(directory_.get_path()) == source_run_ || has_fetched_trace();
  }

  /// The name of a trace has a nonce, so no other run has it.
  bool has_fetched_trace() const {
    return std::ranges::any_of(output_.manifest.segments, [&](const Segment& segment) {
      return std::ranges::any_of(segment.traces, [&](const ObjectInfo& trace) {
        return exists(directory_.get_object_directory() / trace.name);
      });
    });
  }

  void download_inputs() {
    if (std::ranges::all_of(output_.manifest.inputs, [&](const ObjectInfo& input) {
          return is_object_intact(directory_.get_input_directory(), input);
        }))
      return;
    sources_.try_sources(output_.input_bundle, [&](const LocatedObject& located) {
      directory_.write_inputs(
          decode_input_bundle(download_bytes(leader_.get_clients(), run_id_, located)));
    });
  }

  void download_traces(std::span<const LocatedObject> traces) {
    std::vector<std::uint8_t> is_downloaded(traces.size());
    try {
      run_in_parallel(traces.size(), kParallelDownloads, [&](std::size_t index, unsigned) {
        download_object(traces[index]);
        is_downloaded[index] = 1;
      });
    } catch (const UnavailableError&) {
      leading_trace_count_ = std::max<std::size_t>(
          leading_trace_count_, std::ranges::find(is_downloaded, 0) - is_downloaded.begin());
      throw;
    }
  }

  void download_object(const LocatedObject& object) {
    // Verifying the files of an earlier fetch needs no request.
    leader_.check_interruption();
    if (const std::scoped_lock lock(mutex_); downloaded_names_.contains(object.object.name)) return;
    sources_.try_sources(object, [&](const LocatedObject& located) {
      download_file(leader_.get_clients(), run_id_, located, directory_.get_object_directory(),
                    /*max_stripe_count=*/1);
    });
    const std::scoped_lock lock(mutex_);
    downloaded_names_.insert(object.object.name);
  }

  LeaderConnection& leader_;
  const std::string run_id_;
  /// Runs with one idempotency key have the same id on all clusters.
  const std::string source_run_ = fmt::format(
      "{}/{}", read_cluster_id(leader_.get_cluster().get_credentials_directory()), run_id_);
  const FetchMode mode_;
  const RunDirectory directory_;
  const bool includes_checkpoints_;
  SourceSelector sources_;
  SavedOutput output_;
  bool is_directory_prepared_ = false;
  /// The most traces that an attempt had downloaded before its first missing one.
  std::size_t leading_trace_count_ = 0;
  std::mutex mutex_;
  std::set<std::string> downloaded_names_;
};

}  // namespace

TimeNs download_run(LeaderConnection& leader, const std::string& run_id,
                    const std::filesystem::path& output_directory, FetchMode mode,
                    bool includes_checkpoints) {
  return RunFetch(leader, run_id, output_directory, mode, includes_checkpoints).fetch_run();
}

}  // namespace orbitwarp
