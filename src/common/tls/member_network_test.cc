#include <gmock/gmock.h>

#include "common/tls/tls.h"
#include "sim/world.h"
#include "testing/quiet.h"
#include "testing/recorder.h"

namespace lockstep::tls {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::LinkRecorder;
using testing::SocketRecorder;

const Bytes kOld = "9f2c61d071be03aac04d55e79f2c61d0";
const Bytes kNew = "literal the new secret, long enough";

void write_secrets(sim::Machine& machine, View text) {
  CHECK((*machine.disk().create("secret", io::Access::kBuffered))->write(0, text).ok());
}

struct Member {
  Member(sim::World& world, View name, View secrets) : machine(world.add_machine(name)) {
    testing::quiet_logs();
    write_secrets(machine, secrets);
    if (!secrets.empty()) secure = *make_member_network(machine.env(), "secret");
    endpoint = wire::make_endpoint(machine.env().loop, secure ? *secure : machine.env().network);
    CHECK(endpoint->listen(machine.address(1)).ok());
    endpoint->serve(wire::Service::kRaft, [this](auto link) { accepted.emplace_back(std::move(link)); });
  }

  LinkRecorder& greet(const Member& peer) {
    opened.emplace_back(endpoint->connect(peer.machine.address(1), wire::Service::kRaft)).link->send({"hello"});
    return opened.back();
  }

  sim::Machine& machine;
  std::unique_ptr<io::Network> secure;
  std::unique_ptr<wire::Endpoint> endpoint;
  std::deque<LinkRecorder> accepted;
  std::deque<LinkRecorder> opened;
};

TEST(MemberNetwork, CarriesBytesThroughSplitsAndPauses) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    sim::World world(seed);
    world.network().timing().split_chance = 0.8;
    Member a(world, "a", kOld + "\r\n"), b(world, "b", kOld);
    std::optional<SocketRecorder> server;
    const auto listener =
        b.secure->listen("b:2", io::Traffic::kMembers, [&](auto socket) { server.emplace(std::move(socket)); });
    SocketRecorder client(a.secure->connect("b:2"));
    Bytes sent;
    for (int round = 0; round < 30; ++round) {
      const Bytes bytes(world.rng().below(round % 3 == 0 ? 200'000 : 50), static_cast<char>(round));
      sent += bytes;
      client.socket->output() += bytes;
      if (round == 0) client.socket->watch_drain();
      world.run_for(200us);
      if (server) server->socket->pause_reading(round < 29 && world.rng().chance(0.5));
    }
    ASSERT_TRUE(world.run_until([&] { return client.socket->unsent() == 0; }, 1s));
    world.run_for(1ms);
    EXPECT_EQ(client.drains, 1);
    client.socket.reset();
    world.run_for(1s);
    EXPECT_TRUE(server->received == sent) << "seed " << seed;
    EXPECT_THAT(server->closings, ElementsAre(absl::OkStatus()));
  }
}

TEST(MemberNetwork, OutputThatIsDroppedAfterAResetStillCountsAsWritten) {
  sim::World world(1);
  Member a(world, "a", kOld), b(world, "b", kOld);
  SocketRecorder client(a.secure->connect("b:1"));
  world.run_for(10ms);
  world.network().reset("a", "b");
  world.run_for(10ms);
  client.socket->output() += "lost";
  client.socket->flush();
  EXPECT_EQ(client.socket->unsent(), 0);
  EXPECT_EQ(client.socket->written(), client.socket->sent() + 4);
}

TEST(MemberNetwork, AWrongOrMissingSecretIsRefusedAndNamed) {
  for (const auto& [ours, theirs] : {std::pair{kOld, kNew}, {kOld, ""}, {"", kNew}}) {
    sim::World world(1);
    Member a(world, "a", ours), b(world, "b", theirs);
    const LinkRecorder& link = a.greet(b);
    world.run_for(1s);
    EXPECT_TRUE(b.accepted.empty());
    ASSERT_EQ(link.closings.size(), 1);
    EXPECT_TRUE(absl::IsPermissionDenied(link.closings[0])) << link.closings[0];
    EXPECT_THAT(Bytes(message_of(link.closings[0])), HasSubstr("--secret-file"));
  }
}

TEST(MemberNetwork, SecretsRotateWithNoMomentOfRefusal) {
  sim::World world(1);
  Member a(world, "a", kOld), b(world, "b", kOld), left_behind(world, "c", kOld);
  left_behind.greet(b);
  for (const Bytes& secrets : {kOld + "\n" + kNew, kNew + "\n" + kOld, Bytes("spoilt"), kNew}) {
    for (Member* member : {&a, &b}) {
      write_secrets(member->machine, secrets);
      world.run_for(2s);
      const LinkRecorder &there = a.greet(b), &back = b.greet(a);
      world.run_for(1s);
      EXPECT_TRUE(there.closings.empty() && back.closings.empty());
      EXPECT_THAT(a.accepted.back().messages, ElementsAre("hello"));
    }
  }
  EXPECT_EQ(b.accepted.front().closings.size(), 1);
  const LinkRecorder& again = left_behind.greet(b);
  world.run_for(1s);
  EXPECT_TRUE(absl::IsPermissionDenied(again.closings.at(0)));
}

TEST(MemberNetwork, UnfinishedHandshakesAreFewAndBriefAndKeepNobodyOut) {
  sim::World world(1);
  Member a(world, "a", kOld), b(world, "b", kOld);
  std::deque<SocketRecorder> idlers;
  for (int count = 0; count < 500; ++count) {
    idlers.emplace_back(a.machine.env().network.connect("b:1")).socket->output() += "\x16\x03";
  }
  const auto open = [&] { return std::ranges::count_if(idlers, [](auto& idler) { return idler.closings.empty(); }); };
  world.run_for(1s);
  EXPECT_LT(open(), 200);
  a.greet(b);
  world.run_for(5s);
  EXPECT_EQ(open(), 0);
  EXPECT_THAT(b.accepted.at(0).messages, ElementsAre("hello"));
}

TEST(SecureListener, APoolOfClientsGetsInAllAtOnceAndBehindAnyNumberOfIdlers) {
  for (const int idler_count : {0, 1000}) {
    sim::World world(1);
    Member a(world, "a", kOld), b(world, "b", kOld);
    std::deque<SocketRecorder> accepted, idlers, pool;
    const auto listener =
        b.secure->listen("b:2", io::Traffic::kClients, [&](auto socket) { accepted.emplace_back(std::move(socket)); });
    while (std::ssize(idlers) < idler_count)
      idlers.emplace_back(a.machine.env().network.connect("b:2")).socket->output() += "\x16\x03";
    world.run_for(100ms);
    while (pool.size() < 500) pool.emplace_back(a.secure->connect("b:2")).socket->output() += "hello";
    world.run_for(5500ms);
    EXPECT_EQ(std::ranges::count(accepted, "hello", &SocketRecorder::received), 500);
    world.run_for(35s);
    EXPECT_TRUE(std::ranges::none_of(idlers, [](auto& idler) { return idler.closings.empty(); }));
  }
}

TEST(MemberNetwork, AWeakSecretIsRefusedWithoutBeingShown) {
  sim::World world(1);
  sim::Machine& machine = world.add_machine("a");
  for (const View text : {"", "\r\n", "hunter2\n"}) {
    write_secrets(machine, text);
    const Bytes message(message_of(make_member_network(machine.env(), "secret").status()));
    EXPECT_THAT(message, HasSubstr("openssl rand"));
    EXPECT_THAT(message, ::testing::Not(HasSubstr("hunter2")));
  }
}

}  // namespace
}  // namespace lockstep::tls
