#include "engine/link/queue_disciplines.h"

#include "base/random.h"
#include "engine/host/tcp/tcp_header.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {

template <typename Element>
std::uint32_t QueueDisciplines::Pool<Element>::add_element(const Element& element) {
  if (free_indices.empty()) {
    elements.push_back(element);
    return elements.size() - 1;
  }
  const std::uint32_t index = free_indices.back();
  free_indices.pop_back();
  elements[index] = element;
  return index;
}

std::size_t QueueDisciplines::IdHash::operator()(std::uint64_t id) const {
  return fold_product(id, kHashConstants.front() | 1);
}

void QueueDisciplines::append_subqueue(SubqueueList& list, std::uint32_t index) {
  subqueues_[index].next_index = kNone;
  (list.first_index == kNone ? list.first_index : subqueues_[list.last_index].next_index) = index;
  list.last_index = index;
}

void QueueDisciplines::insert_by_priority(SubqueueList& list, std::uint32_t index) {
  std::uint32_t* next_index = &list.first_index;
  while (*next_index != kNone && subqueues_[*next_index].key > subqueues_[index].key)
    next_index = &subqueues_[*next_index].next_index;
  subqueues_[index].next_index = std::exchange(*next_index, index);
}

std::uint32_t QueueDisciplines::take_first_subqueue(SubqueueList& list) {
  return std::exchange(list.first_index, subqueues_[list.first_index].next_index);
}

void QueueDisciplines::for_each_subqueue(const SubqueueList& list, auto visit) {
  for (std::uint32_t index = list.first_index; index != kNone; index = subqueues_[index].next_index)
    visit(subqueues_[index]);
}

void QueueDisciplines::release_first_subqueue(Backlog& backlog, SubqueueList& list, TimeNs now_ns) {
  const std::uint32_t index = take_first_subqueue(list);
  Subqueue& subqueue = subqueues_[index];
  const std::uint64_t id = make_id(backlog, subqueue.key);
  subqueue.codel.handle_empty_queue();
  if (subqueue.codel.has_history(*backlog.settings, now_ns))
    histories_[id] = {subqueue.codel, backlog.settings};
  subqueue_indices_.erase(id);
  subqueues_.free_indices.push_back(index);
  if (backlog.last_subqueue_index == index) backlog.last_endpoint_id = kNone;
}

QueueDisciplines::BacklogIndex QueueDisciplines::open_backlog(std::uint32_t queue_index,
                                                              const QueueSettings& settings) {
  return backlogs_.add_element({.settings = &settings, .queue_index = queue_index});
}

void QueueDisciplines::close_backlog(BacklogIndex index, TimeNs now_ns) {
  Backlog& backlog = backlogs_[index];
  for (SubqueueList* list : {&backlog.new_subqueues, &backlog.old_subqueues}) {
    while (list->first_index != kNone) release_first_subqueue(backlog, *list, now_ns);
  }
  backlogs_.free_indices.push_back(index);
}

std::uint32_t QueueDisciplines::compute_key(const QueueSettings& settings,
                                            const Event& packet) const {
  if (settings.discipline == QueueDiscipline::kPriority)
    return scenario_.traffic[scenario_.flows[packet.get_flow()].table].priority;
  if (settings.discipline != QueueDiscipline::kFqCodel) return 0;
  const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kFlowQueue, packet.get_flow(),
                                     packet.key % 2);
  return to_bounded_integer(bits[0], settings.flow_queue_count);
}

QueueDisciplines::Subqueue& QueueDisciplines::find_subqueue(Backlog& backlog, const Event& packet) {
  const std::uint32_t endpoint_id = 2 * packet.get_flow() + packet.key % 2;
  if (std::exchange(backlog.last_endpoint_id, endpoint_id) == endpoint_id)
    return subqueues_[backlog.last_subqueue_index];
  const QueueSettings& settings = *backlog.settings;
  const std::uint32_t key = compute_key(settings, packet);
  const auto [entry, is_new] = subqueue_indices_.try_emplace(make_id(backlog, key));
  if (is_new) {
    Subqueue subqueue{.deficit_bytes = settings.quantum_bytes, .key = key};
    if (const auto history = histories_.find(entry->first); history != histories_.end()) {
      subqueue.codel = history->second.codel;
      histories_.erase(history);
    }
    entry.value() = subqueues_.add_element(subqueue);
    if (settings.discipline == QueueDiscipline::kPriority) {
      insert_by_priority(backlog.new_subqueues, entry->second);
    } else {
      append_subqueue(backlog.new_subqueues, entry->second);
    }
  }
  return subqueues_[backlog.last_subqueue_index = entry->second];
}

