#include "cluster/node/records/history_store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <random>
#include <set>

#include "base/files.h"
#include "base/temporary_directory.h"
#include "cluster/node/records/checksum_vfs.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;

RunRecord create_record(std::uint64_t index) {
  return {.id = fmt::format("run-{}", index),
          .tags = {.user = index % 2 == 0 ? "ada" : "bob", .label = index < 4 ? "early" : ""},
          .submission_index = index,
          .sequence = 1,
          .input_bundle = {"input.bundle"},
          .initial_manifest = {"initial.manifest"},
          .manifest = {"initial.manifest"},
          .end_state = index % 3 == 0 ? RunState::kFailed : RunState::kFinished};
}

class HistoryStoreTest : public testing::Test {
 protected:
  void store_records(std::uint64_t first_index, std::uint64_t end_index) {
    HistoryBatch batch{store_->get_batch_number(), store_->get_batch_number() + 1};
    for (std::uint64_t index = first_index; index < end_index; ++index)
      batch.records.push_back(create_record(index));
    store_->store_batch(batch);
  }

  std::vector<std::uint64_t> list_indices(const RunPageQuery& query) {
    std::vector<std::uint64_t> indices;
    for (const RunRecord& record : store_->query_records({.page = query}))
      indices.push_back(record.submission_index);
    return indices;
  }

  void scrub_file() {
    try {
      for (int chunk_index = 0; chunk_index < 10; ++chunk_index) store_->scrub_pages();
    } catch (const UnavailableError&) {
      // The file was corrupt.
    }
  }

