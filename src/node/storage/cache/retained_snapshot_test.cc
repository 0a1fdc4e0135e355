#include <gtest/gtest.h>

#include "node/machine/run/fiber.h"
#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

using testing::CacheRig;
using Model = CacheRig::Model;
constexpr Space kSpace = CacheRig::kSpace;

// Lists and reads everything at one snapshot, a little at each step, and expects `model`.
class Reader {
 public:
  Reader(CacheRig& rig, Model model, bool suspends)
      : snapshot_(rig.cache, nullptr),
        txn_(rig.cache, Txn::Kind::kRetained),
        hold_(rig.cache, [] {}),
        model_(std::move(model)),
        fiber_([this] { run(); }) {
    txn_.read_from(&snapshot_);
    txn_.pause_with([this] { return fiber_.yield(), true; });
    if (suspends) txn_.fetcher().suspend_with([this] { return fiber_.yield(), true; });
  }
  bool step() { return !hold_.waiting() && fiber_.resume(); }

 private:
  void run() {
    for (;; fiber_.yield()) {
      txn_.begin({}, &hold_);
      Model seen;
      uint64_t cursor = 0;
      do {
        cursor = txn_.scan(kSpace, cursor, 40, [&](View name, View) {
          const Record record = txn_.find(kSpace, name);
          txn_.charge(20);  // pauses with the record open
          seen.emplace(name, record.value());
        });
      } while (cursor != 0);
      EXPECT_EQ(txn_.size(kSpace).records, model_.size());
      if (txn_.cold()) {
        txn_.abort_and_wait(hold_);
        continue;
      }
      EXPECT_TRUE(seen == model_);
      return txn_.commit();
    }
  }

  RetainedSnapshot snapshot_;
  Txn txn_;
  Hold hold_;
  Model model_;
  machine::Fiber fiber_;
};

TEST(RetainedSnapshot, ReadersSeeWhatWasThereWhenTheyBeganWhateverIsWrittenOrEvicted) {
  int finished = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    CacheRig rig(seed, 30 * kKiB + seed * 8 * kKiB);
    Rng rng(seed);
    Model model;
    std::vector<std::unique_ptr<Reader>> readers;
    for (int round = 0; round < 1500 || !readers.empty(); ++round) {
      const uint64_t steps = rng();
      Model changed;
      const auto scramble = [&](Txn& txn) { CacheRig::scramble(txn, changed = model, Rng(steps)); };
      if (rng.chance(0.3)) {
        RetainedSnapshot snapshot(rig.cache, nullptr);
        Txn retained(rig.cache, Txn::Kind::kRetained);
        retained.read_from(&snapshot);
        rig.transact(retained, [&] { scramble(retained); });
      } else {
        rig.transact([&] { scramble(rig.txn); });
      }
      model = changed;
      if (rig.cache.writes_under_way() < 3 && rng.chance(0.1)) rig.cache.write("", [] {});
      if (round < 1500 && readers.size() < 4 && rng.chance(0.05)) {
        readers.push_back(std::make_unique<Reader>(rig, model, rng.chance(0.5)));
      }
      rig.world.run_for(200us);
      finished += static_cast<int>(std::erase_if(readers, [](const auto& reader) { return reader->step(); }));
    }
    EXPECT_EQ(rig.cache.total().records, model.size());
    rig.go_cold();
    EXPECT_EQ(rig.store.record_count(), model.size());
  }
  EXPECT_GT(finished, 100);
}

TEST(RetainedSnapshot, RestsUntilAWriterOpensOneOfItsRecords) {
  for (const bool deferred : {false, true}) {
    CacheRig rig(1, 64 * kMiB);
    for (const View name : {"key", "its page", "other"}) rig.put(name, Bytes(kMiB, 'a'));
    RetainedSnapshot snapshot(rig.cache, nullptr);
    snapshot.rest(std::array{hash64("key"), hash64("absent"), hash64("key")});
    const size_t bytes = rig.cache.memory_bytes();
    rig.put("other", Bytes(kMiB, 'b'));
    EXPECT_LT(rig.cache.memory_bytes(), bytes + kMiB);

    RetainedSnapshot writers(rig.cache, nullptr);
    if (!deferred) writers.rest({});
    Txn writer(rig.cache, deferred ? Txn::Kind::kRetained : Txn::Kind::kLive);
    if (deferred) writer.read_from(&writers);
    rig.transact(writer, [&] {
      writer.find(kSpace, "key");
      writer.find(kSpace, "its page").splice(0, 1, "b");
    });
    rig.put("absent", "b");
    Txn reader(rig.cache, Txn::Kind::kRetained);
    reader.read_from(&snapshot);
    rig.transact(reader, [&] {
      EXPECT_EQ(reader.find(kSpace, "its page").value()[0], 'a');
      EXPECT_FALSE(reader.find(kSpace, "absent").exists());
    });
    EXPECT_EQ(rig.get("its page")[0], 'b');
  }
}

