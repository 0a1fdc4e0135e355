// What a connection means on each kind of port.
#include <gmock/gmock.h>

#include "node/data/keyspace/cluster_mode.h"
#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::AllOf;
using testing::Front;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

bool reads_strictly(Front& front, Front::Client& client) {
  const uint64_t barriers = front.node().barriers;
  EXPECT_EQ(client("GET k"), "nil");
  return front.node().barriers > barriers;
}

TEST(Ports, ThePlainAndStrictPortsAreAStandaloneServer) {
  Front front;
  for (const Port port : {Port::kPlain, Port::kStrict}) {
    Front::Client& client = front.connect(0, port);
    EXPECT_THAT(client("INFO"), AllOf(HasSubstr("cluster_enabled:0"), HasSubstr("redis_mode:standalone")));
    EXPECT_THAT(client("HELLO"), HasSubstr(R"("mode", "standalone", "role", "master")"));
    for (const View command : {"CLUSTER SLOTS", "CLUSTER INFO", "CLUSTER HELP", "CLUSTER MEET a 1", "ASKING"})
      EXPECT_EQ(client(command), "-ERR This instance has cluster support disabled");
    EXPECT_THAT(client("SENTINEL MASTERS"), StartsWith("-ERR unknown command 'SENTINEL'"));
    EXPECT_EQ(client("READONLY; CONFIG GET cluster-enabled"), R"(OK; ["cluster-enabled", "no"])");
    EXPECT_EQ(reads_strictly(front, client), port == Port::kStrict);
  }
}

TEST(Ports, TheSentinelPortHasNoDataAndNeedsThePassword) {
  Front front(1, {}, "secret\n");
  Front::Client& client = front.connect(0, Port::kSentinel);
  EXPECT_THAT(client("SENTINEL MASTERS"), StartsWith("-NOAUTH"));
  EXPECT_THAT(client("HELLO 3 AUTH default secret"), AllOf(HasSubstr("sentinel"), Not(HasSubstr("role"))));
  for (const View command : {"GET k", "SET k v", "STRICT GET k", "ONCE id 1 INCR k", "MULTI", "SELECT 1", "EVAL 1 0",
                             "PUBLISH +switch-master x", "SSUBSCRIBE a", "CONFIG GET *", "CLUSTER SLOTS"}) {
    EXPECT_THAT(client(command), StartsWith("-ERR unknown command")) << command;
  }
  EXPECT_EQ(client("PING; ROLE; SENTINEL REPLICAS lockstep"), R"(PONG; ["sentinel", ["lockstep"]]; [])");
  EXPECT_THAT(client("INFO"),
              AllOf(HasSubstr("redis_mode:sentinel"), HasSubstr("tcp_port:8000"), Not(HasSubstr("role")),
                    HasSubstr("master0:name=lockstep,status=ok,address=servers:7000")));
  EXPECT_EQ(client("SENTINEL MASTER other"), "-ERR No such master with that name");
  EXPECT_EQ(client("SENTINEL MASTER"), "-ERR wrong number of arguments for 'sentinel|master' command");
  EXPECT_EQ(client("SENTINEL FAILOVER lockstep"), "-ERR unknown subcommand 'FAILOVER'. Try SENTINEL HELP.");
}

TEST(Ports, ASentinelTakesOnlySoManySubscriptions) {
  Front front(1, {.buffer_bytes = kMiB});
  Front::Client& client = front.connect(0, Port::kSentinel);
  const auto subscribe = [&](int number) { return client(fmt::format("SUBSCRIBE {}{}", Bytes(10'000, 'a'), number)); };
  int taken = 0;
  while (taken < 100 && !subscribe(taken).starts_with("-ERR")) ++taken;
  EXPECT_EQ(taken, 25);
  client.close();
  front.world.run_for(1s);
  EXPECT_THAT(front.connect(0, Port::kSentinel)("SUBSCRIBE " + Bytes(10'000, 'a')), HasSubstr("subscribe"));
}

TEST(Ports, TheClusterPortIsOneShardAndTakesAnyKeyOnAnyNode) {
  Front front(4);
  for (size_t node = 0; node < 4; ++node) {
    Front::Client& client = front.connect(node, Port::kCluster);
    EXPECT_THAT(client("INFO"), AllOf(HasSubstr("cluster_enabled:1"), HasSubstr("redis_mode:cluster")));
    EXPECT_THAT(client("CLUSTER SLOTS"), StartsWith(R"([[0, 16383, ["servers", 900)"));
    EXPECT_THAT(client("CLUSTER INFO"), HasSubstr("cluster_known_nodes:3\r\ncluster_size:1"));
    const Bytes id = client("CLUSTER MYID").substr(1, 40);
    EXPECT_THAT(client("CLUSTER NODES"), HasSubstr(fmt::format("{} servers:900{}@0 myself,", id, node)));
    EXPECT_EQ(client("MSET a 1 b 2; MGET a b; ASKING"), R"(OK; ["1", "2"]; OK)");
  }
  Front::Client& client = front.connect(0, Port::kCluster);
  client("READONLY");
  EXPECT_TRUE(reads_strictly(front, client));
  EXPECT_EQ(client("CLUSTER KEYSLOT foo; CLUSTER KEYSLOT x{foo}y; CLUSTER KEYSLOT 123456789"), "12182; 12182; 12739");
  const Bytes master = client("CLUSTER NODES").substr(1, 40);
  EXPECT_THAT(client("CLUSTER REPLICAS " + master), HasSubstr("slave " + master));
  EXPECT_EQ(client("CLUSTER REPLICAS x"), "-ERR Unknown node x");
}

TEST(Ports, OnlyTheOperatorMakesReadsStrictByDefault) {
  Front front;
  front.data.catalog.behaviour = machine::kBehaviourVersion;
  Front::Client& client = front.connect();
  front.connect(0, Port::kCluster)("CLUSTER SLOTS");
  EXPECT_FALSE(reads_strictly(front, client));
  EXPECT_EQ(client("CONFIG SET default-consistency strict"), "OK");
  EXPECT_TRUE(reads_strictly(front, client));
  client("CONSISTENCY SESSION");
  EXPECT_FALSE(reads_strictly(front, client));
  client("RESET");
  EXPECT_TRUE(reads_strictly(front, client));
  EXPECT_EQ(client("CONFIG SET default-consistency session"), "OK");
  EXPECT_FALSE(reads_strictly(front, client));
}

TEST(Ports, WhatBehaviour3LoggedOfClusterModeReplaysAsItRan) {
  for (const uint32_t behaviour : {3, 4}) {
    Front front;
    front.data.catalog.behaviour = behaviour;
    front.node().submit({.note = View(&keyspace::kSummonsNote, 1)}, 0);
    Front::Client& client = front.connect();
    EXPECT_THAT(client("EVAL return(redis.call('info','cluster')) 0"),
                HasSubstr(behaviour == 3 ? "cluster_enabled:1" : "cluster_enabled:0"));
    EXPECT_EQ(reads_strictly(front, client), behaviour == 3);
  }
}

}  // namespace
}  // namespace lockstep::server
