// Limits on a scenario, as listed in docs/scenario.md. Together they keep every time that the
// simulator computes below kInfiniteTime.
#pragma once

#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

inline constexpr std::int64_t kMaxSatellites = 200'000;
inline constexpr std::int64_t kMaxGateways = 60'000;
inline constexpr std::int64_t kMaxTerminals = 16'000'000;
inline constexpr std::int64_t kMaxServers = 4'000;
static_assert(kMaxSatellites + kMaxGateways + kMaxServers + kMaxTerminals < 1 << 24);
inline constexpr std::int64_t kMaxAntennas = 1024;
static_assert(kMaxGateways + kMaxServers + kMaxAntennas < 1 << 16, "a port index has 16 bits");
inline constexpr std::int64_t kMaxGatewayServerPairs = 1'000'000;
inline constexpr std::int64_t kMaxTerminalAntennas = 2;
inline constexpr std::size_t kMaxRateSteps = 16;
/// For `beams.per_satellite` and `beams.per_cell`.
inline constexpr std::int64_t kMaxBeams = 100'000;
/// The least diameter keeps cell ids below 2^31.
inline constexpr double kMinCellDiameterKm = 1;
inline constexpr double kMaxCellDiameterKm = 10'000;
inline constexpr std::int64_t kMaxFlows = 20'000'000;
/// For each of `[[shells]]`, `[[traffic]]`, `[[outages]]` and `[[failures]]`.
inline constexpr std::int64_t kMaxTables = 1000;
inline constexpr std::int64_t kMaxEpochs = 1'000'000;

/// For the duration and every other time span. A double holds such a time exactly.
inline constexpr TimeNs kMaxDurationNs = 1'000'000 * kSecond;
inline constexpr TimeNs kMinEpochNs = 10 * kMillisecond;
inline constexpr TimeNs kMaxEpochNs = 86'400 * kSecond;
/// Up to this length, consecutive epochs have similar routes, and planning costs more than events.
inline constexpr TimeNs kMaxShortEpochNs = kSecond;
/// For `access_delay_ms`, and `delay_ms` of a terrestrial link.
inline constexpr TimeNs kMaxFixedDelayNs = 10 * kSecond;
/// An epoch has fewer than 2^32 frames.
inline constexpr TimeNs kMinFrameNs = 50 * kMicrosecond;
/// What one line of a trace in Mahimahi's format can deliver.
inline constexpr std::int64_t kMahimahiPacketBytes = 1500;
/// For `start_s`, `stop_s` and the serialization time of a full queue.
inline constexpr TimeNs kMaxTimeNs = 1'000'000'000 * kSecond;
static_assert(2 * (kMaxTimeNs + kMaxDurationNs) < kInfiniteTime);

inline constexpr double kMinRateMbps = 1e-6;
inline constexpr double kMaxRateMbps = 1e7;
/// `8e9 * queue_bytes` needs 128-bit arithmetic.
inline constexpr std::int64_t kMaxQueueBytes = 1'000'000'000'000;
inline constexpr std::int64_t kMaxTransferBytes = 1'000'000'000'000'000;
/// For one flow, after `rate_skew`.
inline constexpr double kMaxRatePps = 1e9;

inline constexpr double kMinAltitudeKm = 80;
inline constexpr double kMaxAltitudeKm = 100'000;

inline constexpr std::size_t kMaxNameBytes = 256;
inline constexpr std::size_t kMaxScenarioFileBytes = 1 << 20;
/// For the scenario file, its CSV files and its plugins together. A file counts each time that the
/// scenario names it, which bounds the work of reading too.
inline constexpr std::size_t kMaxInputBytes = 160 << 20;
inline constexpr std::int64_t kMaxCsvLines = 10'000'000;
inline constexpr std::size_t kMaxCsvRowBytes = 1 << 20;

}  // namespace orbitwarp
