// What one write may do on nodes with much memory.
#include "node/machine/run/work_limits.h"

#include <gmock/gmock.h>

#include "node/resp/reply_parser.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using ::testing::HasSubstr;
using testing::split;
using testing::Words;

class LargeNodes : public ::testing::Test {
 protected:
  LargeNodes() {
    Bytes payload;
    encode_signal(Kind::kUpgrade, serialize(uint64_t{256} * kGiB), payload);
    log.propose(std::move(payload));
    log.write({{"SADD", "s", Bytes(kMiB, 'm')}});
    rig.on_reply = [this](uint64_t /*ticket*/, View bytes) { reply = resp::describe(bytes); };
    rig.restart_as_sender();
    rig.play(log);
  }

  Bytes write(const std::vector<Words>& commands) {
    Bytes payload;
    encode_request(testing::Parsed(commands, commands.size() > 1).request, payload);
    log.propose(std::move(payload));
    rig.play(log);
    return reply;
  }

  // Between 5 and 10 million units, in a request of some kilobytes.
  static Words costly_union() {
    Words words = split("SUNIONSTORE all");
    words.insert(words.end(), 2000, "s");
    return words;
  }

  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig rig{world, {}};
  Bytes reply;
};

TEST_F(LargeNodes, GiveACommandWhatAScriptGetsUntilAnOperatorRaisesIt) {
  EXPECT_EQ(usual_work_limit(rig.machine->state().catalog, {}).units, 5'000'000);
  EXPECT_THAT(write({costly_union()}), HasSubstr("too much work"));
  EXPECT_EQ(rig.read("EXISTS all"), "0");
  write({split("LOCKSTEP SET work-limit-units 50000000")});
  EXPECT_EQ(write({costly_union()}), "1");
}

TEST_F(LargeNodes, GaveItMoreInBehaviour5) {
  rig.machine->ground().state.catalog.behaviour = 5;
  EXPECT_EQ(write({costly_union()}), "1");
}

TEST_F(LargeNodes, GiveMoreToARequestThatBringsMuchData) {
  EXPECT_EQ(write({{"SET", "blob", Bytes(8 * kMiB, 'b')}, costly_union()}), "[OK, 1]");
}

TEST_F(LargeNodes, GiveARestoreAllThatTheirMemoryAllows) {
  EXPECT_THAT(write({costly_union(), split("RESTORE k 0 payload")}), ::testing::StartsWith("[1, "));
}

}  // namespace
}  // namespace lockstep::machine
