#include "engine/host/tcp/scoreboard.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <utility>

namespace orbitwarp {
namespace {

/// RACK as the scans over all segments that RFC 8985 describes in sections 6.2 and 6.3.
struct ScanningScoreboard {
  struct Segment {
    TimeNs sent_ns = 0;
    bool is_retransmitted = false;
    bool is_lost = false;
    bool is_delivered = false;

    bool is_in_flight() const { return !is_lost && !is_delivered; }
  };

  std::vector<Segment> segments;
  std::pair<TimeNs, SegmentNumber> newest_delivered{-1, kNoSegment};
  TimeNs rtt_ns = 0;

  int record_ack(TimeNs now_ns, const TcpHeader& ack, TimeNs ambiguous_after_ns) {
    int delivered_count = 0;
    std::pair<TimeNs, SegmentNumber> newest{-1, kNoSegment};
    for (SegmentNumber number = 0; number < ack.get_sack_block(0).end; ++number) {
      Segment& segment = segments[number];
      const bool is_covered = number < ack.get_segment() || number >= ack.get_sack_block(0).begin;
      if (!is_covered || std::exchange(segment.is_delivered, true)) continue;
      ++delivered_count;
      segment.is_lost = false;
      if (segment.is_retransmitted && segment.sent_ns > ambiguous_after_ns) continue;
      newest = std::max(newest, {segment.sent_ns, number});
      rtt_ns = now_ns - newest.first;
    }
    newest_delivered = std::max(newest_delivered, newest);
    return delivered_count;
  }

  TimeNs mark_overtaken_lost(TimeNs now_ns, TimeNs window_ns) {
    TimeNs next_deadline_ns = kInfiniteTime;
    for (SegmentNumber number = 0; number < std::ssize(segments); ++number) {
      Segment& segment = segments[number];
      if (!segment.is_in_flight()) continue;
      if (std::pair(segment.sent_ns, number) >= newest_delivered) continue;
      const TimeNs deadline_ns = segment.sent_ns + rtt_ns + window_ns;
      segment.is_lost = deadline_ns <= now_ns;
      if (!segment.is_lost) next_deadline_ns = std::min(next_deadline_ns, deadline_ns);
    }
    return next_deadline_ns;
  }

  void mark_lost_at_timeout(TimeNs now_ns) {
    std::ranges::find(segments, false, &Segment::is_delivered)->is_lost = true;
    for (Segment& segment : segments) {
      if (segment.is_in_flight() && segment.sent_ns + rtt_ns <= now_ns) segment.is_lost = true;
    }
  }

  SegmentNumber resend_lost_segment(TimeNs now_ns) {
    const auto segment = std::ranges::max_element(segments, {}, [](const Segment& candidate) {
      return std::pair(candidate.is_lost, candidate.is_retransmitted);
    });
    *segment = {.sent_ns = now_ns, .is_retransmitted = true};
    return segment - segments.begin();
  }
};

RC_GTEST_PROP(Scoreboard, MatchesTheScansOfRfc8985, (std::uint64_t seed)) {
  using Segment = ScanningScoreboard::Segment;
  std::mt19937_64 random(seed);
  Scoreboard actual(/*uses_sack=*/true);
  ScanningScoreboard expected;
  for (TimeNs now_ns = 1; now_ns < 300; now_ns += random() % 2) {
    const unsigned choice = random() % 100;
    if (choice < 45 || actual.get_outstanding_count() < 4) {
      actual.send_new_segment(now_ns);
      expected.segments.push_back({now_ns});
    } else if (choice < 70 && actual.get_lost_count() > 0) {
      RC_ASSERT(actual.resend_lost_segment(now_ns) == expected.resend_lost_segment(now_ns));
    } else if (choice < 80) {
      const TimeNs window_ns = random() % 20;
      RC_ASSERT(actual.mark_overtaken_lost(now_ns, window_ns) ==
                expected.mark_overtaken_lost(now_ns, window_ns));
    } else if (choice < 82) {
      actual.mark_lost_at_timeout(now_ns);
      expected.mark_lost_at_timeout(now_ns);
    } else if (choice < 84) {
      actual.unmark_lost();
      for (Segment& segment : expected.segments) segment.is_lost &= segment.is_retransmitted;
    } else {
      TcpHeader ack{};
      ack.segment = actual.get_first_unacked() + random() % 3;
      const SegmentNumber lowest = ack.get_segment() + 1;
      const SegmentNumber begin = lowest + random() % (actual.get_next_unsent() - lowest);
      const auto end = std::min<SegmentNumber>(begin + 1 + random() % 4, actual.get_next_unsent());
      ack.set_sack_block(0, {begin, end});
      if (expected.segments[ack.get_segment()].is_delivered) {
        // A receiver's cumulative acknowledgment stops only at a missing segment.
        ack.segment = std::find_if(expected.segments.begin() + lowest, expected.segments.end(),
                                   [](const Segment& segment) { return !segment.is_delivered; }) -
                      expected.segments.begin();
        ack.blocks = {};
      }
      RC_ASSERT(actual.record_ack(now_ns, ack, now_ns - 5).delivered_count ==
                expected.record_ack(now_ns, ack, now_ns - 5));
    }
    RC_ASSERT(actual.get_in_flight_count() ==
              std::ranges::count_if(expected.segments, &Segment::is_in_flight));
    RC_ASSERT(actual.get_lost_count() ==
              std::ranges::count_if(expected.segments, &Segment::is_lost));
  }
}

}  // namespace
}  // namespace orbitwarp
