// Hashes whose fields expire in crowds, long before their sweeps, beside a model and a cold twin.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "node/data/values/digest.h"
#include "node/resp/reply_parser.h"
#include "testing/seeds.h"
#include "testing/session.h"

namespace lockstep::commands {
namespace {

using Words = std::vector<Bytes>;

class ExpiringHashes : public ::testing::TestWithParam<uint64_t> {
 protected:
  struct Field {
    Bytes value;
    UnixMs deadline = keyspace::kNever;
  };
  using Fields = std::map<Bytes, Field>;

  ExpiringHashes() { hot_.catalog.behaviour = cold_.catalog.behaviour = 3; }

  resp::Value ask(const Words& words) {  // it lasts until the next
    const std::vector<View> args(words.begin(), words.end());
    View rest = reply_ = hot_.raw(args);
    EXPECT_TRUE(cold_.raw(args) == reply_) << words[0];
    EXPECT_EQ(cold_.fingerprint(), hot_.fingerprint()) << words[0];
    resp::Value value;
    resp::parse_value(rest, value);
    EXPECT_NE(value.type, resp::Type::kError) << words[0] << ": " << value.text;
    return value;
  }

  Bytes draw_name() {
    const uint64_t number = rng_.below(names_);
    return Bytes(number % 41 == 0 ? 100 + number % 300 : 0, 'n') + std::to_string(number);
  }

  // Ends a command with `FIELDS` and some, and returns them.
  Words add_fields(Words& words, uint64_t count, std::optional<View> value = {}) {
    Words names(count);
    words.insert(words.end(), {"FIELDS", std::to_string(count)});
    for (Bytes& name : names) {
      words.push_back(name = draw_name());
      if (value) words.emplace_back(*value);
    }
    return names;
  }

  void pass_time(UnixMs ms) {
    cold_.now = hot_.now += ms;
    for (auto& [key, fields] : model_) std::erase_if(fields, [&](auto& one) { return one.second.deadline < hot_.now; });
  }

  void set_fields(const Bytes& key) {
    const bool timed = rng_.below(4) > 0;
    const Field field{std::to_string(rng_()), timed ? draw_deadline() : keyspace::kNever};
    Words words = timed ? Words{"HSETEX", key, "PXAT", std::to_string(field.deadline)} : Words{"HSETEX", key};
    for (const Bytes& name : add_fields(words, 1 + rng_.below(timed ? names_ : 3), field.value))
      model_[key][name] = field;
    ask(words);
  }

  void change_fields(const Bytes& key) {
    const uint64_t kind = rng_.below(3);
    const UnixMs deadline = kind == 0 ? keyspace::kNever : draw_deadline();
    Words words = kind == 0   ? Words{"HGETEX", key, "PERSIST"}
                  : kind == 1 ? Words{"HGETEX", key, "PXAT", std::to_string(deadline)}
                              : Words{"HGETDEL", key};
    const Words names = add_fields(words, 1 + rng_.below(kind == 0 ? 3 : names_));
    const resp::Value values = ask(words);
    for (size_t index = 0; index < names.size(); ++index) {
      const auto found = model_[key].find(names[index]);
      ASSERT_EQ(values.items[index].text, found == model_[key].end() ? "" : found->second.value);
      if (found == model_[key].end()) continue;
      kind == 2 ? void(model_[key].erase(found)) : void(found->second.deadline = deadline);
    }
  }

  void transfer(const Bytes& key, const Bytes& other) {
    if (model_[key].empty() || key == other) return;
    const uint64_t kind = rng_.below(3);
    ask(kind == 0   ? Words{"COPY", key, other, "REPLACE"}
        : kind == 1 ? Words{"RESTORE", other, "0", Bytes(ask({"DUMP", key}).text), "REPLACE"}
                    : Words{"RENAME", key, other});
    model_[other] = model_[key];
    if (kind == 2) model_[key].clear();
  }

  // Returns the fields in the reply.
  std::set<Bytes> expect_alive(const Bytes& key, const resp::Value& pairs) {
    std::set<Bytes> names;
    for (size_t index = 0; index < pairs.items.size(); index += 2) {
      const auto found = model_[key].find(*names.emplace(pairs.items[index].text).first);
      EXPECT_TRUE(found != model_[key].end() && found->second.value == pairs.items[index + 1].text);
    }
    return names;
  }