inline QueueDisciplines::Slot QueueDisciplines::take_first_packet(Backlog& backlog,
                                                                  Subqueue& subqueue) {
  const Slot slot = store_.take_packet(subqueue.packets);
  backlog.size_bytes -= store_.get_packet(slot).size_bytes;
  return slot;
}

void QueueDisciplines::push_size_bound(BacklogIndex index, const Subqueue& subqueue) {
  if (subqueue.packets.is_empty()) return;
  heaps_[index].push_back({subqueue.packets.size_bytes, subqueue.key});
  std::ranges::push_heap(heaps_[index], std::less());
}

QueueDisciplines::Subqueue& QueueDisciplines::find_longest_subqueue(BacklogIndex index) {
  Backlog& backlog = backlogs_[index];
  if (index >= heaps_.size()) heaps_.resize(index + 1);
  std::vector<SizeBound>& heap = heaps_[index];
  if (backlog.heap_credit == 0) {
    heap.clear();
    for (const SubqueueList& list : {backlog.new_subqueues, backlog.old_subqueues}) {
      for_each_subqueue(list, [&](const Subqueue& subqueue) {
        push_size_bound(index, subqueue);
        // The packets until the next construction pay for this one.
        backlog.heap_credit += 2;
      });
    }
  }
  for (;;) {
    const SizeBound bound = heap.front();
    const auto entry = subqueue_indices_.find(make_id(backlog, bound.key));
    const bool is_listed = entry != subqueue_indices_.end();
    if (is_listed && subqueues_[entry->second].packets.size_bytes == bound.size_bytes)
      return subqueues_[entry->second];
    while (!heap.empty() && heap.front() == bound) {
      std::ranges::pop_heap(heap, std::less());
      heap.pop_back();
    }
    if (is_listed) push_size_bound(index, subqueues_[entry->second]);
  }
}

void QueueDisciplines::shorten_longest_subqueue(BacklogIndex index) {
  // See RFC 8290, section 4.1.
  constexpr int kMaxDropCount = 64;
  Subqueue& longest = find_longest_subqueue(index);
  const std::int64_t kept_bytes = longest.packets.size_bytes / 2;
  for (int count = 0; count < kMaxDropCount && longest.packets.size_bytes > kept_bytes; ++count)
    drops_.push_back(take_first_packet(backlogs_[index], longest));
}

bool QueueDisciplines::add_packet(BacklogIndex index, const Event& packet,
                                  std::uint32_t transmitter_index, std::int64_t limit_bytes) {
  Backlog& backlog = backlogs_[index];
  Subqueue& subqueue = find_subqueue(backlog, packet);
  const QueueDiscipline discipline = backlog.settings->discipline;
  const bool drops_front =
      discipline == QueueDiscipline::kDropFront || discipline == QueueDiscipline::kFqCodel;
  if (!drops_front && subqueue.packets.size_bytes + packet.size_bytes > limit_bytes) return false;
  store_.append_packet(subqueue.packets, packet, transmitter_index);
  backlog.size_bytes += packet.size_bytes;
  if (backlog.heap_credit > 0) {
    --backlog.heap_credit;
    push_size_bound(index, subqueue);
  }
  while (drops_front && backlog.size_bytes > limit_bytes) {
    if (discipline == QueueDiscipline::kFqCodel) {
      shorten_longest_subqueue(index);
    } else {
      drops_.push_back(take_first_packet(backlog, subqueue));
    }
  }
  return true;
}

inline QueueDisciplines::Slot QueueDisciplines::take_controlled_packet(Backlog& backlog,
                                                                       Subqueue& subqueue,
                                                                       TimeNs now_ns) {
  const QueueSettings& settings = *backlog.settings;
  // CoDel never drops the last packet.
  for (;;) {
    const Slot slot = take_first_packet(backlog, subqueue);
    Event& packet = store_.get_packet(slot);
    auto header = packet.get_payload<TcpHeader>();
    const bool is_markable =
        settings.marks_ecn && packet.kind == EventKind::kTcpPacket && header.is_ecn_capable();
    if (!subqueue.codel.judge_packet(settings, now_ns, now_ns - packet.time_ns, packet.size_bytes,
                                     subqueue.packets.size_bytes, is_markable)) {
      return slot;
    }
    if (is_markable) {
      header.mark_congestion();
      packet.set_payload(header);
      return slot;
    }
    drops_.push_back(slot);
  }
}

