#include "log/replica/storage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/io/files.h"
#include "common/io/system.h"
#include "log/replica/inspect.h"
#include "sim/world.h"
#include "testing/quiet.h"

namespace lockstep::log {
namespace {

using ::testing::HasSubstr;

constexpr View kDirectory = "/log";
constexpr size_t kSegmentBytes = 64 * kKiB;

struct Program {
  Program(io::Env& env, Reading reading)
      : storage(env, Bytes(kDirectory), kSegmentBytes, [this](size_t count) { synced += count; }) {
    CHECK(env.disk.make_directory(kDirectory).ok());
    stored = *storage.open(reading);
    if (!stored) stored = *storage.format(7, {});
  }

  Storage storage;
  std::optional<Storage::Stored> stored;
  size_t synced = 0;
};

class Rig {
 public:
  explicit Rig(uint64_t seed, Reading reading = Reading::kAfterOutline) : world(seed) {
    lockstep::testing::quiet_logs();
    machine.boot([reading](io::Env& env) { return std::make_unique<Program>(env, reading); });
  }

  Program& program() { return *machine.program<Program>(); }
  raft::LogRecord write(Position position, uint32_t round, size_t bytes) {
    const raft::Slice body = raft::Slice::of(Bytes(bytes, 'x'));
    raft::LogRecord record = raft::make_record({{1, round}, position}, 0, world.rng()(), {}, std::span(&body, 1));
    program().storage.write({record});
    return record;
  }
  void write_synced(Position count) {
    for (Position position = 1; position <= count; ++position) {
      write(position, 0, 5000);
      world.run_for(5ms);
    }
  }
  std::vector<uint64_t> checksums_on_disk() {
    std::vector<uint64_t> checksums;
    const raft::Log& log = program().stored->log;
    for (Position next = log.base().stamp.position + 1; next <= log.last().position;) {
      std::optional<raft::Records> read;
      program().storage.read(next, [&](const Result<raft::Records>& records) { read = *records; });
      CHECK(world.run_until([&] { return read.has_value(); }, 1s) && !read->empty());
      for (const raft::LogRecord& record : *read) checksums.push_back(record.checksum);
      next += read->size();
    }
    return checksums;
  }