  /// Also empties the quarantine.
  std::set<std::string> salvage_ids() {
    std::set<std::string> ids;
    const HistoryQuarantine& quarantine = store_->get_quarantine();
    for (const std::string& name : quarantine.list_files()) {
      for (std::optional<std::uint64_t> page_index = 0; page_index;) {
        const SalvagedRecords salvaged = quarantine.salvage_records({name, *page_index});
        for (const RunRecord& record : salvaged.records) ids.insert(record.id);
        page_index = salvaged.next_page_index;
      }
      quarantine.release_file({name});
    }
    return ids;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "history.db";
  std::optional<HistoryStore> store_{path_};
};

TEST_F(HistoryStoreTest, ListsFilteredPagesAfterARestart) {
  store_records(0, 10);
  store_.emplace(path_);
  EXPECT_THAT(list_indices({.max_count = 3}), ElementsAre(9, 8, 7));
  EXPECT_THAT(list_indices({.max_count = 3, .end_position = {7, "run-7"}}), ElementsAre(6, 5, 4));
  EXPECT_THAT(list_indices({{.user = "bob", .states = {RunState::kFailed}}}), ElementsAre(9, 3));
  EXPECT_THAT(list_indices({{.user = "ada", .label = "early"}}), ElementsAre(2, 0));
  EXPECT_THAT(list_indices({{.states = {RunState::kRunning}}}), ElementsAre());
}

TEST_F(HistoryStoreTest, OlderRecordDoesNotReplaceADeletion) {
  RunRecord deleted = create_record(1);
  deleted.is_deleted = true;
  store_->store_batch({0, 1, {deleted}});
  store_records(0, 2);
  EXPECT_THAT(list_indices({}), ElementsAre(0));
  EXPECT_TRUE(store_->query_records({.run_ids = {deleted.id}}).at(0).is_deleted);
}

TEST_F(HistoryStoreTest, CopiesWithOtherRecordsInOneBatchConverge) {
  RunRecord deleted = create_record(1);
  deleted.is_deleted = true;
  store_records(0, 2);
  HistoryStore other(directory_.get_path() / "other.db");
  other.store_batch({0, 1, {deleted, create_record(2)}});
  EXPECT_NE(store_->get_status().digest, other.get_status().digest);
  other.store_batch(store_->read_batches(0));
  EXPECT_NE(store_->get_status().digest, other.get_status().digest);
  store_->store_batch(other.read_batches(0));
  store_.emplace(path_);
  EXPECT_EQ(store_->get_status().digest, other.get_status().digest);
  EXPECT_THAT(list_indices({}), ElementsAre(2, 0));
}

TEST_F(HistoryStoreTest, DifferentRecordsOfOneVersionConvergeToTheLaterGeneration) {
  for (const std::uint32_t generation : {0, 1}) {
    RunRecord finished = create_record(1);
    RunRecord cancelled = finished;
    cancelled.end_state = RunState::kCancelled;
    finished.generation = generation;
    HistoryStore first(":memory:");
    HistoryStore second(":memory:");
    first.store_batch({0, 1, {finished}});
    second.store_batch({0, 1, {cancelled}});
    EXPECT_NE(first.get_status().digest, second.get_status().digest);
    first.store_batch({0, 1, {cancelled}});
    second.store_batch({0, 1, {finished}});
    EXPECT_EQ(first.get_status().digest, second.get_status().digest);
    EXPECT_EQ(encode_json(first.read_batches(0)), encode_json(second.read_batches(0)));
    EXPECT_EQ(second.read_batches(0).records.at(0).generation, generation);
  }
}

TEST_F(HistoryStoreTest, RefusesRequestsUntilItHasCaughtUp) {
  for (const std::uint64_t first_index : {0, 600, 1200})
    store_records(first_index, first_index + 600);
  HistoryStore copy(directory_.get_path() / "copy.db");
  EXPECT_THROW(copy.store_batch({3, 4}), UnavailableError);
  copy.store_batch(store_->read_batches(0));
  EXPECT_THROW(copy.query_records({.min_number = 3}), UnavailableError);
  copy.store_batch(store_->read_batches(copy.get_batch_number()));
  EXPECT_EQ(copy.query_records({.min_number = 3, .page = RunPageQuery{.max_count = 2000}}).size(),
            1800U);
}

TEST_F(HistoryStoreTest, CorruptDatabaseIsEmptied) {
  constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";
  for (const bool corrupts_header : {false, true}) {
    store_records(0, 1);
    store_.reset();
    Bytes content = read_file(path_);
    content[corrupts_header ? 0 : content.find(kZstdMagic) + 100] ^= 1;
    write_file_durably(path_, content);
    store_.emplace(path_);
    EXPECT_THROW(store_->query_records({.min_number = 1, .run_ids = {"run-0"}}), UnavailableError);
    EXPECT_EQ(store_->get_batch_number(), 0U);
  }
}

TEST_F(HistoryStoreTest, NoFlippedBitChangesAnAnswerOrPreventsOpening) {
  const SyncSuspension sync_suspension;
  spdlog::set_level(spdlog::level::err);
  store_records(0, 4);
  const auto read_all = [&] {
    nlohmann::json answers = {store_->read_batches(0)};
    answers.push_back(store_->query_records({1, {"run-0", "run-1", "run-2", "run-3"}}));
    for (const RunFilter& filter : {RunFilter(), {.user = "ada"}, {.label = "early"}})
      answers.push_back(store_->query_records({.min_number = 1, .page = RunPageQuery{filter}}));
    return answers;
  };
  const nlohmann::json expected = read_all();
  const Bytes original = read_file(path_);
  std::minstd_rand generator(original.size());
  // The zero bytes are mostly free space.
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    if (offset >= 100 && (original[offset] == 0 || generator() % 3 > 0)) continue;
    Bytes content = original;
    content[offset] = static_cast<char>(content[offset] ^ (1 << (generator() % 8)));
    write_file_durably(path_, content);
    ASSERT_NO_THROW(store_.emplace(path_)) << offset;
    try {
      ASSERT_TRUE(read_all() == expected) << offset;
    } catch (const UnavailableError&) {
      ASSERT_EQ(store_->get_reset_count(), 1U) << offset;
    }
  }
}