  void check(const Bytes& key) {
    const size_t size = model_[key].size();
    EXPECT_EQ(ask({"HLEN", key}).number, size);
    EXPECT_EQ(ask({"EXISTS", key}).number, size > 0);
    EXPECT_EQ(expect_alive(key, ask({"HGETALL", key})).size(), size);
    const size_t drawn = rng_.below(50);
    EXPECT_EQ(expect_alive(key, ask({"HRANDFIELD", key, std::to_string(drawn), "WITHVALUES"})).size(),
              std::min(drawn, size));
    EXPECT_EQ(expect_alive(key, ask({"HRANDFIELD", key, "-20", "WITHVALUES"})).empty(), size == 0);
  }

  void scan_while_they_expire(const Bytes& key) {
    std::set<Bytes> seen;
    Bytes cursor = "0";
    do {
      const resp::Value step = ask({"HSCAN", key, cursor, "COUNT", "200"});
      cursor = step.items[0].text;
      seen.merge(expect_alive(key, step.items[1]));
      pass_time(3);
      sweep_once();
    } while (cursor != "0");
    for (const auto& [name, field] : model_[key]) EXPECT_TRUE(seen.contains(name)) << name;
  }

  void check_digest() {
    testing::Session plain;
    plain.now = hot_.now;
    int64_t keys = 0;
    for (const auto& [key, fields] : model_) {
      keys += fields.empty() ? 0 : 1;
      for (const auto& [name, field] : fields) {
        plain({"HSET", key, name, field.value});
        if (field.deadline == keyspace::kNever) continue;
        plain.now = hot_.now - 1;
        plain({"HPEXPIREAT", key, std::to_string(field.deadline), "FIELDS", "1", name});
      }
    }
    EXPECT_EQ(ask({"DBSIZE"}).number, keys);
    EXPECT_EQ(ask({"KEYS", "*"}).items.size(), keys);
    const auto digest = [&](testing::Session& session) {
      return values::digest(*session.checkpoint(), session.catalog, hot_.now).value();
    };
    EXPECT_EQ(digest(cold_), digest(plain));
  }

  void sweep_once() {
    hot_.sweep_once();
    cold_.sweep_once();
  }
  UnixMs draw_deadline() { return hot_.now + 1 + static_cast<UnixMs>(rng_.below(100)); }
  Bytes draw_key() { return std::to_string(rng_.below(3)); }

  void step() {
    const Bytes key = draw_key();
    switch (rng_.below(12)) {
      case 0:
      case 1:
      case 2:
        return set_fields(key);
      case 3:
        return change_fields(key);
      case 4:
      case 5:
        return transfer(key, draw_key());
      case 6:
      case 7:
        return pass_time(static_cast<UnixMs>(rng_.below(120)));
      case 8:
        return rng_.below(2) == 0 ? sweep_once() : scan_while_they_expire(key);
      case 9:
        return check_digest();
      default:
        return check(key);
    }
  }

  void expect_no_page_left() {
    ask({"DEL", "0", "1", "2"});
    hot_.sweep();
    hot_.transact([](keyspace::Context& context) { EXPECT_EQ(context.txn.total().records, 0); });
  }

 private:
  Rng rng_{GetParam()};
  uint64_t names_ = std::array{5, 200, 2500}[GetParam() % 3];
  std::map<Bytes, Fields> model_;
  Bytes reply_;
  testing::Session hot_;
  testing::Session cold_{{.all_cold = true}};
};

auto all_seeds() {
  const auto [first, count] = testing::seeds(3);
  return ::testing::Range(first, first + count);
}
INSTANTIATE_TEST_SUITE_P(Seeds, ExpiringHashes, all_seeds());

TEST_P(ExpiringHashes, FollowAModel) {
  for (int left = 200; left > 0 && !HasFailure(); --left) step();
  expect_no_page_left();
}

}  // namespace
}  // namespace lockstep::commands
