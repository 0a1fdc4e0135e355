#include "node/machine/vouchers.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace lockstep::machine {
namespace {

class Vouching : public ::testing::Test {
 protected:
  void queue(feed::Incarnation origin, Kind kind, View detail = {}) {
    Bytes framed;
    encode_signal(kind, detail, framed);
    vouchers.note(origin, Decoder(framed).string());
  }
  void strain(feed::Incarnation origin, View detail) { queue(origin, Kind::kStrain, detail); }

  Vouchers vouchers{{.applied = 100, .received = 50}};
};

TEST_F(Vouching, NeedsEveryMemberWithAnOperationInTheQueue) {
  EXPECT_EQ(vouchers.vouched(), 50);
  queue(1, Kind::kSweep);
  queue(2, Kind::kSweep);
  strain(1, serialize(Voucher{100, 38}));
  EXPECT_EQ(vouchers.vouched(), 0);
  strain(2, serialize(Voucher{99, 44}));
  EXPECT_EQ(vouchers.vouched(), 37);
}

TEST_F(Vouching, NeedsAMajorityAndNobodyKnownToBeAhead) {
  for (const feed::Incarnation member : {1, 2, 3}) vouchers.count(member);
  strain(1, serialize(Voucher{100, 38}));
  EXPECT_EQ(vouchers.vouched(), 0);
  strain(2, serialize(Voucher{99, 44}));
  strain(3, "r");
  EXPECT_EQ(vouchers.vouched(), 37);
  strain(3, serialize(Voucher{101, 45}));
  EXPECT_EQ(vouchers.vouched(), 0);
}

TEST_F(Vouching, WithoutAMajorityStillNeedsWhoeverIsAheadOrHasAnOperationInTheQueue) {
  for (const feed::Incarnation member : {1, 2, 3}) vouchers.count(member);
  EXPECT_EQ(vouchers.vouched_by_any(), 50);
  queue(1, Kind::kSweep);
  strain(1, serialize(Voucher{100, 38}));
  EXPECT_EQ(vouchers.vouched_by_any(), 37);
  strain(2, detail_of(strain::Ahead{}));
  EXPECT_EQ(vouchers.vouched_by_any(), 0);
}

TEST_F(Vouching, ANodeThatReleasesItsPledgeForThisWriteHasFinishedIt) {
  strain(1, serialize(Voucher{100, 38}));
  strain(1, detail_of(strain::Release{99}));
  EXPECT_EQ(vouchers.sign_of_unfinished(), 37);
  strain(1, detail_of(strain::Release{100}));
  EXPECT_EQ(vouchers.sign_of_unfinished(), 0);
}

TEST_F(Vouching, GainsNothingFromANodeThatIsAheadOrOfAnOlderRelease) {
  vouchers.count(1);
  strain(1, serialize(Voucher{101, 29}));
  strain(1, "");
  strain(1, "b");
  EXPECT_EQ(vouchers.vouched(), 0);
}

}  // namespace
}  // namespace lockstep::machine
