#include "node/storage/cache/vacancies.h"

#include <gtest/gtest.h>

#include "testing/cache_rig.h"

namespace lockstep::cache {
namespace {

using testing::CacheRig;
constexpr Space kSpace = CacheRig::kSpace;

void expect_scan_to_give(Txn& txn, const CacheRig::Model& model) {
  size_t found = 0;
  txn.scan(kSpace, 0, 1000, [&](View name, View /*head*/) { found += model.contains(Bytes(name)) ? 1 : 1000; });
  EXPECT_TRUE(txn.cold() || found == model.size()) << found << " of " << model.size();
}

// Each write is scanned by itself, and by a reader beside it which sees its new records as absent.
TEST(Vacancies, HideNoRecordFromAnyTransaction) {
  CacheRig rig(1, 16 * kMiB);
  CacheRig::Model model;
  Txn beside(rig.cache, Txn::Kind::kRetained);
  for (uint64_t round = 0; round < 600; ++round) {
    if (round % 50 == 0) {
      rig.go_cold();
      for (int name = round % 100 == 0 ? 0 : 150; name < 1000; ++name) rig.get(std::to_string(name));
    }
    const CacheRig::Model before = model;
    RetainedSnapshot snapshot(rig.cache, nullptr);
    beside.read_from(&snapshot);

    beside.begin({});
    CacheRig::scramble(beside, model, Rng(~round));
    rig.transact([&] { expect_scan_to_give(rig.txn, before); });
    expect_scan_to_give(beside, model);
    beside.abort();

    rig.transact([&] {
      for (int name = 0; name < 300 && round % 2 == 0 && round % 100 < 50; ++name)
        rig.txn.find(kSpace, std::to_string(name));
      expect_scan_to_give(rig.txn, model = before);
      CacheRig::scramble(rig.txn, model, Rng(round));
      expect_scan_to_give(rig.txn, model);
    });
    rig.transact([&] { expect_scan_to_give(rig.txn, model); });
    rig.transact(beside, [&] { expect_scan_to_give(beside, before); });
  }
}

}  // namespace
}  // namespace lockstep::cache
