#include "common/io/linux/resolver.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

// Names that begin with "flaky" fare as the test says, and others are always found.
class Resolving : public ::testing::Test {
 protected:
  enum class Fate : uint8_t { kFound, kHangs, kTimesOut, kDenied };
  struct NameServer {
    std::atomic<Fate> fate = Fate::kFound;
    std::atomic<int> hung = 0;
  };

  ~Resolving() override {
    resolver_.reset();  // which must not wait for look-ups
    set_fate(Fate::kTimesOut);
  }
  void set_fate(Fate fate) {
    server_->fate = fate;
    server_->fate.notify_all();
  }
  bool finds(const Bytes& host) {
    resolver_->find({host, 1}, [&](const Resolver::Answer& answer) { loop_.stop(answer.ok() ? 0 : 1); });
    return loop_.run() == 0;
  }

  EventLoop loop_;
  std::shared_ptr<NameServer> server_ = std::make_shared<NameServer>();
  std::optional<Resolver> resolver_{
      std::in_place, loop_, [server = server_](const Address& address) -> Resolver::Answer {
        const Fate fate = address.host.starts_with("flaky") ? server->fate.load() : Fate::kFound;
        if (fate == Fate::kFound) return resolve({"127.0.0.1", address.port}, Lookup::kNumbersOnly);
        if (fate == Fate::kDenied) return absl::NotFoundError("no such name");
        ++server->hung;
        server->fate.wait(Fate::kHangs);
        return absl::UnavailableError("timed out");
      }};
};

TEST_F(Resolving, NamesThatHangDelayNoOther) {
  set_fate(Fate::kHangs);
  for (int dial = 0; dial < 200; ++dial) resolver_->find({fmt::format("flaky{}", dial % 20), 1}, [](const auto&) {});
  EXPECT_TRUE(finds("sound"));
  EXPECT_LE(server_->hung, 20);
}

TEST_F(Resolving, TheLastAddressServesUntilANameServerDeniesIt) {
  ASSERT_TRUE(finds("flaky"));
  set_fate(Fate::kTimesOut);
  EXPECT_TRUE(finds("flaky"));
  EXPECT_FALSE(finds("flaky-and-new"));
  set_fate(Fate::kHangs);
  EXPECT_TRUE(finds("flaky"));
  set_fate(Fate::kDenied);
  int tries = 0;
  while (tries < 100 && finds("flaky")) ++tries;  // the look-up that hung ends first
  EXPECT_LT(tries, 100);
}

}  // namespace
}  // namespace lockstep::io
