#include <gmock/gmock.h>

#include <map>
#include <set>

#include "node/data/values/digest.h"
#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::commands {
namespace {

class FieldDeadlines : public ::testing::TestWithParam<bool> {
 protected:
  FieldDeadlines() { redis.catalog.behaviour = 2; }

  resp::Value ask(std::initializer_list<View> args) {  // it lasts until the next
    View rest = last_reply = redis.raw(args);
    resp::Value value;
    resp::parse_value(rest, value);
    return value;
  }
  Bytes digest() { return values::digest(*redis.checkpoint(), redis.catalog, redis.now).value(); }
  uint64_t records() {
    uint64_t count = 0;
    redis.transact([&](keyspace::Context& context) { count = context.txn.total().records; });
    return count;
  }
  Bytes events() {
    Bytes names;
    for (const keyspace::Event& event : redis.events) names.append(event.text).append(" ");
    return names;
  }
  void fill(int fields, View call) {
    for (int first = 0; first < fields; first += 5000) {
      const Bytes script = fmt::format("for i = {}, {} do redis.call({}) end", first, first + 4999, call);
      ASSERT_EQ(redis({"EVAL", script, "0"}), "nil");
    }
  }

  Bytes last_reply;
  testing::Session redis{{.all_cold = GetParam()}};  // NOLINT(readability-identifier-naming)
};
INSTANTIATE_TEST_SUITE_P(HotAndCold, FieldDeadlines, ::testing::Bool());

TEST_P(FieldDeadlines, AFieldLivesThroughItsDeadlineAndIsThenHiddenUntilASweep) {
  redis("HSET h name ann code 4711");
  EXPECT_EQ(redis("HPEXPIRE h 100 FIELDS 2 code absent"), "[1, -2]");
  redis.now += 100;
  EXPECT_EQ(redis("HPTTL h FIELDS 3 code name absent"), "[0, -1, -2]");
  redis.now += 1;
  EXPECT_EQ(redis("HGETALL h"), R"(["name", "ann"])");
  EXPECT_EQ(redis("HSCAN h 0"), R"(["0", ["name", "ann"]])");
  EXPECT_EQ(redis("HRANDFIELD h -3"), R"(["name", "name", "name"])");
  EXPECT_EQ(redis("HPERSIST h FIELDS 1 code"), "[-2]");
  redis.sweep();
  EXPECT_EQ(events(), "hexpired ");
  EXPECT_EQ(records(), 1) << "it is a plain hash again";
  EXPECT_EQ(redis("HGETEX h PX 5 FIELDS 1 name"), R"(["ann"])");
  redis.now += 6;
  redis.sweep();
  EXPECT_EQ(events(), "hexpired del ");
  EXPECT_EQ(records(), 0);
}

TEST_P(FieldDeadlines, ConditionsAndOtherWrites) {
  EXPECT_EQ(redis("HSETEX h XX FIELDS 1 a 1"), "0");
  EXPECT_EQ(redis("HSETEX h FNX EX 10 FIELDS 3 a 1 b 2 c 3"), "1");
  EXPECT_EQ(redis("HSETEX h FXX FIELDS 2 a 9 d 9"), "0");
  redis("HINCRBY h a 1");
  redis("HSET h b 5");
  redis("HSETEX h KEEPTTL FIELDS 2 c 6 d 7");
  EXPECT_EQ(redis("HTTL h FIELDS 4 a b c d"), "[10, -1, 10, -1]");
  EXPECT_EQ(redis("HEXPIRE h 20 GT FIELDS 2 a b"), "[1, 0]");
  EXPECT_EQ(redis("HEXPIRE h 15 LT FIELDS 3 a b c"), "[1, 1, 0]");
  EXPECT_EQ(redis("HEXPIRE h 0 NX FIELDS 2 a d"), "[0, 2]");
  EXPECT_EQ(redis("HPERSIST h FIELDS 2 b b"), "[1, -1]");
  EXPECT_EQ(redis("HGETDEL h FIELDS 4 a b c a"), R"(["2", "5", "6", nil])");
  EXPECT_EQ(redis("EXISTS h"), "0");
}

TEST_P(FieldDeadlines, GoWithTheKeyAndCountInTheDigest) {
  fill(5000, "'HSET', 'h', i, i");
  const Bytes plain = digest();
  fill(5000, "'HPEXPIRE', 'h', 100 + i % 2 * 100, 'FIELDS', 1, i");
  const Bytes timed = digest();
  EXPECT_NE(timed, plain);
  const Bytes payload(ask({"DUMP", "h"}).text);
  EXPECT_EQ(redis({"RESTORE", "h", "0", payload, "REPLACE"}), "OK");
  EXPECT_EQ(digest(), timed);
  redis("COPY h copy");
  redis("COPY h moved");
  redis("MOVE moved 1");
  redis("RENAME h renamed");
  redis("EXPIRE renamed 1000");
  redis("COPY copy deleted");
  redis("DEL deleted");
  redis.now += 150;
  redis.sweep();
  EXPECT_EQ(redis("HLEN renamed"), "2500");
  EXPECT_EQ(redis("HPTTL copy FIELDS 2 0 1"), "[-2, 50]");
  redis.now += 100;
  redis.sweep();
  redis("SCRIPT FLUSH");
  EXPECT_EQ(records(), 0);
}

TEST_P(FieldDeadlines, TheFirstCostsAHugeHashNoMoreThanASmallOne) {
  fill(50'000, "'HSET', 'h', i, i");
  redis("LOCKSTEP SET work-limit-units 10000");
  EXPECT_EQ(redis("HEXPIRE h 10 FIELDS 1 7"), "[1]");
  EXPECT_EQ(redis("HPERSIST h FIELDS 1 7"), "[1]");
}

TEST_P(FieldDeadlines, AgreeWithAModel) {
  struct Field {
    int64_t value = 0;
    UnixMs deadline = keyspace::kNever;
  };
  Rng rng(1);
  std::map<Bytes, Field> model;
  for (int step = 0; step < 4000; ++step) {
    const Bytes name = fmt::format("{:040}", rng.below(step % 2000 < 1500 ? 300 : 5));
    const auto lifetime = static_cast<UnixMs>(1 + rng.below(400));
    const bool was_there = model.contains(name);
    switch (rng.below(8)) {
      case 0:
        model[name] = {step};
        ASSERT_EQ(redis(fmt::format("HSET h {} {}", name, step)), was_there ? "0" : "1");
        break;
      case 1:
        ASSERT_EQ(redis(fmt::format("HINCRBY h {} 1", name)), std::to_string(++model[name].value));
        break;
      case 2:
        ASSERT_EQ(redis("HDEL h " + name), std::to_string(model.erase(name)));
        break;
      case 3:
        if (was_there) model[name].deadline = redis.now + lifetime;
        ASSERT_EQ(redis(fmt::format("HPEXPIRE h {} FIELDS 1 {}", lifetime, name)), was_there ? "[1]" : "[-2]");
        break;
      case 4:
        redis.now += static_cast<UnixMs>(rng.below(12));
        std::erase_if(model, [&](const auto& field) { return field.second.deadline < redis.now; });
        if (rng.below(10) == 0) redis.sweep();
        break;
      default:
        model[name] = {step, redis.now + lifetime};
        ASSERT_EQ(redis(fmt::format("HSETEX h PX {} FIELDS 1 {} {}", lifetime, name, step)), "1");
    }
    if (step % 20 != 0) continue;
    const std::vector<resp::Value> all = ask({"HGETALL", "h"}).items;
    ASSERT_EQ(all.size(), 2 * model.size());
    for (size_t index = 0; index < all.size(); index += 2) {
      ASSERT_EQ(all[index + 1].text, std::to_string(model.at(Bytes(all[index].text)).value));
    }
    for (const resp::Value& drawn : ask({"HRANDFIELD", "h", "-20"}).items)
      ASSERT_TRUE(model.contains(Bytes(drawn.text)));
  }
}

TEST_P(FieldDeadlines, AHashIsGoneWithItsLastFieldEvenBeforeASweep) {
  redis.catalog.behaviour = 3;
  redis("HSETEX kept PX 100 FIELDS 1 a 1");
  redis("HSET kept b 2");
  redis.now += 200;
  const Bytes without = digest();
  for (const View key : {"h", "other", "swept"}) {
    redis({"HSETEX", key, "PX", "50", "FIELDS", "1", "a", "1"});
    redis({"HSETEX", key, "PX", "100", "FIELDS", "1", "b", "1"});
  }
  redis("EXPIRE h 1000");
  redis.now += 100;
  EXPECT_EQ(redis("EXISTS h other swept kept"), "4");
  redis.now += 1;
  EXPECT_EQ(redis("EXISTS h other swept kept"), "1");
  EXPECT_EQ(redis("TYPE h"), "none");
  EXPECT_EQ(redis("GET h"), "nil");
  EXPECT_EQ(redis("TTL h"), "-2");
  EXPECT_EQ(redis("KEYS *"), R"(["kept"])");
  EXPECT_EQ(redis("DBSIZE"), "1");
  EXPECT_EQ(digest(), without);
  EXPECT_EQ(redis("RPUSH other x"), "1");
  EXPECT_EQ(events(), "hexpired del rpush ");
  EXPECT_EQ(redis("HSET h c 3"), "1");
  EXPECT_EQ(redis("TTL h"), "-1");
  redis("DEL h other kept");
  redis.sweep();
  EXPECT_EQ(events(), "hexpired del ");
  EXPECT_EQ(records(), 0);
}

TEST_P(FieldDeadlines, KeysLooksIntoOverdueHashesAmongManyKeys) {
  redis.catalog.behaviour = 3;
  fill(5000, "'SET', i, 1");
  redis({"EVAL", "for i = 2100, 4999 do redis.call('DEL', i) end", "0"});
  redis("HSETEX h PX 1 FIELDS 1 a 1");
  redis.now += 2;
  EXPECT_EQ(redis("KEYS h"), "[]");
  EXPECT_EQ(redis("HSET h a 2"), "1");
}

TEST_P(FieldDeadlines, AHashThatHasMostlyExpiredIsCopiedAndDumpedByTheFieldsThatAreLeft) {
  redis.catalog.behaviour = 3;
  fill(30'000, "'HSETEX', 'h', 'PX', 10, 'FIELDS', 1, i, 'gone'");
  redis("HSET h lasting 1");
  redis("HSETEX h PX 520 FIELDS 1 later 2");
  redis("PEXPIRE h 9020");
  redis("RPUSH copy replaced");
  redis.now += 20;
  redis.catalog.settings.work = {.units = 5000, .bytes = kMiB};
  ASSERT_EQ(redis("COPY h copy REPLACE"), "1");
  ASSERT_EQ(redis({"EVAL", "return redis.call('RESTORE', 'restored', 9000, redis.call('DUMP', 'h'))", "0"}), "OK");
  ASSERT_EQ(redis("MOVE h 1"), "1");
  for (const auto& [database, key] : {std::pair<int, View>(0, "copy"), {0, "restored"}, {1, "h"}}) {
    redis.database = database;
    EXPECT_EQ(redis({"HMGET", key, "lasting", "later", "7"}), R"(["1", "2", nil])");
    EXPECT_EQ(redis({"HPTTL", key, "FIELDS", "2", "lasting", "later"}), "[-1, 500]");
    EXPECT_EQ(redis({"HLEN", key}), "2");
    EXPECT_EQ(redis({"PTTL", key}), "9000");
  }
}

TEST_P(FieldDeadlines, TheFieldsThatAreLeftCostLittleHoweverManyHaveExpired) {
  redis.catalog.behaviour = 3;
  fill(30'000, "'HSETEX', 'h', 'PX', 10, 'FIELDS', 1, i, 'gone'");
  std::set<Bytes> live;
  for (int index = 0; index < 20; ++index) {
    redis({"HSET", "h", *live.insert(fmt::format("lasting{}", index)).first, "v"});
    redis({"HSETEX", "h", "EX", "100", "FIELDS", "1", *live.insert(fmt::format("later{}", index)).first, "v"});
  }
  redis.now += 20;
  redis.catalog.settings.work.units = 20'000;
  const auto names = [&](std::initializer_list<View> args) {
    std::multiset<Bytes> all;
    for (const resp::Value& item : ask(args).items) all.emplace(item.text);
    return all;
  };
  EXPECT_TRUE(std::ranges::equal(names({"HKEYS", "h"}), live));
  std::set<Bytes> drawn;
  for (int round = 0; round < 20; ++round) {
    const std::multiset<Bytes> some = names({"HRANDFIELD", "h", "25"});
    EXPECT_EQ(std::set<Bytes>(some.begin(), some.end()).size(), 25);
    drawn.insert(some.begin(), some.end());
  }
  EXPECT_EQ(drawn, live);

  redis.catalog.settings.work.units = 100'000;
  const std::multiset<Bytes> many = names({"EVAL", "return redis.call('HRANDFIELD', 'h', -20000)", "0"});
  EXPECT_EQ(many.size(), 20'000);
  for (const Bytes& field : live) EXPECT_NEAR(many.count(field), 500, 150);
}

}  // namespace
}  // namespace lockstep::commands
