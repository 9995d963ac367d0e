// Forged records pass through the real recorder, so their checksums and digests are valid.
#include "tools/verify/verify.h"

#include <gmock/gmock.h>

#include "base/storage/object_file.h"
#include "base/temporary_directory.h"
#include "base/version.h"
#include "model/orbit/ephemeris.h"
#include "model/scenario/loader.h"
#include "results/statistics/epoch_recorder.h"
#include "results/statistics/run_statistics.h"
#include "results/trace/topology_blocks.h"
#include "run/run_directory.h"
#include "tools/verify/path_checker.h"

namespace orbitwarp {
namespace {

/// Satellite 0 is above both terminals, which are nodes 2 and 3. Satellite 1 is behind the Earth.
constexpr ByteView kScenario = R"(
duration_s = 1
epoch_s = 1
shells = [{planes = 1, satellites_per_plane = 2, altitude_km = 1000, inclination_deg = 0}]
terminals = {file = "sites.csv", uplink_mbps = 8, downlink_mbps = 8}
traffic = [{name = "pair", pattern = "pairs", pairs = [["a", "b"]], rate_pps = 1}]
output = {hop_sample = 1}
)";
constexpr std::uint16_t kPacketBytes = 1000;
constexpr TimeNs kSerializationNs = kMillisecond;

class VerifyTest : public testing::Test {
 protected:
  VerifyTest() {
    write_file_durably(path_ / "sites.csv", "name,latitude_deg,longitude_deg\na,0,0\nb,1,1\n");
    write_file_durably(path_ / "scenario.toml", kScenario);
    loaded_ = load_scenario(path_ / "scenario.toml");
    add_hop(2, 0, 0, kSerializationNs);
    add_hop(0, 3, hops_[0].arrive_ns, kSerializationNs);
  }

  void add_hop(NodeId from_node, NodeId to_node, TimeNs enqueue_ns, TimeNs sojourn_ns) {
    const TimeNs send_ns = enqueue_ns + sojourn_ns;
    const TimeNs delay_ns = Ephemeris(loaded_.scenario).get_delay_ns(from_node, to_node, send_ns);
    hops_.push_back({0, enqueue_ns, send_ns, send_ns + delay_ns, 0, from_node, to_node,
                     kPacketBytes, static_cast<std::uint8_t>(hops_.size())});
  }

  void replace_last_hop(TimeNs gap_ns, TimeNs sojourn_ns) {
    hops_.pop_back();
    add_hop(0, 3, hops_[0].arrive_ns + gap_ns, sojourn_ns);
  }

  ObjectInfo write_object(const char* directory, const std::string& name, ByteView content) {
    std::filesystem::create_directories(path_ / directory);
    ObjectWriter writer(path_ / directory, name);
    writer.append(content);
    return writer.finish();
  }

  Bytes record_epoch(Bytes& trace) {
    EpochRecorder recorder(loaded_.scenario, [&](ByteView block) { trace.append(block); });
    recorder.begin_epoch(0);
    for (const HopRecord& hop : hops_) recorder.record_hop(hop, true);
    const TimeNs ended_ns = hops_.back().arrive_ns;
    std::array ends = {PacketEnd{
        .ended_ns = ended_ns, .last_node = 3, .size_bytes = kPacketBytes, .hop_count = 2}};
    recorder.record_packet_ends(ends, 0);
    recorder.save_packet_rows(ends);
    FlowReceiver receiver;
    receiver.add_delivery(0, ended_ns, kPacketBytes);
    recorder.record_creations(0, 0, 0, packets_created_);
    recorder.record_deliveries(0, 0, 0, receiver);
    return recorder.finish_epoch(0);
  }

  void write_run() {
    Bytes trace = encode_catalog_block(loaded_.scenario) + encode_link_block(0, links_);
    const Bytes worker_epoch = record_epoch(trace);
    const std::uint64_t digest = WorkerEpoch(worker_epoch).digest;
    const Bytes statistics =
        Bytes(WorkerEpoch(worker_epoch).statistics) +
        encode_machine_epoch(0, {}, {.links = 2, .links_added = 2, .nodes_changed = 3});
    Manifest manifest{
        .model_version = model_version_, .committed_ns = kSecond, .duration_ns = kSecond};
    for (const auto& [name, content] : loaded_.bundle) {
      manifest.inputs.push_back(write_object(kInputDirectoryName, name, content));
    }
    manifest.segments = {{0, 1, digest, {write_object(kObjectDirectoryName, "trace", trace)}}};
    manifest.statistics = {write_object(kObjectDirectoryName, "statistics", statistics)};
    write_manifest(path_, manifest);
    RunDirectory(path_).write_summary({});
  }

  /// Writes the run, and passes a checker of its first epoch.
  void use_checker(const std::function<void(PathChecker&)>& check) {
    write_run();
    const RunReader reader(path_);
    const Ephemeris ephemeris(loaded_.scenario);
    const Statistics statistics = reader.read_statistics();
    const VerificationContext context{reader, loaded_.scenario, ephemeris, statistics, 1};
    PathChecker checker(context);
    checker.begin_epoch(0, /*checks_hops=*/true);
    check(checker);
  }

