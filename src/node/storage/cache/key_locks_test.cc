#include "node/storage/cache/key_locks.h"

#include <gtest/gtest.h>

namespace lockstep::cache {
namespace {

class Locks : public ::testing::Test {
 protected:
  void write(uint64_t hash) {
    locks.note_opened(hash);
    locks.lock_opened();
    locks.unlock();
  }

  Epochs epochs;
  io::Chaos chaos;
  KeyLocks locks{epochs, chaos};
  KeyLocks::Reader reader{locks};
};

TEST_F(Locks, AnOvertakenReaderStaysOvertakenHoweverOftenItAsks) {
  ASSERT_TRUE(reader.begin(locks.generation()) && reader.lock(1));
  write(1);
  EXPECT_FALSE(reader.is_current());
  EXPECT_FALSE(reader.is_current());
  reader.end();
  ASSERT_TRUE(reader.begin(locks.generation()) && reader.lock(1));
  EXPECT_TRUE(reader.is_current());
  locks.begin_generation();
  EXPECT_FALSE(reader.is_current());
  EXPECT_FALSE(reader.is_current());
}

TEST_F(Locks, AReaderGoesOnWhenOnlyAnotherIsOvertaken) {
  KeyLocks::Reader other(locks);
  ASSERT_TRUE(reader.begin(locks.generation()) && reader.lock(1));
  ASSERT_TRUE(other.begin(locks.generation()) && other.lock(2));
  write(2);
  EXPECT_TRUE(reader.is_current());
  EXPECT_FALSE(other.is_current());
}

}  // namespace
}  // namespace lockstep::cache
