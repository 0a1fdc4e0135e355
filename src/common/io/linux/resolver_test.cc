#include "common/io/linux/resolver.h"

#include <gtest/gtest.h>

#include <thread>

namespace lockstep::io {
namespace {

Bytes address_of(const Bytes& host, Resolver& resolver, EventLoop& loop) {
  Bytes found;
  resolver.find({host, 1}, [&](const Resolver::Answer& answer) {
    if (answer.ok()) found = answer->front().text();
    loop.stop(0);
  });
  loop.run();
  return found;
}

TEST(Resolver, NamesThatHangDelayNeitherOthersNorItsEnd) {
  const auto hung = std::make_shared<std::atomic<int>>();
  const auto released = std::make_shared<std::atomic<bool>>();
  {
    EventLoop loop;
    Resolver resolver(loop, [hung, released](const Address& address) -> Resolver::Answer {
      if (address.host == "sound") return resolve({"127.0.0.1", address.port}, Lookup::kNumbersOnly);
      ++*hung;
      released->wait(false);
      return absl::UnavailableError("timed out");
    });
    for (int dial = 0; dial < 200; ++dial) resolver.find({fmt::format("lost{}", dial % 20), 1}, [](const auto&) {});
    EXPECT_EQ(address_of("sound", resolver, loop), "127.0.0.1:1");
    EXPECT_LE(*hung, 20);
  }
  *released = true;
  released->notify_all();
}

TEST(Resolver, ANameThatHasMovedNeverLeadsToItsOldAddress) {
  EventLoop loop;
  Resolver resolver(loop, [count = std::make_shared<std::atomic<int>>()](const Address& address) -> Resolver::Answer {
    const int number = ++*count;
    if (number == 2) std::this_thread::sleep_for(300ms);
    if (number == 3) return absl::UnavailableError("timed out");
    return resolve({fmt::format("127.0.0.{}", number), address.port}, Lookup::kNumbersOnly);
  });
  EXPECT_EQ(address_of("moving", resolver, loop), "127.0.0.1:1");
  EXPECT_EQ(address_of("moving", resolver, loop), "127.0.0.2:1");
  EXPECT_EQ(address_of("moving", resolver, loop), "");
}

}  // namespace
}  // namespace lockstep::io