void QueueDisciplines::prefetch_backlogs(std::span<const BacklogIndex> indices) {
  const auto for_each_next_subqueue = [&](auto visit) {
    for (const BacklogIndex index : indices) {
      const Backlog& backlog = backlogs_[index];
      const std::uint32_t new_index = backlog.new_subqueues.first_index;
      const std::uint32_t next_index =
          new_index != kNone ? new_index : backlog.old_subqueues.first_index;
      if (next_index != kNone) visit(subqueues_[next_index]);
    }
  };
  for (const BacklogIndex index : indices) prefetch(&backlogs_[index]);
  for_each_next_subqueue([](const Subqueue& subqueue) { prefetch(&subqueue); });
  for_each_next_subqueue(
      [&](const Subqueue& subqueue) { store_.prefetch_packets(subqueue.packets); });
}

QueueDisciplines::Slot QueueDisciplines::take_packet(BacklogIndex index, TimeNs now_ns) {
  Backlog& backlog = backlogs_[index];
  const QueueSettings& settings = *backlog.settings;
  const bool has_flow_queues = settings.discipline == QueueDiscipline::kFqCodel;
  for (;;) {
    const bool is_new = backlog.new_subqueues.first_index != kNone;
    SubqueueList& list = is_new ? backlog.new_subqueues : backlog.old_subqueues;
    Subqueue& subqueue = subqueues_[list.first_index];
    if (subqueue.deficit_bytes <= 0) {
      subqueue.deficit_bytes += settings.quantum_bytes;
      append_subqueue(backlog.old_subqueues, take_first_subqueue(list));
    } else if (!subqueue.packets.is_empty()) {
      if (!settings.has_codel()) return take_first_packet(backlog, subqueue);
      const Slot slot = take_controlled_packet(backlog, subqueue, now_ns);
      if (has_flow_queues) subqueue.deficit_bytes -= store_.get_packet(slot).size_bytes;
      return slot;
    } else if (has_flow_queues && is_new) {
      // Otherwise a flow that always returns just in time would starve the old ones.
      subqueue.codel.handle_empty_queue();
      append_subqueue(backlog.old_subqueues, take_first_subqueue(list));
    } else {
      release_first_subqueue(backlog, list, now_ns);
    }
  }
}

void QueueDisciplines::remove_packets(BacklogIndex index, const std::function<void(Slot)>& visit) {
  Backlog& backlog = backlogs_[index];
  for (const SubqueueList& list : {backlog.new_subqueues, backlog.old_subqueues}) {
    for_each_subqueue(list, [&](Subqueue& subqueue) {
      while (!subqueue.packets.is_empty()) visit(take_first_packet(backlog, subqueue));
    });
  }
}

void QueueDisciplines::save_subqueues(
    TimeNs now_ns,
    const std::function<void(std::uint32_t queue_index, const SavedSubqueue&)>& visit) {
  // A closed backlog has empty lists.
  for (const Backlog& backlog : backlogs_.elements) {
    if (!backlog.settings->has_codel()) continue;
    for (const auto& [list, name] : {std::pair(backlog.new_subqueues, SavedSubqueue::List::kNew),
                                     {backlog.old_subqueues, SavedSubqueue::List::kOld}}) {
      SavedSubqueue saved{.list = name};
      for_each_subqueue(list, [&](const Subqueue& subqueue) {
        saved.codel = subqueue.codel;
        saved.key = subqueue.key;
        saved.deficit_bytes = subqueue.deficit_bytes;
        visit(backlog.queue_index, saved);
        ++saved.position;
      });
    }
  }
  for (const auto& [id, history] : histories_) {
    if (history.codel.has_history(*history.settings, now_ns))
      visit(id >> 32, {.codel = history.codel, .key = static_cast<std::uint32_t>(id)});
  }
}

void QueueDisciplines::restore_subqueue(BacklogIndex index, const SavedSubqueue& saved) {
  Backlog& backlog = backlogs_[index];
  const std::uint64_t id = make_id(backlog, saved.key);
  if (saved.list == SavedSubqueue::List::kNeither) {
    histories_[id] = {saved.codel, backlog.settings};
    return;
  }
  append_subqueue(
      saved.list == SavedSubqueue::List::kNew ? backlog.new_subqueues : backlog.old_subqueues,
      subqueue_indices_[id] = subqueues_.add_element(
          {.codel = saved.codel, .deficit_bytes = saved.deficit_bytes, .key = saved.key}));
}

void QueueDisciplines::clear() {
  store_ = {};
  backlogs_ = {};
  subqueues_ = {};
  subqueue_indices_.clear();
  histories_.clear();
  heaps_.clear();
}

}  // namespace orbitwarp
