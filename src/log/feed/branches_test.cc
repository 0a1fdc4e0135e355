// What a parent keeps in memory for its children.
#include "log/feed/branches.h"

#include <gmock/gmock.h>

#include "sim/world.h"
#include "testing/quiet.h"
#include "testing/recorder.h"

namespace lockstep::feed {
namespace {

class Root final : public Upward {
  void submit(Slice /*runs*/, std::optional<Reading> /*reading*/) override {}
  uint64_t ask(bool /*urgent*/) override { return 1; }
  void report(const Vitals& /*vitals*/) override {}
  void enroll(const Register& /*registration*/) override {}
  bool congested() const override { return false; }
};

class SlowChildren : public ::testing::Test {
 protected:
  static constexpr size_t kEntryBytes = 10 * kMiB;

  SlowChildren() {
    testing::quiet_logs();
    CHECK(server->listen("parent:1").ok());
    branches.reroute(&root, 0, kNodeFanout);
  }

  // It is of a zone of its own, so it has a place whatever the fanout. It stalls amid the next entry.
  void add_child_and_entry() {
    testing::LinkRecorder& child = children.emplace_back(client->connect("parent:1", wire::Service::kFeed));
    const Bytes name = std::to_string(children.size());
    Bytes framed;
    Encoder(framed).string(serialize(ToParent(Attach{.address = name, .zone = name, .next = tail.end()}))).varint(0);
    child.link->send({framed});
    world.run_for(10ms);
    child.link->pause_reading(true);
    const Slice body = Slice::of(Bytes(kEntryBytes, 'v'));
    tail.push(raft::make_record({.position = tail.end()}, 0, 0, {}, {&body, 1}));
    entries.push_back(tail.at(tail.end() - 1).whole.owner);
    tail.shrink(kEntryBytes + kKiB, tail.end() - 1);
    branches.publish(0, tail.end() - 1);
    world.run_for(150ms);
  }

  sim::World world{1};
  io::Env& parent = world.add_machine("parent").env();
  io::Env& others = world.add_machine("children").env();
  std::unique_ptr<wire::Endpoint> server = wire::make_endpoint(parent.loop, parent.network);
  std::unique_ptr<wire::Endpoint> client = wire::make_endpoint(others.loop, others.network);
  Root root;
  raft::Tail tail;
  Branches branches{parent.loop, *server, "", tail, 1s};
  std::deque<testing::LinkRecorder> children;
  std::vector<std::weak_ptr<const Bytes>> entries;
};

TEST_F(SlowChildren, KeepOnlyTwoLongEntriesThatHaveLeftTheTail) {
  for (size_t count = 1; count <= 8; ++count) {
    add_child_and_entry();
    const size_t kept = std::ranges::count_if(entries, [](const auto& entry) { return !entry.expired(); });
    EXPECT_EQ(kept, std::min<size_t>(count, 3));
    EXPECT_EQ(branches.size(), kept);
  }
}

}  // namespace
}  // namespace lockstep::feed
