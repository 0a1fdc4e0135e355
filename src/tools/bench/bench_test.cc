#include <gtest/gtest.h>
#include <lz4.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "tools/bench/report.h"
#include "tools/bench/search.h"

namespace lockstep::bench {
namespace {

Bytes text_of(const Value& value) {
  Bytes text(value.size, '\0');
  value.write_to(text.data());
  return text;
}

TEST(Dataset, HasTheSizesOfTheWorkload) {
  const Dataset data;
  constexpr Player kSample = 200'000;
  double items = 0, messages = 0, friends = 0, save_bytes = 0;
  size_t largest_save = 0;
  for (Player player = 0; player < kSample; ++player) {
    items += data.items(player);
    messages += data.messages(player);
    friends += data.friends(player);
    const size_t save = data.value(Aspect::kSave, player, 0, kLoadStamp).size;
    save_bytes += static_cast<double>(save);
    largest_save = std::max(largest_save, save);
  }
  EXPECT_NEAR(items / kSample, 25, 0.3);
  EXPECT_NEAR(messages / kSample, 4, 0.1);
  EXPECT_NEAR(friends / kSample, 10, 0.2);
  EXPECT_NEAR(save_bytes / kSample, 1200, 40);
  EXPECT_EQ(largest_save, 256 * kKiB);
}

TEST(Dataset, ValuesCompressNearlyTwiceAndNoMore) {
  Bytes plain;
  for (Player player = 0; player < 200; ++player) plain += text_of(Dataset().value(Aspect::kSave, player, 0, 5));
  Bytes packed(plain.size(), '\0');
  const double ratio = static_cast<double>(plain.size()) /
                       LZ4_compress_default(plain.data(), packed.data(), plain.size(), packed.size());
  EXPECT_GT(ratio, 1.6);
  EXPECT_LT(ratio, 2);
}

RC_GTEST_PROP(Dataset, AValueShowsAnyDamage, (uint64_t tag, Stamp stamp)) {
  Bytes text = text_of({tag, stamp, *rc::gen::inRange<size_t>(Value::kBytesMin, 300)});
  RC_ASSERT(stamp_of(text, tag) == stamp);
  RC_ASSERT(!stamp_of(text, tag + 1));
  RC_ASSERT(!stamp_of(View(text).substr(0, text.size() - 1), tag));
  text[*rc::gen::inRange<size_t>(0, text.size())] ^= 1;
  RC_ASSERT(!stamp_of(text, tag));
}

RC_GTEST_PROP(IncrementChain, AdmitsWhatHappenedWhateverTheFateOfDoubtfulWrites, (uint64_t seed, bool falls)) {
  Rng rng(seed);
  std::array<IncrementChain, 2> writers;
  auto number = static_cast<int64_t>(rng.below(1000));
  for (uint64_t left = rng.below(50); left > 0; --left) {
    const int64_t amount = static_cast<int64_t>(1 + rng.below(9)) * (falls && rng.chance(0.5) ? -1 : 1);
    if (rng.chance(0.1)) {
      writers[rng.below(2)].doubt(amount);
      if (rng.chance(0.5)) number += amount;
    } else {
      writers[rng.below(2)].acknowledge(amount, number += amount);
    }
  }
  writers[0].merge(deserialize<IncrementChain>(serialize(writers[1])).value());
  RC_ASSERT(writers[0].admits(number));
}

RC_GTEST_PROP(IncrementChain, ObjectsToAnIncrementLostOrRepeated, (uint64_t seed, bool repeated)) {
  Rng rng(seed);
  IncrementChain chain;
  int64_t number = 0;
  const uint64_t faulty = rng.below(20);
  for (uint64_t i = 0; i < 20; ++i) {
    const auto amount = static_cast<int64_t>(1 + rng.below(9));
    chain.acknowledge(amount, number += amount);
    if (i == faulty) number += repeated ? amount : -amount;
  }
  RC_ASSERT(!chain.admits(number));
}

TEST(Ledger, AdmitsEitherOfTwoRacingWritesButNotAnOverwrittenOne) {
  Ledger ledger({}, 10, 100, 1h);
  std::array<Op, 4> writes;
  writes.fill({.kind = Kind::kSetSave});
  auto& [doubtful, overwritten, first, second] = writes;
  ledger.open(doubtful, 110);
  ledger.doubt(doubtful);
  ledger.open(overwritten, 120);
  ledger.acknowledge(overwritten, 125, 0, 0);
  ledger.open(first, 130);
  ledger.open(second, 131);
  ledger.acknowledge(first, 140, 0, 0);
  ledger.acknowledge(second, 141, 0, 0);
  for (const Op& op : writes) {
    EXPECT_EQ(ledger.objection(Aspect::kSave, 0, {.stamp = op.stamp}, 200).empty(), &op != &overwritten);
  }
  Op read{.kind = Kind::kGetSave};
  ledger.expect(read, 135);
  EXPECT_EQ(read.floor, 0);
  ledger.expect(read, 150);
  EXPECT_EQ(read.floor, 130);
}

TEST(Ledger, AWriteInDoubtExcusesOnlyTheItemItOverwrote) {
  Ledger ledger({}, 10, 100, 1h);
  const auto write = [&](uint32_t slot, Stamp now, bool acknowledged) {
    Op op{.kind = Kind::kSetItem};
    op.chance = slot;
    ledger.open(op, now);
    acknowledged ? ledger.acknowledge(op, now + 1, 0, 0) : ledger.doubt(op);
  };
  write(0, 110, false);
  write(1, 120, true);
  write(1, 130, true);
  write(0, 140, true);
  const auto admits = [&](Stamp first, Stamp second) {
    const Seen seen{.stamp = std::max(first, second), .items = {first, second}};
    return ledger.objection(Aspect::kInventory, 0, seen, 200).empty();
  };
  EXPECT_TRUE(admits(140, 130));
  EXPECT_TRUE(admits(110, 130));
  EXPECT_FALSE(admits(110, 120));
  EXPECT_FALSE(admits(140, 120));

  Op read{.kind = Kind::kGetInventory};
  ledger.expect(read, 150);
  write(1, 160, false);
  write(1, 170, true);  // while the read is on its way
  const auto is_fresh = [&](Stamp first, Stamp second) {
    return ledger.is_fresh(read, {.stamp = std::max(first, second), .items = {first, second}}, 200);
  };
  EXPECT_TRUE(is_fresh(140, 130));
  EXPECT_TRUE(is_fresh(110, 130));
  EXPECT_FALSE(is_fresh(kLoadStamp, 130));
  EXPECT_FALSE(is_fresh(kLoadStamp, 160));
  EXPECT_FALSE(is_fresh(kLoadStamp, 170));
}

TEST(Chooser, ThreadsTogetherMakeTheWorkloadAndWriteOnlyTheirOwnPlayers) {
  const Mix mix = Mix::make({}).value();
  constexpr uint32_t kThreads = 5;
  constexpr double kEach = 200'000;
  double all = 0, writes = 0, sessions = 0;
  std::map<Player, double> written;
  for (uint32_t thread = 0; thread < kThreads; ++thread) {
    Chooser chooser(mix, {}, {thread, kThreads}, 1);
    for (int left = static_cast<int>(kEach * chooser.draws_per_op()); left > 0; --left) {
      Op op;
      if (!chooser.draw(0s, op)) continue;
      ++all;
      sessions += op.kind == Kind::kGetSession ? 1 : 0;
      writes += info_of(op.kind).writes ? 1 : 0;
      if (!info_of(op.kind).writes || op.kind == Kind::kAddCounter) continue;
      ASSERT_EQ(op.player % kThreads, thread);
      ASSERT_TRUE(!is_trade(op.kind) || (op.other != op.player && op.other % kThreads == thread));
      ++written[op.player];
    }
  }
  EXPECT_NEAR(all / (kThreads * kEach), 1, 0.005);
  EXPECT_NEAR(writes / all, 1.0 / 12, 0.002);
  EXPECT_NEAR(sessions / (all - writes), 0.25, 0.002);
  const double top = std::ranges::max_element(written, {}, [](const auto& each) { return each.second; })->second;
  EXPECT_NEAR(top / (0.925 * writes), 0.9 / 12.0, 0.005);  // Zipf 0.99 over 50,000 sums to 12.0
}

TEST(Chooser, AJumpReplacesAllTheActivePlayersAtOnce) {
  const Mix mix =
      Mix::make({.active = 20, .cold_share = 0, .turnover_s = 0, .jump_s = 10, .only = {"get_save"}}).value();
  Chooser chooser(mix, {}, {}, 1);
  const auto active_at = [&](Duration elapsed) {
    std::set<Player> players;
    Op op;
    for (int i = 0; i < 5000 && chooser.draw(elapsed, op); ++i) players.insert(op.player);
    return players;
  };
  const std::set<Player> before = active_at(0s);
  EXPECT_EQ(before.size(), 20);
  EXPECT_EQ(active_at(9999ms), before);
  for (const Player player : active_at(10s)) EXPECT_FALSE(before.contains(player));
}

RC_GTEST_PROP(Histogram, APercentileIsNeverLowAndAtMostTwoPercentHigh, (uint32_t us)) {
  Latencies times;
  for (int i = 0; i < 98; ++i) times.add(0us);
  times.add(Duration(us));
  times.add(Duration(us) + 1h);
  RC_ASSERT(times.percentile_ms(98) == 0);
  RC_ASSERT(times.percentile_ms(99) >= us / 1000.0);
  RC_ASSERT(times.percentile_ms(99) <= us / 1000.0 * 1.02);
}

TEST(Trial, EachLimitCanFailItAlone) {
  const Mix mix = Mix::make({}).value();
  const auto misses = [&](auto spoil) {
    Stats stats = Stats::sized(mix.classes().size(), 1);
    stats.outcomes[0] = 20'000;
    for (int i = 0; i < 10'000; ++i) stats.kinds[index_of(Kind::kGetSession)].add(4ms);
    for (int i = 0; i < 10'000; ++i) stats.kinds[index_of(Kind::kSetSession)].add(19ms);
    spoil(stats);
    return Trial({.length = 1s}, stats, mix, {}).misses.size();
  };
  const auto slow = [&](Kind kind, int count, Duration time) {
    return misses([&](Stats& stats) {
      for (int i = 0; i < count; ++i) stats.kinds[index_of(kind)].add(time);
    });
  };
  EXPECT_EQ(misses([](Stats& stats) { stats.outcomes[static_cast<size_t>(Outcome::kLost)] = 2; }), 0);
  EXPECT_EQ(misses([](Stats& stats) { stats.outcomes[static_cast<size_t>(Outcome::kLost)] = 3; }), 1);
  EXPECT_EQ(misses([](Stats& stats) { stats.visibility.add(101ms); }), 1);
  EXPECT_EQ(misses([](Stats& stats) { stats.wrong.add("wrong"); }), 1);
  EXPECT_EQ(slow(Kind::kGetSession, 200, 6ms), 1);
  EXPECT_EQ(slow(Kind::kSetSession, 200, 21ms), 1);
  EXPECT_EQ(slow(Kind::kGetSession, 20, 51ms), 1);
  EXPECT_EQ(slow(Kind::kSetSession, 20, 201ms), 1);
  EXPECT_EQ(slow(Kind::kRank, 1, 21ms), 1);
}

RC_GTEST_PROP(Search, ConfirmsARateJustUnderTheCapacityDespiteOneStall, ()) {
  const double capacity = *rc::gen::inRange(100, 5'000'000);
  const int stalled = *rc::gen::inRange(0, 3);
  Search search(10'000);
  Search::Step last{};
  for (int steps = 0; search.next(); ++steps) {
    RC_ASSERT(steps < 40);
    last = *search.next();
    search.record(last.rate <= capacity && steps != stalled);
  }
  RC_ASSERT(last.confirms && last.rate <= capacity && last.rate >= capacity / 1.06);
}

TEST(Search, GivesUpWhenNothingPasses) {
  Search search(10'000);
  for (int steps = 0; steps < 30 && search.next(); ++steps) search.record(false);
  EXPECT_FALSE(search.next());
}

TEST(Template, WritesCommandsAndWhatToExpect) {
  const Template command = Template::parse(R"(EVAL "return {1}" 0 ; GET k{next} => v{same})").value();
  Bytes out, scratch;
  Request request(out);
  command.write({.ticket = 7}, request, scratch);
  EXPECT_EQ(out, "*3\r\n$4\r\nEVAL\r\n$10\r\nreturn {1}\r\n$1\r\n0\r\n*2\r\n$3\r\nGET\r\n$2\r\nk7\r\n");
  ASSERT_TRUE(command.expectation({.ticket = 7}, scratch));
  EXPECT_EQ(scratch, "v7");
  for (const View bad : {"", "GET k ;", "GET {any:0}", "GET {any:5", "GET k =>", "GET k => a b", "GET \"k"}) {
    EXPECT_FALSE(Template::parse(bad).ok()) << bad;
  }
}

}  // namespace
}  // namespace lockstep::bench
