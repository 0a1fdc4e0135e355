#include "node/machine/strain.h"

#include <gtest/gtest.h>

namespace lockstep::machine {
namespace {

using namespace strain;

TEST(Strain, EachHasTheBytesThatOtherReleasesExpect) {
  const std::vector<std::pair<Strain, View>> all{{Voucher{5, 6}, "\5\6"},
                                                 {TooSlow{}, "t"},
                                                 {Returning{}, "r"},
                                                 {ShortOfRoom{}, "b"},
                                                 {strain::Pace{7}, "pc\7"},
                                                 {ColdSweep{}, "s"},
                                                 {IsAnyAhead{}, "?"},
                                                 {Ahead{}, "a"},
                                                 {Finished{7}, "fn\7"},
                                                 {Pledge{7}, "pl\7"},
                                                 {Release{7}, "rl\7"},
                                                 {ChosenAfter{7}, "ct\7"},
                                                 {Chosen{}, "c"}};
  ASSERT_EQ(all.size(), std::variant_size_v<Strain>);
  for (const auto& [message, bytes] : all) {
    EXPECT_EQ(detail_of(message), bytes);
    const Strain parsed = parse_strain(bytes).value();
    EXPECT_EQ(parsed.index(), message.index()) << bytes;
    EXPECT_EQ(detail_of(parsed), bytes);
  }
}

TEST(Strain, NoVoucherPassesForAnotherMessage) {
  for (uint64_t applied = 0; applied < 300; ++applied) {
    for (uint64_t received = 0; received < 300; ++received)
      ASSERT_TRUE(std::holds_alternative<Voucher>(parse_strain(detail_of(Voucher{applied, received})).value()));
  }
}

TEST(Strain, OneThatIsUnknownOrCutShortIsNone) {
  for (const View detail : {"", "z", "zz\7", "fn\x87", "pl\7\7"}) EXPECT_FALSE(parse_strain(detail)) << detail;
}

}  // namespace
}  // namespace lockstep::machine
