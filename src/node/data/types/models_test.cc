// Each type beside a standard container, through its commands, as it grows from nothing to many pages and back.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

using Strings = std::vector<Bytes>;
constexpr int kSteps = 6000;

class ModelTest : public ::testing::TestWithParam<int> {
 protected:
  // The strings and integers of a reply, with its nesting flattened.
  Strings ask(const Strings& command) {
    const std::vector<View> args(command.begin(), command.end());
    const Bytes reply = redis_.raw(args);
    View input = reply;
    Strings leaves;
    for (resp::Token token; resp::next_token(input, token) == resp::Parse::kDone;) {
      if (token.type != resp::Type::kNull && token.type < resp::Type::kArray) leaves.emplace_back(token.text);
    }
    return leaves;
  }
  static Strings number(size_t value) { return {std::to_string(value)}; }

  Bytes name() {
    const uint64_t id = rng_.below(2500);
    if (id % 97 == 0) return Bytes(id * 3, 'x');
    return id % 2 == 0 || GetParam() >= 2 ? std::to_string(id) : "name:" + std::to_string(id);
  }
  Bytes value() { return Bytes(rng_.below(rng_.chance(0.01) ? 5000 : 30), static_cast<char>('a' + rng_.below(3))); }
  bool grows(int step) { return rng_.chance(step < kSteps / 2 ? 0.85 : 0.2); }

  template <typename Container>
  auto any_of(const Container& container) {
    return std::next(container.begin(), static_cast<ptrdiff_t>(rng_.below(container.size())));
  }

  // What a whole scan returns, with `meanwhile` called between its steps.
  std::set<Bytes> scan(const Bytes& command, size_t stride, Visitor<void()> meanwhile) {
    std::set<Bytes> seen;
    Bytes cursor = "0";
    do {
      const Strings reply = ask({command, "k", cursor, "COUNT", "20"});
      for (size_t index = 1; index < reply.size(); index += stride) EXPECT_TRUE(seen.insert(reply[index]).second);
      cursor = reply.at(0);
      meanwhile();
    } while (cursor != "0");
    return seen;
  }

  void expect_nothing_left_after_deleting() {
    redis_("DEL k");
    redis_.sweep();
    EXPECT_EQ(redis_.cache().sizes()[redis_.catalog.databases[0].pages].records, 0);
  }

  testing::Session redis_{{.all_cold = GetParam() % 2 == 1}};
  Rng rng_{static_cast<uint64_t>(GetParam())};
};

TEST_P(ModelTest, Hash) {
  std::map<Bytes, Bytes> model;
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    if (grows(step) || model.empty()) {
      const Bytes field = name();
      const Bytes text = value();
      EXPECT_EQ(ask({"HSET", "k", field, text}), number(model.insert_or_assign(field, text).second));
    } else {
      const Bytes field = rng_.chance(0.9) ? any_of(model)->first : name();
      EXPECT_EQ(ask({"HDEL", "k", field}), number(model.erase(field)));
    }
    const Bytes field = name();
    EXPECT_EQ(ask({"HGET", "k", field}), model.contains(field) ? Strings{model[field]} : Strings{});
    EXPECT_EQ(ask({"HLEN", "k"}), number(model.size()));
    if (step % 200 != 0) continue;
    const Strings all = ask({"HGETALL", "k"});
    std::map<Bytes, Bytes> stored;
    for (size_t index = 0; index < all.size(); index += 2) stored[all[index]] = all[index + 1];
    EXPECT_EQ(stored, model);
    EXPECT_EQ(scan("HSCAN", 2, [] {}).size(), model.size());
  }
  expect_nothing_left_after_deleting();
}

