#pragma once

#include <tsl/robin_map.h>

#include <functional>
#include <span>

#include "engine/link/codel.h"
#include "engine/link/packet_store.h"

namespace orbitwarp {

/// Which stored packets a queue sends and drops, by the rules of docs/queue-disciplines.md. It
/// knows no links, and AccessQueues decides when a packet leaves.
///
/// A queue has a *backlog* only while it has packets, or state that depends on recent ones. A
/// backlog has a *subqueue* for each of its flow queues or priorities, or else a single one.
class QueueDisciplines {
 public:
  using Slot = PacketStore::Slot;
  using BacklogIndex = std::uint32_t;
  static constexpr std::uint32_t kNone = UINT32_MAX;

  /// The state of a subqueue with CoDel, apart from its packets. Checkpoints have this layout.
  struct SavedSubqueue {
    enum class List : std::uint32_t { kNew, kOld, kNeither };

    Codel codel;
    std::uint32_t key = 0;
    std::int32_t deficit_bytes = 0;
    List list = List::kNeither;
    std::uint32_t position = 0;
  };

  explicit QueueDisciplines(const Scenario& scenario) : scenario_(scenario) {}

  /// `settings` must outlive this object.
  BacklogIndex open_backlog(std::uint32_t queue_index, const QueueSettings& settings);
  /// The backlog must have no packets. Only the history of CoDel outlasts it.
  void close_backlog(BacklogIndex index, TimeNs now_ns);
  std::int64_t get_size_bytes(BacklogIndex index) const { return backlogs_[index].size_bytes; }

  /// Returns false if it drops `packet` without storing it. Other drops go to get_drops.
  bool add_packet(BacklogIndex index, const Event& packet, std::uint32_t transmitter_index,
                  std::int64_t limit_bytes);
  /// Starts loading what take_packet will most likely read. The cache misses of all backlogs
  /// overlap.
  void prefetch_backlogs(std::span<const BacklogIndex> indices);
  /// The next packet to send. The backlog must have packets. Those that CoDel drops go to
  /// get_drops.
  Slot take_packet(BacklogIndex index, TimeNs now_ns);
  /// Removes all packets, subqueue by subqueue in the order of their service.
  void remove_packets(BacklogIndex index, const std::function<void(Slot)>& visit);

  /// The caller clears them. Like all slots, they are valid until the next add_packet.
  std::vector<Slot>& get_drops() { return drops_; }
  PacketStore& get_store() { return store_; }

  /// Passes each subqueue that can affect a packet from `now_ns` on.
  void save_subqueues(
      TimeNs now_ns,
      const std::function<void(std::uint32_t queue_index, const SavedSubqueue&)>& visit);
  /// Takes the subqueues of a list in their order, before the packets.
  void restore_subqueue(BacklogIndex index, const SavedSubqueue& saved);
  /// Forgets all queues and packets.
  void clear();

 private:
  struct alignas(kCacheLineBytes) Subqueue {
    PacketStore::List packets;
    Codel codel;
    std::int32_t deficit_bytes = 0;
    /// In its SubqueueList.
    std::uint32_t next_index = kNone;
    /// The flow queue or the priority.
    std::uint32_t key = 0;
  };
  static_assert(sizeof(Subqueue) == kCacheLineBytes);

  struct SubqueueList {
    std::uint32_t first_index = kNone;
    std::uint32_t last_index = kNone;
  };

  struct alignas(kCacheLineBytes) Backlog {
    const QueueSettings* settings = nullptr;
    std::int64_t size_bytes = 0;
    /// Only fq_codel has old subqueues. Priorities are in descending order.
    SubqueueList new_subqueues;
    SubqueueList old_subqueues;
    std::uint32_t queue_index = 0;
    /// The sender of the last packet and its listed subqueue, which spare a burst the lookups.
    std::uint32_t last_endpoint_id = kNone;
    std::uint32_t last_subqueue_index = kNone;
    /// How many more packets its heap of SizeBound takes. At 0, the heap is outdated.
    std::uint32_t heap_credit = 0;
  };

  /// The heap of a backlog has one for each subqueue with packets, of at least its size. The
  /// greatest has the greatest size, and then the least key.
  struct SizeBound {
    std::int64_t size_bytes = 0;
    std::uint32_t key = 0;

    bool operator==(const SizeBound&) const = default;
    bool operator<(const SizeBound& other) const {
      return std::pair(size_bytes, other.key) < std::pair(other.size_bytes, key);
    }
  };

  /// Objects whose indices stay valid until they are released.
  template <typename Element>
  struct Pool {
    LargeVector<Element> elements;
    std::vector<std::uint32_t> free_indices;

    Element& operator[](std::uint32_t index) { return elements[index]; }
    const Element& operator[](std::uint32_t index) const { return elements[index]; }
    std::uint32_t add_element(const Element& element);
  };

  /// The state of a subqueue that is in no list.
  struct History {
    Codel codel;
    const QueueSettings* settings = nullptr;
  };

  struct IdHash {
    std::size_t operator()(std::uint64_t id) const;
  };

  static std::uint64_t make_id(const Backlog& backlog, std::uint32_t key) {
    return std::uint64_t{backlog.queue_index} << 32 | key;
  }
  std::uint32_t compute_key(const QueueSettings& settings, const Event& packet) const;
  /// Adds the subqueue to a list if it is in none.
  Subqueue& find_subqueue(Backlog& backlog, const Event& packet);
  void insert_by_priority(SubqueueList& list, std::uint32_t index);
  void append_subqueue(SubqueueList& list, std::uint32_t index);
  std::uint32_t take_first_subqueue(SubqueueList& list);
  void release_first_subqueue(Backlog& backlog, SubqueueList& list, TimeNs now_ns);
  void for_each_subqueue(const SubqueueList& list, auto visit);
  Slot take_first_packet(Backlog& backlog, Subqueue& subqueue);
  Slot take_controlled_packet(Backlog& backlog, Subqueue& subqueue, TimeNs now_ns);
  void push_size_bound(BacklogIndex index, const Subqueue& subqueue);
  /// Takes logarithmic time on average, where a search would make a flood of flows quadratic.
  Subqueue& find_longest_subqueue(BacklogIndex index);
  void shorten_longest_subqueue(BacklogIndex index);

  const Scenario& scenario_;
  PacketStore store_;
  Pool<Backlog> backlogs_;
  Pool<Subqueue> subqueues_;
  // These two are by make_id.
  tsl::robin_map<std::uint64_t, std::uint32_t, IdHash> subqueue_indices_;
  tsl::robin_map<std::uint64_t, History, IdHash> histories_;
  /// By backlog, up to the last one of fq_codel that has been full.
  std::vector<std::vector<SizeBound>> heaps_;
  std::vector<Slot> drops_;
};

}  // namespace orbitwarp
