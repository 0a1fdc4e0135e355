#include "node/storage/cache/read.h"

#include <gtest/gtest.h>

#include "node/storage/cache/shared_snapshot.h"
#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

constexpr Space kSpace = testing::CacheRig::kSpace;
constexpr size_t kRecordBytes = Slot::kChargedBytes + 1 + 100;

// A Read by itself, with no Write, over each kind of snapshot.
class ReadOf : public ::testing::TestWithParam<View> {
 protected:
  ReadOf() {
    for (const View name : {"a", "b", "c"}) rig_.put(name, Bytes(100, name[0]));
    if (GetParam() == "live") snapshot_ = std::make_unique<LiveSnapshot>(rig_.cache);
    if (GetParam() == "retained") snapshot_ = std::make_unique<RetainedSnapshot>(rig_.cache, nullptr);
    if (GetParam() == "shared") snapshot_ = std::make_unique<SharedSnapshot>(rig_.cache);
    read_.read_from(snapshot_.get());
  }
  Slot& open(View name) { return read_.open(kSpace, name, {}); }

  testing::CacheRig rig_{1, kMiB};
  std::unique_ptr<Snapshot> snapshot_;
  Read read_{rig_.cache};
};

TEST_P(ReadOf, ChargesForEachLookupAndOnceForEachRecord) {
  read_.start({});
  EXPECT_EQ(open("a").item->value(), Bytes(100, 'a'));
  EXPECT_EQ(&open("a"), &open("a"));
  open("b");
  EXPECT_EQ(read_.glance(kSpace, "c"), Bytes(100, 'c'));
  EXPECT_EQ(read_.units(), 4);
  EXPECT_EQ(read_.bytes(), 2 * kRecordBytes);
  EXPECT_EQ(read_.records_met(), 2);
  read_.finish();
}

TEST_P(ReadOf, LeavesNoMarkInAnItem) {
  const Item& item = *rig_.cache.peek(store::Key::of(kSpace, "a"));
  const auto header = [&] { return Bytes(reinterpret_cast<const char*>(&item), sizeof item); };
  const Bytes before = header();
  read_.start({});
  EXPECT_EQ(open("a").item, &item);
  EXPECT_EQ(header(), before);
  read_.finish();
}

TEST_P(ReadOf, SeesAColdRecordAsAbsent) {
  rig_.go_cold();
  read_.start({});
  EXPECT_EQ(open("a").item->present, 0);
  EXPECT_TRUE(read_.cold());
  read_.finish();
  rig_.world.run_for(10ms);
  EXPECT_EQ(rig_.cache.peek(store::Key::of(kSpace, "a")) != nullptr, snapshot_->may_load());
}

TEST_P(ReadOf, ScansInTheOrderOfHashes) {
  read_.start({});
  std::vector<uint64_t> hashes;
  EXPECT_EQ(read_.scan(kSpace, 0, 10, [&](View name, View) { hashes.push_back(hash64(name)); }), 0);
  EXPECT_EQ(hashes.size(), 3);
  EXPECT_TRUE(std::ranges::is_sorted(hashes));
  read_.finish();
}

TEST_P(ReadOf, GetsMemoryBackOnlyIfItStreamsFromARetainedSnapshot) {
  for (const bool streams : {false, true}) {
    const size_t kept = streams && GetParam() == "retained" ? 0 : kRecordBytes;
    read_.start({});
    if (streams) read_.stream();
    Slot& slot = open("a");
    read_.let_go(open("a"));
    EXPECT_EQ(read_.bytes(), kRecordBytes);
    read_.let_go(slot);
    EXPECT_EQ(read_.bytes(), kept);
    open("b");
    read_.let_go_of_all();
    EXPECT_EQ(read_.bytes(), 2 * kept);
    read_.finish();
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ReadOf, ::testing::Values("live", "retained", "shared"));

}  // namespace
}  // namespace lockstep::cache
