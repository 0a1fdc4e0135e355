#include "common/io/linux/device_queue.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

TEST(DeviceQueue, OneRingMayFillItButKeepsNoOtherFromItsShare) {
  DeviceQueue queue(200);
  EXPECT_EQ(queue.room(0), 200);
  queue.note_change(0, 200);
  EXPECT_EQ(queue.room(200), 0);
  EXPECT_EQ(queue.room(0), 100);

  queue.note_change(0, 30);
  queue.note_change(200, 160);
  EXPECT_EQ(queue.room(160), 10);
  EXPECT_EQ(queue.room(30), 70);

  queue.note_change(160, 0);
  EXPECT_EQ(queue.room(30), 170);
}

}  // namespace
}  // namespace lockstep::io