TEST_P(ModelTest, Set) {
  std::set<Bytes> model;
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    const Bytes member = name();
    EXPECT_EQ(ask({"SISMEMBER", "k", member}), number(model.count(member)));
    if (grows(step)) {
      EXPECT_EQ(ask({"SADD", "k", member}), number(model.insert(member).second));
    } else if (rng_.chance(0.5)) {
      EXPECT_EQ(ask({"SREM", "k", member}), number(model.erase(member)));
    } else {
      const Strings popped = ask({"SPOP", "k", "2"});
      EXPECT_EQ(popped.size(), std::min<size_t>(2, model.size()));
      for (const Bytes& gone : popped) EXPECT_EQ(model.erase(gone), 1);
    }
    EXPECT_EQ(ask({"SCARD", "k"}), number(model.size()));
    if (step % 200 != 0) continue;
    const Strings all = ask({"SMEMBERS", "k"});
    EXPECT_EQ(std::set(all.begin(), all.end()), model);
  }
  expect_nothing_left_after_deleting();
}

TEST_P(ModelTest, SortedSet) {
  std::map<Bytes, int> scores;
  std::set<std::pair<int, Bytes>> order;
  const auto forget = [&](const Bytes& member) {
    order.erase({scores[member], member});
    scores.erase(member);
  };
  redis_.catalog.behaviour = 1;
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    if (step == kSteps / 8) redis_.catalog.behaviour = 2;
    if (step == kSteps / 4 && GetParam() != 0) redis_.catalog.capacity.memory_bytes = kKiB;  // so it is buffered
    if (rng_.chance(0.01)) {
      Strings command = {"ZADD", "k", "GT"};
      const size_t before = scores.size();
      for (uint64_t left = 1 + rng_.below(grows(step) ? 200 : 3); left > 0; --left) {
        const Bytes member = name();
        const int given = static_cast<int>(rng_.below(21)) - 10;
        command.insert(command.end(), {std::to_string(given), member});
        const int score = scores.contains(member) ? std::max(scores[member], given) : given;
        forget(member);
        order.emplace(scores[member] = score, member);
      }
      EXPECT_EQ(ask(command), number(scores.size() - before));
    } else if (grows(step) || order.empty()) {
      const Bytes member = name();
      const int increment = static_cast<int>(rng_.below(21)) - 10;
      const int score = scores[member] + increment;
      EXPECT_EQ(ask({"ZINCRBY", "k", std::to_string(increment), member}), Strings{std::to_string(score)});
      forget(member);
      order.emplace(scores[member] = score, member);
    } else if (rng_.chance(0.99)) {
      const Bytes member = any_of(order)->second;
      EXPECT_EQ(ask({"ZREM", "k", member}), number(1));
      forget(member);
    } else {
      const int score = any_of(order)->first;
      const Strings removed = ask({"ZREMRANGEBYSCORE", "k", std::to_string(score), std::to_string(score)});
      std::erase_if(scores, [&](const auto& entry) { return entry.second == score; });
      EXPECT_EQ(removed, number(std::erase_if(order, [&](const auto& entry) { return entry.first == score; })));
    }
    EXPECT_EQ(ask({"ZCARD", "k"}), number(order.size()));
    if (order.empty()) continue;

    const auto entry = any_of(order);
    const size_t rank = std::distance(order.begin(), entry);
    EXPECT_EQ(ask({"ZRANK", "k", entry->second}), number(rank));
    EXPECT_EQ(ask({"ZCOUNT", "k", "(" + std::to_string(entry->first), "+inf"}),
              number(std::distance(order.lower_bound({entry->first + 1, ""}), order.end())));
    Strings page;
    for (auto next = std::make_reverse_iterator(std::next(entry)); next != order.rend() && page.size() < 20; ++next) {
      page.insert(page.end(), {next->second, std::to_string(next->first)});
    }
    const size_t first = order.size() - 1 - rank;
    EXPECT_EQ(ask({"ZREVRANGE", "k", std::to_string(first), std::to_string(first + 9), "WITHSCORES"}), page);
    if (step % 200 != 0) continue;
    EXPECT_EQ(scan("ZSCAN", 2, [] {}).size(), order.size());
  }
  expect_nothing_left_after_deleting();
}

