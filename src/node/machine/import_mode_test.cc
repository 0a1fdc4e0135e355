// Import mode: what an import source finds, what other clients find, and what sweeps leave.
#include <gtest/gtest.h>

#include "node/data/keyspace/upkeep.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::split;

class InImportMode : public ::testing::Test {
 protected:
  InImportMode() {
    rig.on_reply = [this](uint64_t /*ticket*/, View given) { reply = given; };
    rig.restart_as_sender();
    log.upgrade();
    write("LOCKSTEP SET import-mode yes");
  }

  Bytes write(const testing::Words& words, bool is_import_source = false) {
    testing::Parsed parsed({words});
    parsed.request.is_import_source = is_import_source;
    Bytes payload;
    encode_request(parsed.request, payload);
    log.propose(std::move(payload));
    rig.play(log);
    return reply;
  }
  Bytes write(const char* text) { return write(split(text)); }
  Bytes import(const Bytes& text) { return write(split(text), true); }

  void sweep_a_second_later() {
    log.now += 1000;
    Bytes payload;
    encode_signal(Kind::kSweep, serialize(rig.machine->state().last_sweep), payload);
    log.propose(std::move(payload));
    rig.play(log);
  }

  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig rig{world, {}};
  Bytes reply;
};

TEST_F(InImportMode, ALateWriteFindsAKeyThatOthersDoNot) {
  import("SET gold 100 PX 10");
  sweep_a_second_later();
  EXPECT_EQ(rig.read("EXISTS gold"), "0");
  EXPECT_EQ(rig.read("DBSIZE"), "0");
  EXPECT_EQ(write("PERSIST gold"), ":0\r\n");
  EXPECT_EQ(import("INCR gold"), ":101\r\n");
  EXPECT_EQ(rig.read("EXISTS gold"), "0");
  EXPECT_EQ(import("PERSIST gold"), ":1\r\n");
  EXPECT_EQ(write("INCR gold"), ":102\r\n");
}

TEST_F(InImportMode, ADeadlineThatHasPassedIsStored) {
  for (const char* command : {"SET k 1 PXAT 5", "PEXPIREAT k 5", "GETEX k PXAT 5"}) {
    import("SET k 1");
    import(command);
    EXPECT_EQ(rig.read("EXISTS k"), "0") << command;
    EXPECT_EQ(import("PEXPIRETIME k"), ":5\r\n") << command;
  }
  const Bytes dump = import("DUMP k");
  const size_t start = dump.find('\n') + 1;
  write({"RESTORE", "copy", "5", dump.substr(start, dump.size() - start - 2), "ABSTTL"}, true);
  EXPECT_EQ(import("PEXPIRETIME copy"), ":5\r\n");
}

TEST_F(InImportMode, FieldsStayTooThoughAWriteOfAnotherClientMeetsTheirHash) {
  import("HSET bag gold 100 gems 5");
  import("HPEXPIREAT bag 5 FIELDS 2 gold gems");
  sweep_a_second_later();
  EXPECT_EQ(write("COPY bag other"), ":0\r\n");
  EXPECT_EQ(import("HINCRBY bag gold 1"), ":101\r\n");
  EXPECT_EQ(import("COPY bag other"), ":1\r\n");
  EXPECT_EQ(import("HLEN other"), ":2\r\n");
  import("HPERSIST bag FIELDS 1 gold");
  EXPECT_EQ(write("HVALS bag"), "*1\r\n$3\r\n101\r\n");
  EXPECT_EQ(write("HSET other coal 1"), ":1\r\n");
  EXPECT_EQ(import("HLEN other"), ":1\r\n");
}

TEST_F(InImportMode, ReadsOfOthersAwaitNoSweep) {
  write({"EVAL", "for i = 1, 30000 do redis.call('SET', i, 1, 'PX', 100) end", "0"});
  sweep_a_second_later();
  EXPECT_EQ(keyspace::next_sweep(rig.machine->state().catalog), std::nullopt);
  EXPECT_EQ(rig.read("DBSIZE"), "0");
  EXPECT_EQ(rig.read("RANDOMKEY"), rig.read("GET absent"));
  EXPECT_EQ(import("DBSIZE"), ":30000\r\n");
}

TEST_F(InImportMode, ItsEndSweepsAndShutsOutTheSource) {
  import("SET gold 100 PX 10");
  sweep_a_second_later();
  EXPECT_EQ(rig.machine->key_counts().expired, 0);
  write("LOCKSTEP SET import-mode no");
  EXPECT_EQ(import("SET late 1"), "-ERR Server is not in import mode\r\n");
  sweep_a_second_later();
  EXPECT_EQ(rig.machine->key_counts().expired, 1);
  EXPECT_EQ(rig.read("DBSIZE"), "0");
}

TEST_F(InImportMode, ACheckpointTellsForHowLongItsSourceHasBeenSilent) {
  const auto idle_seconds = [&] { return Checkpoint::decode(rig.machine->state().encode())->import_idle_seconds(); };
  EXPECT_EQ(idle_seconds(), 0);
  log.now += 70'000;
  write("SET own 1");
  EXPECT_EQ(idle_seconds(), 70);
  import("SET gold 100");
  EXPECT_EQ(idle_seconds(), 0);
  write("LOCKSTEP SET import-mode no");
  EXPECT_EQ(idle_seconds(), std::nullopt);
}

}  // namespace
}  // namespace lockstep::machine