  sim::World world;
  sim::Machine& machine = world.add_machine("log");
};

// After any crash the log is as it was after some write no earlier than the last synced one, and is not called damaged.
TEST(Storage, ACrashLosesOnlyWhatWasNotSynced) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Rig rig(seed);
    Rng& rng = rig.world.rng();
    std::vector<uint64_t> log;  // checksums, from position 1
    uint32_t round = 0;
    for (int incarnation = 0; incarnation < 5; ++incarnation) {
      Storage& storage = rig.program().storage;
      std::vector<std::vector<uint64_t>> versions{log};
      Position fixed = log.size();  // never replaced, so it may be trimmed
      for (size_t writes = rng.below(40); writes > 0; --writes) {
        if (rng.chance(0.1) && log.size() > fixed) {
          log.resize(fixed + rng.below(log.size() - fixed));
          ++round;
        }
        log.push_back(rig.write(log.size() + 1, round, rng.below(rng.chance(0.05) ? 100'000 : 6000)).checksum);
        versions.push_back(log);
        rig.world.run_for(rig.world.between(0us, 1ms));
        if (const auto trim = storage.next_trim(); trim && *trim <= fixed && rng.chance(0.2))
          storage.trim({{{1, 0}, *trim}});
      }
      const size_t synced = rig.program().synced;
      rng.chance(0.7) ? rig.machine.power_off() : rig.machine.kill();
      ASSERT_EQ(inspect(rig.machine.disk(), kDirectory, false, [](View) {})->damage, "") << seed;
      rig.machine.start();
      const Position base = rig.program().stored->log.base().stamp.position;
      const std::vector<uint64_t> found = rig.checksums_on_disk();
      const auto version = std::ranges::find_if(versions.begin() + synced, versions.end(), [&](const auto& one) {
        return std::ranges::equal(std::span(one).subspan(base), found);
      });
      ASSERT_NE(version, versions.end()) << seed;
      log = *version;
    }
  }
}

TEST(Storage, DamageInTheMiddleIsToldFromATornTail) {
  Rig rig(1, Reading::kAll);
  rig.program().storage.write({raft::HardState{}});
  rig.write_synced(30);
  rig.machine.kill();
  const Contents whole = *scan(rig.machine.disk(), kDirectory, [](const raft::LogRecord&) {});
  const sim::DiskImage image = rig.machine.disk().copy();

  rig.machine.disk().flip_bit(segment_path(kDirectory, whole.end.segment), whole.end.offset - 4096);
  rig.machine.start();
  EXPECT_EQ(rig.program().stored->log.last().position, 29);
  EXPECT_EQ(rig.program().stored->hard_state.lost, std::nullopt);

  rig.machine.kill();
  rig.machine.disk().restore(image);
  const Extents::Extent middle = *whole.outline.extents().find(15);
  rig.machine.disk().flip_bit(segment_path(kDirectory, middle.place.segment), middle.place.offset + 200);
  for (int starts = 0; starts < 2; ++starts) {
    rig.machine.restart();
    EXPECT_EQ(rig.program().stored->log.last().position, middle.first - 1);
    EXPECT_EQ(rig.program().stored->hard_state.lost, whole.log.last());
  }
}

TEST(Storage, AnEntryDoesNotWaitForTheSyncBefore) {
  Rig rig(1);
  rig.write_synced(2);
  rig.machine.disk().timing().sync = {10ms, 10ms};
  for (Position position = 3; position <= 5; ++position) {
    rig.write(position, 0, 100);
    rig.world.run_for(2ms);
  }
  rig.world.run_for(9ms);
  EXPECT_EQ(rig.program().synced, 5);
}

TEST(Storage, NoWriteCountsBeforeAllEarlierOnesAreSynced) {
  Rig rig(1);
  rig.write_synced(2);
  for (const auto& [position, time] : {std::pair(3, 50ms), {4, 1ms}}) {
    rig.machine.disk().timing().sync = {time, time};
    rig.write(position, 0, 100);
    rig.world.run_for(10ms);
  }
  EXPECT_EQ(rig.program().synced, 2);
  rig.world.run_for(50ms);
  EXPECT_EQ(rig.program().synced, 4);
}

// The frames of entries 3 to 5 are in flight together, and the first of them is then lost.
TEST(Storage, AGapAmongFramesInFlightIsTornUnlessALaterFrameKnewItSynced) {
  for (const bool later_frame : {false, true}) {
    Rig rig(1);
    rig.program().storage.write({raft::HardState{}});
    rig.world.run_for(100ms);
    rig.write_synced(2);
    const Place gap = scan(rig.machine.disk(), kDirectory, [](const raft::LogRecord&) {})->end;
    const raft::LogRecord lost = rig.write(3, 0, 100);
    for (const Position position : {4, 5}) rig.write(position, 0, 100);
    rig.world.run_for(5ms);
    if (later_frame) rig.write(6, 0, 100);
    rig.world.run_for(5ms);
    rig.machine.kill();
    rig.machine.disk().flip_bit(segment_path(kDirectory, gap.segment), gap.offset);
    rig.machine.start();
    EXPECT_EQ(rig.program().stored->log.last().position, 2);
    EXPECT_EQ(rig.program().stored->hard_state.lost.has_value(), later_frame);

    rig.program().storage.write({lost});
    rig.world.run_for(5ms);
    rig.machine.restart();
    EXPECT_EQ(rig.program().stored->log.last().position, 3) << "what lay beyond the gap stays away";
  }
}

TEST(Storage, AStartFromTheOutlineFindsWhatReadingAllDoes) {
  int outlined = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Rig rig(seed);
    Rng& rng = rig.world.rng();
    raft::Stamp stamp{{1, 0}, 0};
    UnixMs time = 0;
    for (int life = 0; life < 4; ++life) {
      for (int count = 0; count < 100; ++count) {
        if (rng.chance(0.03))
          stamp = {{1, stamp.term.round + 1}, stamp.position - rng.below(std::min<Position>(stamp.position, 30) + 1)};
        ++stamp.position;
        const Bytes control =
            rng.chance(0.1) ? serialize(raft::Control(raft::Join{fmt::format("{}", rng.below(9)), rng()})) : "";
        rig.program().storage.write({raft::make_record(stamp, ++time, 0, control, {})});
        rig.world.run_for(1ms);
      }
      rig.machine.power_off();
      const auto found = [&](Reading reading) {
        return *scan(rig.machine.disk(), kDirectory, [](const raft::LogRecord&) {}, reading);
      };
      const Contents all = found(Reading::kAll);
      const Contents quick = found(Reading::kAfterOutline);
      outlined += quick.unread_through > 0 ? 1 : 0;
      EXPECT_LE(quick.segments_read, 8);
      EXPECT_EQ(quick.segments, all.segments);
      EXPECT_EQ(serialize(quick.outline), serialize(all.outline));
      EXPECT_EQ(serialize(quick.log.latest()), serialize(all.log.latest()));
      EXPECT_EQ(quick.log.latest_time(), all.log.latest_time());
      ASSERT_EQ(quick.log.last(), all.log.last());
      stamp = {{1, stamp.term.round + 1}, all.log.last().position};
      for (Position position = 1; position <= stamp.position; ++position)
        ASSERT_EQ(quick.log.stamp_at(position), all.log.stamp_at(position));
      rig.machine.start();
    }
  }
  EXPECT_GT(outlined, 100);
}

TEST(Storage, ALaterFormatIsRefusedByName) {
  Rig rig(1);
  ASSERT_TRUE(write_root(rig.machine.disk(), kDirectory, {.version = kFormatVersion + 1, .cluster = 7}).ok());
  EXPECT_THAT(message_of(inspect(rig.machine.disk(), kDirectory, false, [](View) {}).status()),
              HasSubstr("log format 2"));
}

// Written by the first release. Every later one must read all of it.
TEST(Storage, ReadsTheStoredSampleOfFormat1) {
  const auto system = io::make_system();
  Bytes entries;
  const auto found = inspect(system->env().disk, LOCKSTEP_SOURCE_DIR "/src/log/replica/samples/format-1", false,
                             [&](View line) { entries += fmt::format("{}\n", line); });
  ASSERT_TRUE(found.ok()) << found.status();
  EXPECT_EQ(found->damage, "");
  EXPECT_EQ(entries + found->text,
            *io::read_file(system->env().disk, LOCKSTEP_SOURCE_DIR "/src/log/replica/samples/format-1.txt"));
}

TEST(Storage, ALongLogKeepsFewFilesOpen) {
  Rig rig(1);
  rig.write_synced(400);
  ASSERT_GT(rig.machine.disk().paths().size(), 40);
  constexpr size_t kOpenMax = 1 + (2 * 4);  // the hard state, and the last segment and the spare for each lane
  EXPECT_LE(rig.machine.disk().open_files(), kOpenMax);
  rig.machine.kill();
  rig.machine.start();
  EXPECT_EQ(rig.checksums_on_disk().size(), 400);
  EXPECT_LE(rig.machine.disk().open_files(), kOpenMax);
}

TEST(Storage, ATrimThatHangsCountsAsAHungDisk) {
  Rig rig(1);
  rig.write_synced(100);
  Storage& storage = rig.program().storage;
  rig.world.run_for(1s);
  rig.machine.disk().hang(true);
  storage.trim({{{1, 0}, *storage.next_trim()}});
  const Instant since = storage.awaited_since();
  rig.world.run_for(11s);
  EXPECT_EQ(storage.awaited_since(), since);
  EXPECT_LT(since, rig.machine.loop().now() - 3s);
  rig.machine.disk().hang(false);
  rig.world.run_for(1s);
  EXPECT_EQ(storage.awaited_since(), Instant::max());
}

TEST(Storage, TrimmedSegmentsThatCannotBeRemovedGoWithALaterTrim) {
  Rig rig(1);
  rig.write_synced(200);
  const auto trim = [&](int times) {
    while (times-- > 0) rig.program().storage.trim({{{1, 0}, *rig.program().storage.next_trim()}});
    rig.world.run_for(1s);
  };
  rig.machine.disk().fail_removals(true);
  trim(8);
  ASSERT_TRUE(rig.machine.running());
  rig.machine.kill();
  rig.machine.start();
  rig.machine.disk().fail_removals(false);
  const size_t files = rig.machine.disk().paths().size();
  trim(1);
  EXPECT_LE(rig.machine.disk().paths().size(), files - 7);
}

TEST(Storage, ATrimOutlastsOthersTakingEvenTheReserveForAWhile) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Rig rig(seed);
    rig.write_synced(100);
    rig.machine.disk().set_capacity(0);
    Position trimmed = 0;
    for (int trims = 0; trims < 5; ++trims) {
      if (trims == 4) rig.machine.disk().set_capacity(UINT64_MAX);  // the last overtakes those that wait
      ASSERT_TRUE(rig.machine.running());
      trimmed = *rig.program().storage.next_trim();
      rig.program().storage.trim({{{1, 0}, trimmed}});
      rig.world.run_for(rig.world.between(300ms, 1s));
    }
    ASSERT_TRUE(rig.machine.running());
    rig.machine.power_off();
    rig.machine.start();
    EXPECT_EQ(rig.checksums_on_disk().size(), 100 - trimmed);
  }
}

}  // namespace
}  // namespace lockstep::log
