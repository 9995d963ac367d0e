#pragma once

#include <limits>
#include <map>
#include <memory>

#include "engine/host/tcp/state_archive.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {

struct MessageEnd {
  std::uint64_t tag = 0;
  /// What the payload lacks of a full segment.
  std::int64_t missing_bytes = 0;
};

/// The last segments of messages, by their numbers. A segment in the middle of a message reads only
/// the first word.
class MessageEnds {
 public:
  /// The greatest value if there is no end.
  SegmentNumber get_first_segment() const { return first_segment_; }

  /// Null if `segment` ends no message.
  const MessageEnd* find_end(SegmentNumber segment) const {
    if (segment < first_segment_) [[likely]] {
      return nullptr;
    }
    const auto entry = ends_->find(segment);
    return entry == ends_->end() ? nullptr : &entry->second;
  }
  /// Sums the missing bytes of the ends below `end_segment`.
  std::int64_t count_missing_bytes(SegmentNumber end_segment) const {
    if (end_segment <= first_segment_) [[likely]] {
      return 0;
    }
    std::int64_t size_bytes = 0;
    for (const auto& [segment, end] : *ends_) {
      if (segment >= end_segment) break;
      size_bytes += end.missing_bytes;
    }
    return size_bytes;
  }

  [[gnu::noinline]] void insert_end(SegmentNumber segment, MessageEnd end) {
    if (!ends_) ends_ = std::make_unique<Map>();
    ends_->emplace(segment, end);
    first_segment_ = std::min(first_segment_, segment);
  }
  /// Requires an end.
  [[gnu::noinline]] MessageEnd take_first_end() {
    const MessageEnd end = ends_->extract(ends_->begin()).mapped();
    if (ends_->empty()) ends_.reset();
    first_segment_ = ends_ ? ends_->begin()->first : kNone;
    return end;
  }

  /// Restoring requires that there is no end.
  void serialize_state(TcpStateArchive& archive) {
    std::uint32_t count = ends_ ? ends_->size() : 0;
    archive(count);
    if (ends_) {
      for (std::pair<SegmentNumber, MessageEnd> entry : *ends_) archive(entry.first, entry.second);
      return;
    }
    for (std::pair<SegmentNumber, MessageEnd> entry; count > 0; --count) {
      archive(entry.first, entry.second);
      insert_end(entry.first, entry.second);
    }
  }

 private:
  using Map = std::map<SegmentNumber, MessageEnd>;
  static constexpr SegmentNumber kNone = std::numeric_limits<SegmentNumber>::max();

  SegmentNumber first_segment_ = kNone;
  /// Null instead of empty.
  std::unique_ptr<Map> ends_;
};

}  // namespace orbitwarp