TEST(RetainedSnapshot, TheOldestIsRevokedOnceTheHistoryIsTooLarge) {
  CacheRig rig(1, kMiB);
  for (int key = 0; key < 20; ++key) rig.put(std::to_string(key), Bytes(kMiB, 'a'));
  int told = 0;
  const RetainedSnapshot oldest(rig.cache, [&] { ++told; });
  for (int time = 0; time < 20; ++time) rig.put("0", Bytes(kMiB, 'b'));
  EXPECT_FALSE(oldest.revoked());  // only the first of those is seen
  for (int key = 0; key < 10; ++key) rig.put(std::to_string(key), "b");
  const RetainedSnapshot newer(rig.cache, nullptr);
  for (int key = 10; key < 20; ++key) rig.put(std::to_string(key), "b");
  EXPECT_EQ(told, 1);
  EXPECT_FALSE(newer.revoked());
  EXPECT_LT(rig.cache.memory_bytes(), 16 * kMiB);  // though its holder has not ended it
}

// The parameter says whether the whole space is dropped.
class RemovedUnread : public ::testing::TestWithParam<bool> {
 protected:
  RemovedUnread() {
    rig_.put("cold", "c");
    rig_.go_cold();
    rig_.put("unwritten", "u");
    txn_.read_from(&snapshot_.emplace(rig_.cache, nullptr));
    rig_.transact([&] {
      if (GetParam()) return rig_.txn.drop(kSpace);
      for (const View name : {"cold", "unwritten"}) rig_.txn.erase_unread(kSpace, name, 1);
    });
  }
  void checkpoint_for(Duration time) {
    rig_.cache.write("", [] {});
    rig_.world.run_for(time);
    rig_.cache.evict_all();
  }
  Bytes read() {
    Bytes seen;
    rig_.transact(
        txn_, [&] { seen = Bytes(txn_.find(kSpace, "cold").value()).append(txn_.find(kSpace, "unwritten").value()); });
    return seen;
  }

  CacheRig rig_{1, kMiB};
  std::optional<RetainedSnapshot> snapshot_;
  Txn txn_{rig_.cache, Txn::Kind::kRetained};
};
INSTANTIATE_TEST_SUITE_P(RetainedSnapshot, RemovedUnread, ::testing::Bool());

TEST_P(RemovedUnread, IsListedOrElseTheScanFails) {
  for (const Duration since_checkpoint : {0ms, 100ms}) {
    if (since_checkpoint > 0ms) checkpoint_for(since_checkpoint);
    std::set<Bytes> names;
    rig_.transact(txn_, [&] {
      names.clear();
      if (!snapshot_->revoked()) txn_.scan(kSpace, 0, 100, [&](View name, View /*head*/) { names.emplace(name); });
    });
    if (snapshot_->revoked()) return;
    EXPECT_EQ(names, (std::set<Bytes>{"cold", "unwritten"}));
  }
}

TEST_P(RemovedUnread, IsStillReadWhileTheStoreIsHeldBack) {
  snapshot_->hold_back_removals();
  checkpoint_for(1s);
  EXPECT_EQ(read(), "cu");
  snapshot_.reset();
  rig_.world.run_for(10ms);
  EXPECT_EQ(rig_.store.record_count(), 0);
}

TEST_P(RemovedUnread, HoldsTheStoreBackOnlyForSeconds) {
  snapshot_->hold_back_removals();
  checkpoint_for(4s);
  EXPECT_EQ(rig_.store.record_count(), 0);
  if (!GetParam()) EXPECT_EQ(read(), "cu") << "single records are loaded before the store forgets them";
}

TEST_P(RemovedUnread, RevokesASnapshotThatWantsItOnceTheStoreIsTold) {
  checkpoint_for(10ms);
  EXPECT_FALSE(snapshot_->revoked());
  EXPECT_THROW(
      {
        txn_.begin({});
        txn_.find(kSpace, "cold");
      },
      OverWorkLimit);
  EXPECT_TRUE(txn_.gave_up() && snapshot_->revoked());
  txn_.abort();
}

TEST(RetainedSnapshot, DoesNotBringBackASpaceThatWasFilledAndDroppedAfterIt) {
  CacheRig rig(1, kMiB);
  RetainedSnapshot snapshot(rig.cache, nullptr);
  rig.put("flushed", "v");
  rig.transact([&] { rig.txn.drop(kSpace); });
  Txn retained(rig.cache, Txn::Kind::kRetained);
  retained.read_from(&snapshot);
  rig.transact(retained, [&] { EXPECT_FALSE(retained.find(kSpace, "other").exists()); });
  rig.go_cold();
  EXPECT_EQ(rig.store.record_count(), 0);
}

}  // namespace
}  // namespace lockstep::cache
