#include "node/server/users.h"

#include <gmock/gmock.h>

#include "node/server/limits.h"
#include "testing/front.h"

namespace lockstep::server {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::MatchesRegex;
using ::testing::Not;
using ::testing::StartsWith;

constexpr View kFile =
    "# staff\r\ndefault admin root-secret\r\ngame read-write two words\r\ngame read-write w\r\nboard read-only r\r\n";

TEST(Users, ABadFileIsRefusedWithoutQuotingIt) {
  for (const View text :
       {"", "\n# none\n", "a\nbob readonly hunter2\n", "bob admin\n", "b admin hunter2\nb read-only x"}) {
    const auto table = Users::parse(text);
    ASSERT_FALSE(table.ok()) << text;
    EXPECT_THAT(Bytes(message_of(table.status())), Not(HasSubstr("hunter2")));
  }
  EXPECT_TRUE(Users::parse("a pass phrase alone\n")->contains("default"));
}

TEST(Users, AStrayLineIsNamedAndIsNoPassword) {
  for (const View stray :
       {"[users]", "---", "\u00a0", "\xa0", "users", "Passwords:", "password", "; our users", "//retired-2024",
        "name kind password", "\u200b", "<passwords>", "users2024", "production-passwords"}) {
    for (const View sound :
         {"default admin hunter2-9f2c", "game read-only hunter2-9f2c", "9f2c61d071be03aac04d55e79f2c61d0"}) {
      const auto table = Users::parse(fmt::format("{}\r\n\r\n{}\r\n", sound, stray));
      ASSERT_FALSE(table.ok()) << stray;
      EXPECT_THAT(Bytes(message_of(table.status())), AllOf(StartsWith("line 3 "), Not(HasSubstr("9f2c"))));
    }
  }
  for (const View alone : {"[users]\n# bob admin x\n", "---", "#####", "\u00a0\n", "bob Read_Only x", "bob,admin,x",
                           "default admn x", "default x", "bob administrator x", "bob read-wrte x"}) {
    EXPECT_FALSE(Users::parse(alone).ok()) << alone;
  }
  EXPECT_FALSE(Users::parse("9f2c61d0\ngame read-write 71be03aa\n").ok());
  EXPECT_THAT(Bytes(message_of(Users::parse(View("\xff\xfex\0\n\0", 6)).status())), HasSubstr("UTF-16"));
  EXPECT_FALSE(Users::parse("# users\rbob admin x\r").ok());
}

TEST(Users, ALineThatStartsWithUserIsARuleOrRefused) {
  for (const View line : {"user admin off", "user read-write off >pw", "USER admin off", "user admin >pw"}) {
    EXPECT_EQ(Users::parse(fmt::format("game read-only r\n{}", line))->size(), 1) << line;
  }
  for (const View line : {"user admin hunter2", "user admin", "user", "user friendly pass phrase"}) {
    EXPECT_FALSE(Users::parse(line).ok()) << line;
  }
  testing::Front front(1, {}, "user admin on >pw +get ~*\n");
  EXPECT_THAT(front.connect()("AUTH admin pw; GET k; SET k v"), StartsWith("OK; nil; -NOPERM"));
}

TEST(Users, BarePasswordsRotate) {
  const Bytes old = "9f2c61d071be03aac04d55e79f2c61d0";
  const Bytes next = "C04D55E79F2C61D09F2C61D071BE03AA55";
  testing::Front front(1, {}, "\xef\xbb\xbf" + old + "\r\n# since May\r\n" + next);
  EXPECT_EQ(front.connect()("AUTH " + old + "; AUTH " + next), "OK; OK");
  front.write_passwords("default admin 9f2c61d0\ndefault admin new-secret\n");
  front.world.run_for(2s);
  EXPECT_EQ(front.connect()("AUTH 9f2c61d0; AUTH new-secret"), "OK; OK");
  EXPECT_FALSE(Users::parse("users2024\n9f2c61d071be03aa\n").ok());
}

TEST(Users, ACommentIsNeitherAPasswordNorAUser) {
  testing::Front front(1, {}, "\xef\xbb\xbf#####\n#retired\n#bob admin old\ngame read-write w\n");
  EXPECT_THAT(front.connect()("AUTH #####; AUTH #retired; AUTH #bob old; AUTH game w"),
              MatchesRegex("(-WRONGPASS[^;]*; ){3}OK"));
  EXPECT_TRUE(Users::parse("#9f2c61d0\r\n")->contains("default"));
}

TEST(Users, EachKindMayDoOnlyItsShare) {
  testing::Front front(1, {}, kFile);
  auto& client = front.connect();
  EXPECT_THAT(client("GET k; INFO; STRICT GET k; HELLO 3; AUTH w; AUTH board w"),
              MatchesRegex("(-NOAUTH[^;]*; ){4}-WRONGPASS.*; -WRONGPASS.*"));
  EXPECT_EQ(client("AUTH board r; ACL WHOAMI; GET k"), R"(OK; "board"; nil)");
  EXPECT_THAT(client("SET k v; ONCE me 1 GET k; BLPOP q 0; PUBLISH a b"), MatchesRegex("(-NOPERM[^;]*(; )?){4}"));
  EXPECT_EQ(front.node().submitted, 0);
  EXPECT_THAT(client("AUTH game w; SET k v; MONITOR"), StartsWith("OK; OK; -NOPERM"));
  EXPECT_THAT(client("AUTH root-secret; SLOWLOG LEN; RESET; GET k"), StartsWith("OK; 0; RESET; -NOAUTH"));
}

TEST(Users, PasswordsRotateWithoutARestart) {
  testing::Front front(1, {}, kFile);
  auto& game = front.connect();
  auto& board = front.connect();
  game("AUTH game w");
  board("AUTH board r");
  front.write_passwords("game read-only new\n");
  front.world.run_for(2s);
  EXPECT_TRUE(board.closed);
  EXPECT_THAT(game("GET k; SET k v"), StartsWith("nil; -NOPERM"));
  front.write_passwords("");
  front.world.run_for(2s);
  EXPECT_THAT(front.connect()("AUTH game w; AUTH game new"), MatchesRegex("-WRONGPASS.*; OK"));
}

class LocalReads : public ::testing::TestWithParam<Port> {
 protected:
  static constexpr View kUsers = "user game on >g ~* +@all local-reads\nuser bank on >b ~* +@all\n";

