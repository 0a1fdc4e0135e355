#include "log/feed/runs.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/random.h"

namespace lockstep::feed {
namespace {

// Each reading takes 100 us, and so each compression does.
struct Clock final : io::Loop {
  Instant now() override { return time += 100us; }
  UnixMs wall_ms() override { return 0; }
  uint64_t entropy() override { return 0; }
  Duration idle_time() const override { return idle; }
  std::unique_ptr<io::Alarm> alarm(Task /*task*/) override { return nullptr; }
  std::unique_ptr<io::Worker> worker(View /*name*/, io::Urgency /*urgency*/) override { return nullptr; }
  void post(Task /*task*/) override {}
  void stop(int /*status*/) override {}

  Instant time;
  Duration idle{0};
};

struct Plain {
  Plain(Incarnation origin, const std::vector<Bytes>& items) : count(items.size()) {
    Encoder out(header);
    put_run_header(out, origin, 5, count);
    for (const Bytes& item : items) Encoder(payloads).string(item);
  }
  std::optional<Bytes> packed() const {
    Clock clock;
    return Packer(clock).pack(header, payloads, count);
  }

  size_t count;
  Bytes header;
  Bytes payloads;
};

Bytes noise(Rng& rng, size_t size) {
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(rng());
  return bytes;
}

Entry entry_of(Bytes body) {
  const raft::Slice slice = raft::Slice::of(std::move(body));
  return to_entry(raft::make_record({{1, 0}, 1}, 0, 0, {}, std::span(&slice, 1)));
}

TEST(Runs, ABusyLoopPacksFewAndOneWithTimeToSpareAll) {
  Rng rng(1);
  const Bytes item = noise(rng, 300);
  const Plain plain(7, {item, item});
  Clock clock;
  Packer packer(clock);
  const auto packed_of_1000 = [&](Duration idle_each) {
    int packed = 0;
    for (int run = 0; run < 1000; ++run) {
      clock.idle += idle_each;
      packed += packer.pack(plain.header, plain.payloads, plain.count) ? 1 : 0;
    }
    return packed;
  };
  EXPECT_NEAR(packed_of_1000(0us), 32, 4);
  EXPECT_EQ(packed_of_1000(100us), 1000);
}

TEST(Runs, PackedAndPlainOnesKeepTheirOrder) {
  Rng rng(1);
  const Bytes item = noise(rng, 300);
  const Plain plain(7, {"x"});
  const Bytes packed = Plain(9, {item, item, ""}).packed().value();
  EXPECT_LT(packed.size(), 350);
  const Bytes body = packed + plain.header + plain.payloads + packed;
  EXPECT_EQ(count_proposals(body), 7);
  const Entry entry = entry_of(body);
  std::vector<std::tuple<Incarnation, uint64_t, Bytes>> found;
  for (const Proposal& proposal : entry.proposals)
    found.emplace_back(proposal.origin, proposal.sequence, proposal.payload);
  EXPECT_EQ(found, (decltype(found){
                       {9, 5, item}, {9, 6, item}, {9, 7, ""}, {7, 5, "x"}, {9, 5, item}, {9, 6, item}, {9, 7, ""}}));
  EXPECT_GT(entry.bytes, 4 * item.size());
}

TEST(Runs, AreLeftPlainIfTheyWouldNotShrinkOrWouldGrowTooMuchAgain) {
  Rng rng(1);
  EXPECT_EQ(Plain(1, {noise(rng, 5000)}).packed(), std::nullopt);
  EXPECT_EQ(Plain(1, {Bytes(5000, 'x')}).packed(), std::nullopt);
}

TEST(Runs, ADamagedPackedOneTakesBoundedMemory) {
  Rng rng(2);
  const Bytes item = noise(rng, 100);
  const Bytes sound = Plain(9, {item, item, item}).packed().value();
  for (int round = 0; round < 20'000; ++round) {
    Bytes body = sound;
    for (int flips = 0; flips < 2; ++flips) body[rng.below(body.size())] = static_cast<char>(rng());
    EXPECT_LE(entry_of(body).bytes, 10 * body.size());
  }
}

}  // namespace
}  // namespace lockstep::feed