TEST_P(ModelTest, List) {
  std::deque<Bytes> model;
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    const Bytes element = value();
    const uint64_t choice = rng_.below(4);
    if (grows(step) || model.empty()) {
      choice < 2 ? model.push_front(element) : model.push_back(element);
      EXPECT_EQ(ask({choice < 2 ? "LPUSH" : "RPUSH", "k", element}), number(model.size()));
    } else if (choice == 0) {
      EXPECT_EQ(ask({"RPOP", "k"}), Strings{model.back()});
      model.pop_back();
    } else if (choice == 1) {
      const size_t index = rng_.below(model.size());
      EXPECT_EQ(ask({"LSET", "k", std::to_string(index), model[index] = element}), Strings{"OK"});
    } else if (choice == 2) {
      const auto found = std::ranges::find(model, element);
      EXPECT_EQ(ask({"LREM", "k", "1", element}), number(found != model.end()));
      if (found != model.end()) model.erase(found);
    } else {
      const size_t dropped = std::min(rng_.below(rng_.chance(0.02) ? 300 : 3), model.size());
      ask({"LTRIM", "k", std::to_string(dropped), "-1"});
      model.erase(model.begin(), model.begin() + static_cast<ptrdiff_t>(dropped));
    }
    EXPECT_EQ(ask({"LLEN", "k"}), number(model.size()));
    const auto first = model.begin() + static_cast<ptrdiff_t>(rng_.below(model.size()));
    const ptrdiff_t index = first - model.begin();
    EXPECT_EQ(ask({"LRANGE", "k", std::to_string(index), std::to_string(index + 49)}),
              Strings(first, first + std::min<ptrdiff_t>(50, model.end() - first)));
  }
  expect_nothing_left_after_deleting();
}

TEST_P(ModelTest, AScanReturnsEveryMemberThatStaysWhileOthersComeAndGo) {
  std::set<Bytes> staying;
  for (int index = 0; index < 1000; ++index) ask({"SADD", "k", *staying.insert("stays" + std::to_string(index)).first});
  const std::set<Bytes> seen = scan("SSCAN", 1, [&] {
    for (int change = 0; change < 50; ++change) ask({rng_.chance(0.6) ? "SADD" : "SREM", "k", name()});
  });
  EXPECT_TRUE(std::ranges::includes(seen, staying));
}

// Commands then run on after others whose pages were missing, which must do no harm before all is undone.
TEST(LongScript, EndsAlikeHotAndCold) {
  constexpr View kScript = R"(
    local seen = ''
    for step = 1, tonumber(ARGV[1]) do
      local at = math.random(20000)
      redis.call('zincrby', 'z', math.random(50), string.rep('m', at % 200) .. at)
      redis.call('rpush', 'l', string.rep('e', at % 200) .. at)
      if ARGV[2] then
        redis.call('zremrangebyrank', 'z', at % 9000, at % 9000 + at % 300)
        redis.call('ltrim', 'l', at % 300, -1 - at % 100)
        local reply = {redis.call('zrevrange', 'z', at % 5000, at % 5000 + 40), redis.call('rpop', 'l', 40)}
        seen = redis.sha1hex(seen .. cjson.encode(reply))
      end
    end
    return seen .. ' ' .. redis.call('zcard', 'z') .. ' ' .. redis.call('llen', 'l'))";
  testing::Session cold({.all_cold = true, .cache_bytes = 64 * kKiB});
  testing::Session hot;
  for (int round = 0; round < 10; ++round)
    ASSERT_EQ(cold({"EVAL", kScript, "0", "2000"}), hot({"EVAL", kScript, "0", "2000"}));
  for (int round = 0; round < 5; ++round) {
    const Bytes reply = hot({"EVAL", kScript, "0", "10", "cut"});
    ASSERT_TRUE(reply.starts_with('"')) << reply;
    ASSERT_EQ(cold({"EVAL", kScript, "0", "10", "cut"}), reply);
  }
  EXPECT_EQ(cold.fingerprint(), hot.fingerprint());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, ::testing::Range(0, 4));

}  // namespace
}  // namespace lockstep::types
