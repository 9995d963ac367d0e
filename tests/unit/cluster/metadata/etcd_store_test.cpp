#include "cluster/metadata/member/etcd_maintenance.h"
#include "cluster/metadata/member/member_state.h"
#include "unit/cluster/metadata/test_cluster.h"

namespace orbitwarp {
namespace {

using enum TransactionOutcome;
using namespace std::literals;
using testing::ElementsAre;
using testing::Field;

auto has_key(const std::string& key) { return Field(&MetadataEntry::key, key); }

class EtcdStoreTest : public TestCluster {
 protected:
  EtcdStoreTest() {
    initial_members_ = {0};
    start_voters({0});
  }

  TransactionResult swap_value(const std::string& key, Revision expected, const Bytes& value) {
    return get_store(0).commit_transaction({{{key, expected}}, {{key, value}}});
  }
};

TEST_F(EtcdStoreTest, AppliesATransactionOnlyIfItsConditionsHold) {
  const TransactionResult created = swap_value("key", kAbsentRevision, "first");
  ASSERT_EQ(created.outcome, kCommitted);
  EXPECT_EQ(swap_value("key", kAbsentRevision, "second").outcome, kConflict);
  const TransactionResult updated = swap_value("key", created.revision, "third");
  EXPECT_EQ(swap_value("key", created.revision, "fourth").outcome, kConflict);

  const MetadataEntry entry = get_store(0).get_entry("key").value();
  EXPECT_EQ(entry.value, "third");
  EXPECT_EQ(entry.revision, updated.revision);
}

TEST_F(EtcdStoreTest, StoresBinaryValuesUpToTheLimit) {
  for (const Bytes& value :
       {""s, "\0"s, "\xff\0"s, "a\0\0"s, Bytes(kMaxTransactionBytes - 3, '\x80')}) {
    write_value(0, "key", value);
    EXPECT_TRUE(read_value(0, "key") == value) << value.size();
  }
  for (const std::size_t size_bytes : {1'600'000, 2'200'000}) {
    EXPECT_THAT([&] { swap_value("large", kAbsentRevision, Bytes(size_bytes, 'x')); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("large")));
  }
}

TEST_F(EtcdStoreTest, ReadsAndDeletesByPrefix) {
  MetadataStore& store = get_store(0);
  for (const std::string key : {"run", "run/b", "run/a", "run0", "z\xff\xff"}) {
    write_value(0, key, "old");
  }
  EXPECT_THAT(store.get_range("run/"), ElementsAre(has_key("run/a"), has_key("run/b")));
  EXPECT_EQ(store.get_range("z\xff").size(), 1);

  const Transaction deletion{.deleted_keys = {"run"}, .deleted_prefixes = {"run/", "z"}};
  ASSERT_EQ(store.commit_transaction(deletion).outcome, kCommitted);
  EXPECT_THAT(store.get_range(""),
              ElementsAre(has_key(kLineageKey), has_key(kSurveyedNodesKey), has_key("run0")));
}

TEST_F(EtcdStoreTest, ReadsARangeOfSeveralPages) {
  std::vector<std::string> expected_keys;
  while (expected_keys.size() < 2100) {
    Transaction transaction;
    for (int index = 0; index < 100; ++index) {
      expected_keys.push_back(fmt::format("run/{:04}", expected_keys.size()));
      transaction.puts.push_back({expected_keys.back(), "value"});
    }
    ASSERT_EQ(get_store(0).commit_transaction(transaction).outcome, kCommitted);
  }
  EXPECT_TRUE(
      std::ranges::equal(get_store(0).get_range("run/"), expected_keys, {}, &MetadataEntry::key));
}

TEST_F(EtcdStoreTest, DeletesTheKeysOfAnExpiredOrRevokedLease) {
  MetadataStore& store = get_store(0);
  const LeaseId long_lease = store.grant_lease(600s);
  LeaseId short_lease = kNoLease;
  Transaction transaction;
  wait_until("the keys are written before the lease expires", [&] {
    short_lease = store.grant_lease(2s);
    transaction.puts = {{"long", "1", long_lease}, {"short", "1", short_lease}};
    return store.commit_transaction(transaction).outcome == kCommitted;
  });

  wait_until("the lease expires", [&] { return !store.get_entry("short"); });
  EXPECT_FALSE(store.renew_lease(short_lease));
  EXPECT_TRUE(store.renew_lease(long_lease));
  EXPECT_EQ(store.commit_transaction(transaction).outcome, kConflict);
  store.revoke_lease(short_lease);
  store.revoke_lease(long_lease);
  EXPECT_EQ(read_value(0, "long"), "absent");
}

using EtcdFailoverTest = TestCluster;

TEST_F(EtcdFailoverTest, ReportsTrueOutcomesWhileEachMemberIsPaused) {
  start_voters({0, 1, 2});
  std::atomic<int> commit_count = 0;
  std::map<std::string, TransactionOutcome> outcomes;
  std::jthread writer([&](const std::stop_token& stop_token) {
    for (int index = 0; !stop_token.stop_requested(); ++index) {
      const std::string key = fmt::format("key/{}", index);
      try {
        outcomes[key] =
            get_store(0).commit_transaction({{{key, kAbsentRevision}}, {{key, "1"}}}).outcome;
        commit_count += outcomes[key] == kCommitted;
        EXPECT_NE(outcomes[key], kConflict);
      } catch (const MetadataUnavailableError&) {
        outcomes[key] = kConflict;
      }
    }
  });
  for (const int index : {0, 1, 2}) {
    signal_etcd({index}, SIGSTOP);
    const int expected_count = commit_count + 10;
    wait_until("writes continue", [&] { return commit_count >= expected_count; });
    signal_etcd({index}, SIGCONT);
  }
  writer = {};
  for (const auto& [key, outcome] : outcomes) {
    if (outcome == kUnknown) continue;
    EXPECT_EQ(read_value(1, key), outcome == kCommitted ? "1" : "absent") << key;
  }
}

TEST_F(EtcdFailoverTest, NeverAnswersWithoutAQuorum) {
  start_voters({0, 1, 2});
  write_value(0, "key", "value");
  stop_nodes({1, 2});
  EXPECT_THROW(get_store(0).get_entry("key"), MetadataUnavailableError);
}

TEST_F(EtcdStoreTest, OneMemberDefragmentsAtATimeAndOnlyWithSpaceForACopy) {
  EtcdDiskUsage usage{.file_bytes = 80 << 20, .used_bytes = 10 << 20, .available_bytes = 2 << 20};
  EXPECT_FALSE(claim_defragmentation(get_store(0), usage));
  usage.available_bytes = 1 << 30;
  EXPECT_TRUE(claim_defragmentation(get_store(0), usage));
  EXPECT_FALSE(claim_defragmentation(get_store(0), usage));
}

}  // namespace
}  // namespace orbitwarp
