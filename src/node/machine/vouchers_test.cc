#include "node/machine/vouchers.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace lockstep::machine {
namespace {

class Vouching : public ::testing::Test {
 protected:
  void strain(feed::Incarnation origin, View detail) {
    Bytes framed;
    encode_signal(Kind::kStrain, detail, framed);
    vouchers.note(origin, Decoder(framed).string());
  }

  Vouchers vouchers{{.applied = 100, .received = 50}};
};

TEST_F(Vouching, NeedsEveryOtherMember) {
  EXPECT_EQ(vouchers.vouched(), 50);
  vouchers.await(1);
  vouchers.await(2);
  strain(1, serialize(Voucher{100, 38}));
  EXPECT_EQ(vouchers.vouched(), 0);
  strain(2, serialize(Voucher{99, 44}));
  EXPECT_EQ(vouchers.vouched(), 37);
}

TEST_F(Vouching, GainsNothingFromANodeThatIsAheadOrOfAnOlderRelease) {
  vouchers.await(1);
  strain(1, serialize(Voucher{101, 29}));
  strain(1, "");
  strain(1, "b");
  EXPECT_EQ(vouchers.vouched(), 0);
}

}  // namespace
}  // namespace lockstep::machine