TEST_F(HistoryStoreTest, ScrubFindsEachCorruptPageAndOnlyTouchedRecordsAreLost) {
  const SyncSuspension sync_suspension;
  spdlog::set_level(spdlog::level::err);
  store_records(0, 12);
  // This record needs several overflow pages.
  RunRecord large = create_record(12);
  std::minstd_rand generator(large.submission_index);
  while (large.failure_reason.size() < 30'000) large.failure_reason += std::to_string(generator());
  store_->store_batch({1, 2, {large}});
  const Bytes original = read_file(path_);
  std::size_t complete_count = 0;
  for (std::size_t offset = 0; offset < original.size(); offset += kDatabasePageBytes) {
    for (const int offset_in_page : {0, 4, 9, kDatabasePageBytes / 2, kDatabasePageBytes - 1}) {
      Bytes content = original;
      // The first flipped bit is repaired, but not together with the second.
      for (const char bit_mask : {1, 2}) {
        content[offset + offset_in_page] ^= bit_mask;
        write_file_durably(path_, content);
        store_.emplace(path_);
        scrub_file();
        ASSERT_EQ(store_->get_batch_number(), 0U) << offset;
        const std::set<std::string> ids = salvage_ids();
        EXPECT_GE(ids.size(), 12U) << offset;
        complete_count += offset_in_page == kDatabasePageBytes - 1 && ids.size() == 13;
      }
    }
  }
  // The last byte of a page belongs to no record.
  EXPECT_EQ(complete_count, 2 * original.size() / kDatabasePageBytes);
}

TEST_F(HistoryStoreTest, SalvageRepairsOneFlippedBitInEachPage) {
  store_records(0, 40);
  Bytes content = read_file(path_);
  for (std::size_t offset = kDatabasePageBytes - 200; offset < content.size();
       offset += kDatabasePageBytes)
    content[offset] ^= 16;
  write_file_durably(path_, content);
  store_.emplace(path_);
  EXPECT_EQ(salvage_ids().size(), 40U);
}

TEST_F(HistoryStoreTest, ScrubAndSalvageReachTheEndOfALargeFile) {
  const SyncSuspension sync_suspension;
  store_records(0, 4000);
  store_records(0, 4000);
  scrub_file();
  ASSERT_EQ(store_->get_reset_count(), 0U);
  Bytes content = read_file(path_);
  ASSERT_GT(content.size(), 2U << 20);
  content.back() ^= 1;
  std::ofstream(path_) << content;
  scrub_file();
  EXPECT_EQ(salvage_ids().size(), 4000U);
}

TEST_F(HistoryStoreTest, EmptiedOrRemovedFileIsReplaced) {
  for (const bool is_removed : {false, true}) {
    for (const bool is_scrubbed : {false, true}) {
      store_records(0, 1);
      is_removed ? void(remove(path_)) : resize_file(path_, 0);
      if (is_scrubbed) {
        scrub_file();
      } else {
        EXPECT_THROW(store_records(1, 2), UnavailableError);
      }
      ASSERT_EQ(store_->get_batch_number(), 0U);
    }
  }
  store_records(0, 1);
  EXPECT_THAT(list_indices({}), ElementsAre(0));
}

TEST_F(HistoryStoreTest, MigratesFormatVersion1) {
  store_.reset();
  write_file_durably(path_, read_file(ORBITWARP_SOURCE_DIRECTORY "/tests/samples/history-v1.db"));
  for (int opening = 0; opening < 2; ++opening) {
    store_.emplace(path_);
    EXPECT_THAT(list_indices({}), ElementsAre(1, 0));
    EXPECT_THAT(list_indices({{.user = "bob"}}), ElementsAre(1));
    EXPECT_EQ(store_->read_batches(0).records.size(), 3U);
    HistoryStore copy(directory_.get_path() / "copy.db");
    copy.store_batch(store_->read_batches(0));
    EXPECT_EQ(store_->get_status().digest, copy.get_status().digest);
  }
}

}  // namespace
}  // namespace orbitwarp
