#include "node/machine/reads/snapshot.h"

#include <gtest/gtest.h>

#include <thread>

#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;

class Snapshots : public ::testing::Test {
 protected:
  Snapshots() { log_.upgrade(); }

  void write(const Bytes& command) {
    log_.write({split(command)});
    rig_.play(log_);
  }
  Bytes read(const SnapshotPtr& snapshot, const Bytes& command) {
    const testing::Parsed parsed({split(command)});
    Backend::Waiter waiter{.wake = [](void* /*owner*/) {}, .snapshot = snapshot};
    Bytes out;
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    for (;;) {
      const Backend::Read end = rig_.machine->read(parsed.request, 0, reply, waiter, outcome);
      if (end != Backend::Read::kCold) return end == Backend::Read::kOvertaken ? "overtaken" : out;
      CHECK(world_.run_until([&] { return !waiter.hold->waiting(); }, 10s));
    }
  }
  Bytes read_on_thread(const Bytes& command) {
    Bytes out;
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    rig_.machine->read_on_thread(testing::Parsed({split(command)}).request, {.thread = 1}, reply, outcome);
    return out;
  }
  bool is_unchanged_by(View key, const Bytes& command) {
    const keyspace::Version before = rig_.machine->state().version;
    write(command);
    const ReadStamp stamp{
        .keys = {hash64(key)}, .version = before, .valid_until = keyspace::kNever, .is_complete = true};
    return rig_.machine->confirm(std::array{&stamp}, 0, 0) == 1;
  }

  sim::World world_{1};
  testing::WrittenLog log_;
  testing::MachineRig rig_{world_, {}};
};