  bool takes_barrier(View commands) {
    const uint64_t before = front_.node().barriers;
    EXPECT_THAT(client_(commands), Not(HasSubstr("-")));
    return front_.node().barriers > before;
  }

  testing::Front front_{1, {}, kUsers};
  testing::Front::Client& client_ = front_.connect(0, GetParam());
};
INSTANTIATE_TEST_SUITE_P(RoutedPorts, LocalReads, ::testing::Values(Port::kStrict, Port::kCluster));

TEST_P(LocalReads, OnlyTheFirstReadAfterEachLoginIsStrict) {
  for (const View login : {"AUTH game g", "AUTH game g", "HELLO 2 AUTH game g", "RESET; AUTH game g"}) {
    client_(login);
    client_("PING; INFO; SET k v");
    EXPECT_TRUE(takes_barrier("GET k")) << login;
    EXPECT_FALSE(takes_barrier("GET k; MULTI; GET k; EXEC")) << login;
    EXPECT_TRUE(takes_barrier("STRICT GET k")) << login;
  }
  client_("AUTH bank b; GET k");
  EXPECT_TRUE(takes_barrier("GET k"));
}

TEST_P(LocalReads, AReadThatIsRefusedIsNotTheFirst) {
  client_("AUTH game g");
  front_.stall_log();
  EXPECT_THAT(client_("GET k"), StartsWith("-TRYAGAIN"));
  front_.stall_log(false);
  EXPECT_TRUE(takes_barrier("GET k"));
}

TEST_P(LocalReads, AConnectionsOwnChoiceHolds) {
  client_("AUTH game g; CONSISTENCY STRICT; GET k");
  EXPECT_TRUE(takes_barrier("GET k"));
  client_("CONSISTENCY SESSION; AUTH bank b");
  EXPECT_FALSE(takes_barrier("GET k"));
}

TEST_P(LocalReads, OpenConnectionsFollowThePasswordFile) {
  EXPECT_THAT(client_("AUTH game g; GET k; ACL LIST"), HasSubstr("user game on local-reads ~* +@all"));
  front_.write_passwords("user game on >g ~* +@all\n");
  front_.world.run_for(2s);
  EXPECT_TRUE(takes_barrier("GET k") && takes_barrier("GET k"));
  front_.write_passwords(kUsers);
  front_.world.run_for(2s);
  EXPECT_TRUE(takes_barrier("GET k"));
  EXPECT_FALSE(takes_barrier("GET k"));
}

// Nodes of every release parse the rules that come with a script, and take a word that they do not know for no rights.
TEST(Users, LocalReadsIsNoneOfTheRulesThatGoIntoTheLog) {
  EXPECT_EQ(Users::parse("user game on >g local-reads ~* +get")->at("game").rules->text(), "~* +get");
}

TEST(Users, StrangersGetLittleMemoryOrTimeAndKeepNobodyOut) {
  testing::Front front(1, {.connections_max = 2}, kFile);
  auto& first = front.connect();
  EXPECT_THAT(first("SET k " + Bytes(kMiB, 'v')), StartsWith("-NOAUTH"));
  EXPECT_LE(front.node().figure("mem_clients_normal"), 2 * kAnonymousLimits.bytes);
  auto& second = front.connect();
  front.world.run_for(1s);
  EXPECT_EQ(front.connect()("AUTH root-secret; SET k " + Bytes(kMiB, 'v')), "OK; OK");
  EXPECT_EQ(front.node().figure("connected_clients"), 2);
  front.world.run_for(kLoginMax + 1s);
  EXPECT_TRUE(first.closed && second.closed);
  EXPECT_EQ(front.node().figure("connected_clients"), 1);
}

TEST(Users, ANewcomerDoesNotCostARemovedUserTheReplyToItsWrite) {
  testing::Front front(1, {.connections_max = 1}, kFile);
  auto& client = front.connect();
  client("AUTH game w");
  front.write_passwords("default admin root-secret\n");
  front.world.run_for(400ms);
  front.stall_log();
  client.send("INCR gold");
  front.world.run_for(1s);
  EXPECT_EQ(front.connect().receive(1, 10ms), "-ERR max number of clients reached");
  front.stall_log(false);
  EXPECT_EQ(client.receive(), "1");
}

TEST(Users, MonitorAndSlowlogShowNoSecret) {
  testing::Front front(1, {}, kFile);
  auto& monitor = front.connect();
  monitor("AUTH root-secret; CONFIG SET slowlog-log-slower-than 0; MONITOR");
  front.connect()(
      "AUTH root-secret; STRICT HELLO 2 AUTH default root-secret; ACL SETUSER x >root-secret; ONCE me 1 SET k a\"\n; "
      "GET k");
  const Bytes shown = monitor.receive(9, 100ms) + monitor("SLOWLOG GET");
  EXPECT_THAT(shown, HasSubstr(R"("SET" "k" "a\"\n")"));
  EXPECT_THAT(shown, HasSubstr(R"(["GET", "k"])"));
  EXPECT_THAT(shown, Not(HasSubstr("root-secret")));
}

}  // namespace
}  // namespace lockstep::server
