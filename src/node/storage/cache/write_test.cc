#include "node/storage/cache/write.h"

#include <gtest/gtest.h>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

using testing::CacheRig;
constexpr Space kSpace = CacheRig::kSpace;

// A cache with a transaction that has a DirectWrite or a DeferredWrite.
struct Writer {
  Writer(bool deferred, size_t budget_bytes)
      : rig(1, budget_bytes), txn(rig.cache, deferred ? Txn::Kind::kRetained : Txn::Kind::kLive) {}

  void take_snapshot() {
    if (txn.kind() == Txn::Kind::kRetained) txn.read_from(&snapshot.emplace(rig.cache, nullptr));
  }
  void begin() {
    take_snapshot();
    txn.begin({});
  }
  const Item* cached(View name) const { return rig.cache.peek(store::Key::of(kSpace, name)); }

  CacheRig rig;
  std::optional<RetainedSnapshot> snapshot;
  Txn txn;
};

// Nodes choose between the two by how long a write takes them, so any difference would make their copies differ.
TEST(Write, CostsAndDoesTheSameDirectOrDeferredHotOrCold) {
  const auto history_of = [](bool deferred, size_t budget_bytes) {
    Writer writer(deferred, budget_bytes);
    Txn& txn = writer.txn;
    CacheRig::Model model;
    std::vector<std::array<uint64_t, 7>> history;
    for (uint64_t seed = 0; seed < 2000; ++seed) {
      CacheRig::Model changed;
      std::array<uint64_t, 7>& sums = history.emplace_back();
      writer.take_snapshot();
      writer.rig.transact(txn, [&] {
        sums = {};
        txn.fingerprint_into(sums[0]);
        CacheRig::scramble(txn, changed = model, Rng(seed));
        sums = {sums[0],          txn.units(),         txn.bytes(),      txn.records_met(),
                txn.disk_units(), txn.changed_bytes(), txn.total().bytes};
      });
      model = changed;
      if (budget_bytes < kMiB && seed % 20 == 0) writer.rig.go_cold();
    }
    return history;
  };
  const auto expected = history_of(false, 64 * kMiB);
  EXPECT_TRUE(history_of(true, 64 * kMiB) == expected);
  EXPECT_TRUE(history_of(false, 64 * kKiB) == expected);
  EXPECT_TRUE(history_of(true, 64 * kKiB) == expected);
}

TEST(Write, OnlyADirectOneShowsInTheCacheBeforeItsCommit) {
  for (const bool deferred : {false, true}) {
    Writer writer(deferred, kMiB);
    writer.rig.put("k", "old");
    const Item* item = writer.cached("k");
    writer.begin();
    writer.txn.find(kSpace, "k").assign("new");
    writer.txn.fresh(kSpace, "other").assign("v");
    EXPECT_EQ(item->value(), deferred ? "old" : "new");
    EXPECT_EQ(writer.rig.cache.total().records, deferred ? 1 : 2);
    EXPECT_EQ(writer.txn.size(kSpace).records, 2);
    writer.txn.commit();
    EXPECT_EQ(writer.cached("k")->value(), "new");
    EXPECT_EQ(writer.rig.cache.total().records, 2);
  }
}

TEST(Write, AnAbortTakesBackEveryKindOfChange) {
  for (const bool deferred : {false, true}) {
    Writer writer(deferred, kMiB);
    Txn& txn = writer.txn;
    for (const View name : {"grown", "erased", "unread"}) writer.rig.put(name, "old");
    const uint64_t bytes = writer.rig.cache.total().bytes;
    uint32_t word = 1;
    writer.begin();
    txn.find(kSpace, "grown").splice(0, 1, "c");  // in place, before it has to move
    txn.find(kSpace, "grown").splice(1, 0, Bytes(5000, 'x'));
    txn.find(kSpace, "erased").erase();
    txn.erase_unread(kSpace, "unread", 3);
    txn.drop(kSpace);
    txn.save(std::as_writable_bytes(std::span(&word, 1)));
    word = 2;
    txn.abort();
    for (const View name : {"grown", "erased", "unread"}) EXPECT_EQ(writer.rig.get(name), "old");
    EXPECT_EQ(writer.rig.cache.total().bytes, bytes);
    EXPECT_EQ(word, 1);
  }
}

TEST(Write, PaysForAPageOnceHoweverOftenItEditsIt) {
  Writer writer(false, kMiB);
  writer.rig.put("page", Bytes(4000, 'a'));
  writer.begin();
  Record page = writer.txn.find(kSpace, "page");
  for (int edit = 0; edit < 10'000; ++edit) page.splice(edit % 4000, 1, "b");
  EXPECT_LT(writer.txn.bytes(), 3 * 4000);
  writer.txn.abort();
  EXPECT_EQ(writer.rig.get("page"), Bytes(4000, 'a'));
}

// Edits in place lead up to one that both saves the value whole and moves it. Each of their charges fails in turn.
TEST(Write, LeavesTheRecordWholeWhicheverChargeMeetsTheLimit) {
  const Bytes value(100, 'v');
  for (int edits = 0; edits < 12; ++edits) {
    CacheRig rig(1, kMiB);
    rig.put("page", value);
    for (uint64_t bytes = 0; bytes < 1000; bytes += 10) {
      rig.txn.begin({.bytes = bytes});
      const auto edit_and_grow = [&] {
        Record page = rig.txn.find(kSpace, "page");
        for (int edit = 0; edit < edits; ++edit) page.splice(0, 1, "e");
        page.splice(0, 0, Bytes(1000, 'g'));
      };
      EXPECT_THROW(edit_and_grow(), OverWorkLimit);
      rig.txn.abort();
      rig.put(std::to_string(1000 + bytes), Bytes(100, 'x'));  // it would take the memory, had that been freed
      const Item* page = rig.cache.peek(store::Key::of(kSpace, "page"));
      ASSERT_TRUE(page != nullptr && page->value() == value) << edits << " edits, " << bytes << " bytes";
    }
  }
}

}  // namespace
}  // namespace lockstep::cache
