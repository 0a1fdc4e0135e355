#include "node/rdb/snapshot_file.h"

#include <gtest/gtest.h>

#include "node/rdb/reader.h"
#include "node/rdb/writer.h"
#include "testing/costs.h"
#include "testing/session.h"

namespace lockstep::rdb {
namespace {

class SnapshotFile : public ::testing::Test, FileSink {
 protected:
  void run(View script) { ASSERT_EQ(redis({"EVAL", script, "0"}), "nil"); }

  // The file's only key must come out as its DUMP does. Returns the memory that making the file took.
  size_t expect_written_whole() {
    redis.catalog.settings.work = {.units = 100'000'000, .bytes = kGiB};
    const auto snapshot = redis.checkpoint();
    Bytes file;
    file.reserve(64 * kMiB);
    const auto go_on = [](uint64_t /*keys*/) { return Status(); };
    const auto put = [&](uint64_t /*file_bytes*/, View piece) {
      file += piece;
      return Status();
    };
    const size_t peak = testing::peak_bytes(
        [&] { EXPECT_TRUE(stream_snapshot({*snapshot, redis.catalog, redis.now, go_on}, put).ok()); });
    Input in(file, UINT64_MAX);
    read_file(in, *this);
    const Bytes payload = read_back_.take_payload();
    EXPECT_TRUE(redis.raw({{"DUMP", "k"}}) == fmt::format("${}\r\n{}\r\n", payload.size(), payload));
    return peak;
  }

  testing::Session redis;

 private:
  ValueSink& key(const Key& /*key*/) override { return read_back_; }
  void unsupported(View what, bool /*of_key*/) override { ADD_FAILURE() << what; }
  void library(View source) override { ADD_FAILURE() << source; }

  Writer read_back_{kRedis72Version};
};

TEST_F(SnapshotFile, GroupsOfEveryShapeComeWhole) {
  run("redis.call('XGROUP', 'CREATE', 'k', 'idle', 0, 'MKSTREAM')");
  expect_written_whole();
  run(R"(local names = {'', 'a', 'a\0', 'a\0b', 'ab', string.rep('n', 300), string.rep('n', 301), '\255'}
         for i = 1, 400 do redis.call('XADD', 'k', i, 'f', i) end
         for g, group in ipairs(names) do
           redis.call('XGROUP', 'CREATE', 'k', group, 0)
           for i = 0, (g % 3) * 40 - 1 do
             redis.call('XREADGROUP', 'GROUP', group, names[i % 7 + 1], 'COUNT', 3, 'STREAMS', 'k', '>')
           end
         end
         redis.call('XACK', 'k', '', 4, 5, 6, 25, 26, 27, 46, 47, 48, 67, 68, 69, 88, 89, 90, 109, 110, 111))");
  expect_written_whole();
  run("redis.call('XTRIM', 'k', 'MAXLEN', 0)");
  expect_written_whole();
}

TEST_F(SnapshotFile, ManyPendingEntriesTakeLittleMemory) {
  run("redis.call('XGROUP', 'CREATE', 'k', 'g', 0, 'MKSTREAM')");
  for (int round = 0; round < 30; ++round) {
    run(fmt::format(R"(for i = 1, 5000 do redis.call('XADD', 'k', '*', 'f', 'v') end
                       redis.call('XREADGROUP', 'GROUP', 'g', string.rep('c', 40) .. {}, 'STREAMS', 'k', '>'))",
                    round % 2));
  }
  EXPECT_LT(expect_written_whole(), 6 * kMiB);
}

TEST_F(SnapshotFile, ALongEntryIsCopiedFewTimes) {
  const Bytes text(8 * kMiB, 'x');
  ASSERT_EQ(redis({"XADD", "k", "1", "f", text}), R"("1-0")");
  ASSERT_EQ(redis({"XADD", "k", "2", text, "v"}), R"("2-0")");
  EXPECT_LT(expect_written_whole(), 5 * text.size());
}

}  // namespace
}  // namespace lockstep::rdb
