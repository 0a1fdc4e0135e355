#include "node/machine/vouchers.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace lockstep::machine {
namespace {

class Vouching : public ::testing::Test {
 protected:
  void write(Position position, feed::Incarnation origin) { vouchers.note(position, origin, operation_of({})); }
  void strain(Position position, feed::Incarnation origin, View detail) {
    Bytes framed;
    encode_signal(Kind::kStrain, detail, framed);
    vouchers.note(position, origin, Decoder(framed).string());
  }

  Vouchers vouchers{{.applied = 100, .received = 50}};
};

TEST_F(Vouching, NeedsEveryNodeWithAWriteInTheQueueAndNoOther) {
  strain(9, 3, serialize(Voucher{100, 8}));
  EXPECT_EQ(vouchers.vouched(), 50);
  write(10, 1);
  write(20, 2);
  EXPECT_EQ(vouchers.vouched(), 9);
  strain(40, 1, serialize(Voucher{100, 38}));
  write(41, 1);
  EXPECT_EQ(vouchers.vouched(), 19);
  strain(45, 2, serialize(Voucher{99, 44}));
  EXPECT_EQ(vouchers.vouched(), 37);
}

TEST_F(Vouching, GainsNothingFromANodeThatIsAheadOrOfAnOlderRelease) {
  write(10, 1);
  strain(30, 1, serialize(Voucher{101, 29}));
  strain(31, 1, "");
  strain(32, 1, "b");
  EXPECT_EQ(vouchers.vouched(), 9);
}

}  // namespace
}  // namespace lockstep::machine
