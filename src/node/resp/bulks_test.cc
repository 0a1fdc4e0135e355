#include "node/resp/bulks.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace lockstep::resp {
namespace {

struct Written {
  Bytes resp2;
  Bytes resp3;
  uint64_t room = 0;
  std::vector<std::pair<size_t, size_t>> growth;  // what the listener was told, and how long the reply was then
  bool was_too_heavy = false;

  bool operator==(const Written&) const = default;
};

Written written_by(uint64_t weight_max, Visitor<void(Reply&)> write) {
  Written written;
  Reply reply(&written.resp2, &written.resp3);
  Reply::Growing growing = [&](size_t bytes) { written.growth.emplace_back(bytes, written.resp2.size()); };
  reply.limit_weight(weight_max, &growing);
  try {
    write(reply);
  } catch (const Reply::TooHeavy&) {
    written.was_too_heavy = true;
  }
  written.room = reply.room();
  return written;
}

TEST(Bulks, WriteAndWeighAsSingleOnesDo) {
  Rng rng(1);
  for (const size_t count : {0, 1, 30, 1000, 10'000}) {
    std::vector<Bytes> strings;
    while (strings.size() < count) strings.emplace_back(rng.below(110), static_cast<char>(rng.below(256)));
    for (const uint64_t weight_max : {uint64_t{100}, uint64_t{400 * kKiB}, uint64_t{kGiB}, UINT64_MAX}) {
      const Written singly = written_by(weight_max, [&](Reply& reply) {
        for (const View string : strings) reply.bulk(string);
      });
      const Written together = written_by(weight_max, [&](Reply& reply) {
        Bulks::write(reply, [&](Bulks& bulks) {
          for (const View string : strings) bulks.add(string);
        });
      });
      EXPECT_TRUE(together == singly) << count << " strings within " << weight_max;
    }
  }
}

}  // namespace
}  // namespace lockstep::resp