  void expect_violation(const char* message) {
    if (!std::filesystem::exists(path_ / kManifestFileName)) write_run();
    EXPECT_THAT([&] { verify_run(path_, 2); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(message)));
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path();
  int model_version_ = kModelVersion;
  LoadedScenario loaded_;
  std::vector<LinkEnds> links_ = {{0, 2}, {0, 3}};
  std::vector<HopRecord> hops_;
  std::uint64_t packets_created_ = 1;
};

TEST_F(VerifyTest, AcceptsDelayWithinTolerance) {
  hops_[1].arrive_ns += 9;
  write_run();
  EXPECT_EQ(verify_run(path_, 2).saved_hops, 2);
}

TEST_F(VerifyTest, RejectsWrongPropagationDelay) {
  hops_[1].arrive_ns += 11;
  expect_violation("propagation delay");
}

TEST_F(VerifyTest, ChecksDelayAndSizeOnALinkWithEarlierHops) {
  use_checker([&](PathChecker& checker) {
    const auto check_hop = [&](TimeNs delay_error_ns, std::uint16_t size_bytes) {
      HopRecord hop = hops_[0];
      hop.arrive_ns += delay_error_ns;
      hop.size_bytes = size_bytes;
      PacketPath path;
      checker.check_hop(hop, path);
    };
    for (TimeNs error_ns = -9; error_ns <= 9; ++error_ns)
      EXPECT_NO_THROW(check_hop(error_ns, kPacketBytes));
    EXPECT_THROW(check_hop(11, kPacketBytes), Error);
    EXPECT_THROW(check_hop(-11, kPacketBytes), Error);
    EXPECT_THROW(check_hop(0, kPacketBytes + 1), Error);
  });
}

TEST_F(VerifyTest, RejectsHopWithoutLink) {
  hops_[0].to_node = hops_[1].from_node = 1;
  expect_violation("link does not exist");
}

TEST_F(VerifyTest, RejectsHopOnFailedLink) {
  loaded_ = load_scenario(path_ / "scenario.toml", {"failures=[{links=[[3,0]], detection_s=1}]"});
  expect_violation("the link is failed");
}

TEST_F(VerifyTest, RejectsLinkWithDetectedFailure) {
  // The plan of epoch 0 knows no failure in later versions.
  model_version_ = 4;
  loaded_ = load_scenario(path_ / "scenario.toml", {"failures=[{links=[[3,0]]}]"});
  expect_violation("despite a detected failure");
}

TEST_F(VerifyTest, RejectsShortSerialization) {
  replace_last_hop(0, kSerializationNs - 1);
  expect_violation("serialization time");
}

TEST_F(VerifyTest, RejectsOverlongQueue) {
  replace_last_hop(0, 151 * kSerializationNs + 1);
  expect_violation("queue_bytes");
}

TEST_F(VerifyTest, RejectsOverlongFifoWithADiscipline) {
  loaded_ = load_scenario(path_ / "scenario.toml", {"terminals.queue=codel"});
  replace_last_hop(0, 160 * kSerializationNs + 1);
  expect_violation("queue_bytes");
}

TEST_F(VerifyTest, RejectsAqmDropAtANodeWithoutCodel) {
  loaded_ = load_scenario(path_ / "scenario.toml", {"terminals.uplink.queue=codel"});
  use_checker([&](PathChecker& checker) {
    PacketRecord packet{.last_node = 2, .size_bytes = kPacketBytes, .outcome = Outcome::kAqmDrop};
    EXPECT_NO_THROW(checker.check_packet(packet));
    packet.last_node = 0;
    EXPECT_THROW(checker.check_packet(packet), Error);
  });
}

TEST_F(VerifyTest, RejectsGapBetweenHops) {
  replace_last_hop(1, kSerializationNs);
  expect_violation("does not continue");
}

TEST_F(VerifyTest, RejectsMissingHop) {
  hops_.erase(hops_.begin());
  expect_violation("is missing");
}

TEST_F(VerifyTest, RejectsLinkThroughTheEarth) {
  links_[1] = {1, 3};
  expect_violation("min_elevation_deg");
}

TEST_F(VerifyTest, RejectsLinkTowardTheGeostationaryArc) {
  loaded_ = load_scenario(path_ / "scenario.toml", {"terminals.gso_avoidance_deg=5"});
  expect_violation("gso_avoidance_deg");
}

TEST_F(VerifyTest, RejectsLostPacket) {
  packets_created_ = 2;
  expect_violation("not conserved");
}

TEST_F(VerifyTest, RejectsEditedStatisticsFile) {
  write_run();
  write_file_durably(path_ / "stats/flows.csv", read_file(path_ / "stats/flows.csv") + "1");
  expect_violation("flows.csv differs");
}

TEST_F(VerifyTest, RejectsFlippedBit) {
  write_run();
  Bytes trace = read_file(path_ / "objects/trace");
  trace[trace.size() / 2] ^= 1;
  write_file_durably(path_ / "objects/trace", trace);
  expect_violation("objects/trace");
}

}  // namespace
}  // namespace orbitwarp