TEST_F(Snapshots, ServeHotColdAndLongReadsAtTheirOwnTime) {
  Bytes add = "SADD large";
  for (int member = 0; member < 20'000; ++member) add += " m" + std::to_string(member);
  write(add);
  write("MSET hot 1 cold 2");
  write("SET expiring 3 PX 1000");
  rig_.go_cold();
  const SnapshotPtr snapshot = rig_.machine->snapshot();
  log_.now += 5000;
  write("SET hot changed");
  write("SREM large m1");
  EXPECT_EQ(read(snapshot, "MGET hot cold expiring"), "*3\r\n$1\r\n1\r\n$1\r\n2\r\n$1\r\n3\r\n");
  EXPECT_EQ(read(snapshot, "SINTERCARD 2 large large"), ":20000\r\n");
  EXPECT_EQ(rig_.machine->long_reads_begun(), 1);
}

TEST_F(Snapshots, SurviveTheRemovalOfWhatIsCold) {
  const Bytes large(500 * kKiB, 'v');
  write("SET large " + large);
  write("SET small v");
  rig_.go_cold();
  const SnapshotPtr snapshot = rig_.machine->snapshot();
  write("DEL large");
  write("FLUSHALL");
  rig_.machine->checkpoint(nullptr);
  world_.run_for(100ms);
  EXPECT_EQ(read(snapshot, "KEYS s*"), "*1\r\n$5\r\nsmall\r\n");
  EXPECT_TRUE(read(snapshot, "GET large") == fmt::format("${}\r\n{}\r\n", large.size(), large));
}

TEST_F(Snapshots, ThatAreLentOutlastLargeDeletionsButOnlyForAMoment) {
  rig_.machine->set_memory(60 * kMiB);
  write("SET counter 1");
  for (int image = 0; image < 5; ++image) write(fmt::format("SET {} {}", image, Bytes(9 * kMiB, 'v')));
  const SnapshotPtr snapshot = rig_.machine->snapshot();
  for (int image = 0; image < 5; ++image) log_.write({split(fmt::format("DEL {}", image))});
  rig_.receive(log_);
  world_.run_for(20ms);
  EXPECT_EQ(read(snapshot, "GET counter"), "$1\r\n1\r\n");
  EXPECT_LT(rig_.play(log_), 300ms);
  EXPECT_EQ(read(snapshot, "GET counter"), "overtaken");
}

TEST_F(Snapshots, ThatAreLentOutlastAFlushWhileTheCacheIsShortOfRoom) {
  write("SET cold 1");
  rig_.go_cold();
  rig_.machine->set_memory(4 * kMiB);
  const SnapshotPtr snapshot = rig_.machine->snapshot();
  log_.write({split("FLUSHALL"), split("SET large " + Bytes(3 * kMiB, 'v'))});
  rig_.receive(log_);
  world_.run_for(20ms);
  EXPECT_EQ(read(snapshot, "GET cold"), "$1\r\n1\r\n");
}

TEST_F(Snapshots, ArePublishedOnlyWhileSomeThreadReads) {
  write("SET k 1");
  EXPECT_EQ(read_on_thread("GET k"), "");
  write("SET k 2");
  EXPECT_EQ(read_on_thread("GET k"), "$1\r\n2\r\n");
  for (int entry = 0; entry < 10; ++entry) {
    log_.write(std::vector(1000, split("INCR n")));
    rig_.play(log_);
  }
  EXPECT_EQ(read_on_thread("GET k"), "");
}

TEST_F(Snapshots, CanBePublishedBeforeTheReplyToAWrite) {
  world_.chaos().force("threads read old versions", 1);  // under locks they see a write whether it is published or not
  for (const bool planted : {false, true}) {
    if (planted) world_.chaos().plant("reply-before-publication");
    write("SET k old");
    rig_.checkpoint();
    rig_.restart_as_sender();
    read_on_thread("GET k");
    rig_.read("GET k");
    Bytes seen;
    rig_.on_reply = [&](uint64_t /*ticket*/, View /*reply*/) {
      rig_.machine->publish();
      seen = read_on_thread("GET k");
    };
    write("SET k new");
    rig_.on_reply = nullptr;
    EXPECT_EQ(seen, planted ? "$3\r\nold\r\n" : "$3\r\nnew\r\n");
  }
}

TEST_F(Snapshots, MayOutlastTheirMachineAndEndOnAnyThread) {
  write("SET k v");
  SnapshotPtr early = rig_.machine->snapshot();
  SnapshotPtr late = rig_.machine->snapshot();
  std::jthread other([&] { early.reset(); });
  rig_.restart();
  EXPECT_EQ(read(late, "GET k"), "overtaken");
  other = std::jthread([&] { late.reset(); });
}

TEST_F(Snapshots, ThatAreReturnedDuringAnEntryKeepNothingOfItsLaterWrites) {
  constexpr int kKeys = 20;
  const Bytes value(16 * kKiB, 'v');
  Bytes payload;
  for (int key = 0; key < kKeys; ++key) {
    write(fmt::format("SET k{} {}", key, value));
    encode_request(testing::Parsed({split(fmt::format("SETRANGE k{} 0 w", key))}).request, payload);
  }
  log_.propose(std::move(payload));

  struct Holder final : io::Interleaver {
    explicit Holder(Machine& lender) : machine(lender) { current = this; }
    ~Holder() override { current = nullptr; }
    void interleave() override {
      if (machine.state().version >= returns_at) snapshot.reset();
      peak_bytes = std::max(peak_bytes, machine.cache().memory_bytes());
    }
    void wait_for_others() override {}
    Machine& machine;
    SnapshotPtr snapshot = machine.snapshot();
    const keyspace::Version returns_at = machine.state().version + 2;
    size_t peak_bytes = 0;
  } holder(*rig_.machine);
  const size_t bytes_before = rig_.machine->cache().memory_bytes();
  rig_.play(log_);
  EXPECT_GT(holder.peak_bytes, bytes_before + value.size());
  EXPECT_LT(holder.peak_bytes, bytes_before + (4 * value.size()));
}

TEST_F(Snapshots, AreNotNeededForKeysThatAreKnownToBeUnchanged) {
  EXPECT_FALSE(is_unchanged_by("k", "SET k v"));
  EXPECT_TRUE(is_unchanged_by("k", "SET other v"));
  EXPECT_TRUE(is_unchanged_by("k", "SETNX k w"));
  EXPECT_FALSE(is_unchanged_by("k", "SWAPDB 0 1"));
  write("XADD k 1-1 f v");
  write("XGROUP CREATE k group 0");
  EXPECT_FALSE(is_unchanged_by("k", "XREADGROUP GROUP group consumer STREAMS k >"));
  EXPECT_FALSE(is_unchanged_by("k", "FLUSHALL"));
}

// A WATCH takes that version. If it were one too low, a write that its client has seen would discard the transaction.
TEST_F(Snapshots, ThatAreTakenWhileAWritesEventsArePassedOnHaveItsVersion) {
  struct Subscriber final : Observer {
    bool wants_events() const override { return true; }
    void on_events(std::span<const keyspace::Event> /*events*/) override { hear(); }
    void on_note(uint64_t /*origin*/, View /*note*/, const Outcome& /*outcome*/) override {}
    Task hear;
  } subscriber;
  write("SET stock 1");
  read_on_thread("GET stock");
  write("SET stock 2");
  Bytes seen;
  Outcome on_thread;
  SnapshotPtr lent;
  subscriber.hear = [&] {
    resp::Reply reply(seen, resp::Protocol::kResp2);
    rig_.machine->read_on_thread(testing::Parsed({split("GET stock")}).request, {.thread = 1}, reply, on_thread);
    lent = rig_.machine->snapshot();
  };
  rig_.observed_by = &subscriber;
  write("SET stock 3");
  rig_.observed_by = nullptr;
  EXPECT_EQ(seen, "$1\r\n3\r\n");
  EXPECT_EQ(on_thread.version, rig_.machine->state().version);
  EXPECT_EQ(lent->version, rig_.machine->state().version);
}

}  // namespace
}  // namespace lockstep::machine
