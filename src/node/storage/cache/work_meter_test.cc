#include "node/storage/cache/work_meter.h"

#include <gtest/gtest.h>

namespace lockstep::cache {
namespace {

class MeterWithRoom final : public WorkMeter {
 public:
  std::vector<size_t> asked;
  size_t room = SIZE_MAX;

 private:
  bool make_room(size_t bytes) override {
    asked.push_back(bytes);
    return bytes <= room;
  }
};

TEST(WorkMeter, AllowsExactlyEachLimit) {
  WorkMeter meter;
  meter.reset({.units = 2000, .bytes = 100, .records = 3, .disk_units = 5});
  meter.charge(2000);
  meter.charge_bytes(100);
  meter.count_records(3);
  meter.count_disk_bytes(6 * WorkMeter::kDiskBytesPerUnit - 1);
  EXPECT_THROW(meter.charge(1), OverWorkLimit);
  EXPECT_THROW(meter.charge_bytes(1), OverWorkLimit);
  EXPECT_THROW(meter.count_records(1), OverWorkLimit);
  EXPECT_THROW(meter.count_disk_bytes(1), OverWorkLimit);
  EXPECT_FALSE(meter.gave_up());
}

TEST(WorkMeter, GivesUpPastItsPatienceUnlessTheLimitIsPassedToo) {
  for (const bool in_bytes : {false, true}) {
    for (const uint64_t work : {11, 101}) {
      WorkMeter meter;
      meter.reset({100, 100});
      meter.give_up_past({10, 10});
      EXPECT_THROW(in_bytes ? meter.charge_bytes(work) : meter.charge(work), OverWorkLimit);
      EXPECT_EQ(meter.gave_up(), work == 11);
    }
  }
}

TEST(WorkMeter, PatienceOutlastsALiftedLimitButNotTheRun) {
  WorkMeter meter;
  meter.reset({});
  meter.give_up_past({10, 10});
  meter.lift_limit();
  EXPECT_THROW(meter.charge(11), OverWorkLimit);
  meter.reset({});
  meter.charge(11);
  EXPECT_FALSE(meter.gave_up() || meter.has_patience());
  EXPECT_EQ(meter.units(), 11);
}

TEST(WorkMeter, ChargesByThePricesOfTheBehaviourVersion) {
  for (const bool costs : {false, true}) {
    WorkMeter meter;
    meter.set_prices({.passes = costs, .huge_records = costs});
    meter.reset({});
    meter.charge_pass(kKiB - 1);
    meter.charge_pass(3 * kKiB);
    meter.count_records(10);
    meter.charge_scattered(0);
    EXPECT_EQ(meter.units(), costs ? 3 : 0);
    EXPECT_EQ(meter.disk_units(), costs ? 64 : 0);
  }
}

TEST(WorkMeter, ForgetsHowFarItGotPastTheLimit) {
  WorkMeter meter;
  meter.reset({.units = 100});
  meter.count_units(500);
  EXPECT_THROW(meter.charge(0), OverWorkLimit);
  meter.forget_units_past_limit();
  EXPECT_EQ(meter.units(), 101);
}

TEST(WorkMeter, PausesEveryFewHundredUnitsUntilItIsToldToGiveUp) {
  WorkMeter meter;
  int pauses = 0;
  meter.pause_with([&] { return ++pauses < 10; });
  meter.reset({});
  EXPECT_THROW(for (int unit = 0; unit < 10'000; ++unit) meter.charge(1), OverWorkLimit);
  EXPECT_TRUE(meter.gave_up());
  EXPECT_EQ(meter.units(), 10 * 513);
  meter.pause();  // what unwinds after giving up may still charge
  EXPECT_EQ(pauses, 10);
  meter.pause_and_carry_on();
  EXPECT_EQ(pauses, 11);
}

TEST(WorkMeter, PausesOnceForManySmallChargesOfBytesAndAtEachLargeOne) {
  WorkMeter meter;
  int pauses = 0;
  meter.set_prices({.passes = false});
  meter.pause_with([&] { return ++pauses > 0; });
  meter.reset({});
  meter.charge_bytes(256 * kKiB);
  for (int charge = 0; charge < 1024; ++charge) meter.charge_bytes(32);
  EXPECT_EQ(pauses, 8);
  meter.charge_bytes(4 * kKiB);
  EXPECT_EQ(pauses, 9);
}

TEST(WorkMeter, AsksForRoomOnlyOnceItHoldsMuch) {
  MeterWithRoom meter;
  meter.set_prices({.passes = false});
  meter.reset({});
  meter.charge_bytes(256 * kKiB);
  meter.charge_bytes(7);
  meter.count_bytes(kMiB);
  EXPECT_EQ(meter.asked, std::vector<size_t>{7});
  meter.room = 100;
  EXPECT_THROW(meter.expect_growth(101), OverWorkLimit);
  EXPECT_TRUE(meter.gave_up());
}

}  // namespace
}  // namespace lockstep::cache
