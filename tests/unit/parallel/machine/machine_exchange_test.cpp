#include "parallel/machine/machine_exchange.h"

#include <gtest/gtest.h>

#include <condition_variable>
#include <map>
#include <numeric>
#include <set>
#include <thread>

#include "parallel/machine/sparse_vector.h"

namespace orbitwarp {
namespace {

struct Mailboxes {
  std::mutex mutex;
  std::condition_variable message_sent;
  /// By kind, epoch, sender and receiver.
  std::map<std::tuple<FrameKind, Epoch, MachineIndex, MachineIndex>, Bytes> messages;
};

class LocalTransport final : public MessageTransport {
 public:
  LocalTransport(Mailboxes& mailboxes, MachineIndex machine)
      : mailboxes_(mailboxes), machine_(machine) {}

  void send_message(const Frame& frame) override {
    const std::scoped_lock lock(mailboxes_.mutex);
    const std::tuple key(frame.kind, frame.stage, machine_, frame.machine);
    EXPECT_TRUE(mailboxes_.messages.emplace(key, frame.payload).second);
    receivers.insert(frame.machine);
    mailboxes_.message_sent.notify_all();
  }

  Bytes receive_message(FrameKind kind, Epoch epoch, MachineIndex sender) override {
    const std::tuple key(kind, epoch, sender, machine_);
    std::unique_lock lock(mailboxes_.mutex);
    mailboxes_.message_sent.wait(lock, [&] { return mailboxes_.messages.contains(key); });
    return mailboxes_.messages.extract(key).mapped();
  }

  std::set<MachineIndex> receivers;

 private:
  Mailboxes& mailboxes_;
  MachineIndex machine_;
};

/// Calls `run(machine, exchange, transport)` on one thread per machine.
void run_machines(std::uint32_t machine_count, auto run) {
  Mailboxes mailboxes;
  std::vector<std::jthread> threads(machine_count);
  for (MachineIndex machine = 0; machine < machine_count; ++machine) {
    threads[machine] = std::jthread([&, machine] {
      LocalTransport transport(mailboxes, machine);
      MachineExchange exchange({.machine_count = machine_count, .machine = machine}, transport);
      run(machine, exchange, transport);
    });
  }
  threads.clear();
  EXPECT_TRUE(mailboxes.messages.empty());
}

TEST(MachineExchange, ReachesAllMachinesThroughFewNeighbors) {
  for (const std::uint32_t machine_count : {2, 9, 10, 74}) {
    std::vector<MachineIndex> machines(machine_count);
    std::iota(machines.begin(), machines.end(), 0);
    run_machines(machine_count, [&](MachineIndex machine, MachineExchange& exchange,
                                    const LocalTransport& transport) {
      for (Epoch epoch = 0; epoch < 2; ++epoch) {
        std::uint32_t value = 100 * epoch + machine + 7;
        exchange.broadcast_value(FrameKind::kEpochDirective, epoch, value);
        EXPECT_EQ(value, 100 * epoch + 7);
        EXPECT_EQ(exchange.gather_values(FrameKind::kSpeed, epoch, machine),
                  machine == 0 ? machines : std::vector<MachineIndex>());
        EXPECT_EQ(exchange.share_values(FrameKind::kLinkCounters, epoch, machine), machines);
      }
      EXPECT_LE(transport.receivers.size(), MachineExchange::kMaxChildCount + 1);
    });
  }
}

TEST(MachineExchange, ExchangesValuesWithPeersOnly) {
  run_machines(5, [](MachineIndex machine, MachineExchange& exchange, const LocalTransport&) {
    const std::vector<MachineIndex> peers = {(machine + 4) % 5, (machine + 1) % 5};
    EXPECT_EQ(exchange.exchange_with_peers(FrameKind::kWorkerMap, 0, machine, peers), peers);
  });
}

TEST(SparseVector, OverwritesOnlyElementsThatDifferFromTheDefault) {
  const std::vector values = {0, 9, 9, 4, 9, 5};
  SparseVector<int> received;
  deserialize_values(serialize_values(SparseVector<int>(values, 9)), received);
  std::vector result(6, 1);
  received.copy_to(result);
  EXPECT_EQ(result, (std::vector{0, 1, 1, 4, 1, 5}));
  EXPECT_THROW(received.copy_to(std::span(result).first(5)), Error);
}

}  // namespace
}  // namespace orbitwarp
