// Keeps many connections busy on client threads and the loop in turn, while they pause and close.
#include <gtest/gtest.h>

#include <list>

#include "common/base/random.h"
#include "testing/real.h"

namespace lockstep::io {
namespace {

class Storm {
 public:
  explicit Storm(size_t threads) : system_(make_system({.threads = threads})) {}

  // Returns how many bytes were echoed aside.
  size_t run(int conversations) {
    const auto listener = env_.network.listen("127.0.0.1:0", Traffic::kClients, [this](auto socket) {
      Echo& echo = echoes_.emplace_front(*this, std::move(socket));
      echo.place = echoes_.begin();
    });
    address_ = (*listener)->address();
    std::list<Talker> talkers;
    for (int count = 0; count < 100; ++count) talkers.emplace_back(*this);
    EXPECT_TRUE(testing::run_until(*system_, [&] { return finished_ >= conversations; }, 300s));
    return echoed_aside_;
  }

 private:
  // Closes as soon as it has echoed a full stop. Now and then it pauses the newest connection.
  struct Echo final : Socket::Handler {
    Echo(Storm& storm, std::unique_ptr<Socket> made) : storm(storm), socket(std::move(made)) { socket->start(*this); }

    size_t appetite() const override { return limit; }
    size_t on_data_aside(View bytes, Bytes& replies, size_t /*thread*/) override {
      EXPECT_FALSE(resume->pending());
      EXPECT_EQ(storm.steps_begun_, storm.steps_ended_);
      const View taken = bytes.substr(0, std::min(bytes.find('.'), rng.chance(0.2) ? 0 : rng.below(3000)));
      replies += taken;
      echoed += taken.size();
      storm.echoed_aside_ += taken.size();
      return taken.size();
    }
    void on_data(View bytes) override {
      ++storm.steps_begun_;
      EXPECT_FALSE(resume->pending());
      EXPECT_LE(bytes.size(), limit);
      socket->output() += bytes;
      echoed += bytes.size();
      if (storm.rng_.chance(0.1)) storm.echoes_.front().pause();
      if (storm.rng_.chance(0.05)) socket->flush();
      for (const Echo& each : storm.echoes_) each.check_counts();
      ++storm.steps_ended_;
      if (bytes.ends_with('.')) storm.echoes_.erase(place);
    }
    void on_closed(const Status& /*cause*/) override { storm.echoes_.erase(place); }
    // Another thread may send at any moment, so the order of reading decides which way a sum can be off.
    void check_counts() const {
      const uint64_t sent_before = socket->sent();
      const size_t unsent = socket->unsent();
      ASSERT_LE(sent_before + unsent, echoed);
      ASSERT_GE(socket->sent() + unsent, echoed);
      ASSERT_EQ(socket->written(), echoed);
    }
    void pause() {
      socket->pause_reading(true);
      resume->next_turn();
    }

    Storm& storm;
    std::unique_ptr<Socket> socket;
    uint64_t echoed = 0;
    const size_t limit = 500 + storm.rng_.below(5000);
    Rng rng{storm.rng_()};
    std::unique_ptr<Alarm> resume = storm.env_.loop.alarm([this] { socket->pause_reading(false); });
    std::list<Echo>::iterator place;
  };

  struct Talker final : Socket::Handler {
    explicit Talker(Storm& storm) : storm(storm) { begin(); }

    void begin() {
      (socket = storm.env_.network.connect(storm.address_))->start(*this);
      last = false;
      say();
    }
    void say() {
      Rng& rng = storm.rng_;
      owed.resize(1 + rng.below(rng.chance(0.1) ? 8000 : 60));
      for (char& letter : owed) letter = static_cast<char>('a' + rng.below(26));
      last = rng.chance(0.05);
      socket->output() += owed += last ? "." : "";
    }
    void on_data(View bytes) override {
      ASSERT_TRUE(owed.starts_with(bytes));
      if (owed.erase(0, bytes.size()).empty() && !last) say();
    }
    void on_closed(const Status& cause) override {
      EXPECT_TRUE(cause.ok() && last && owed.empty()) << cause;
      ++storm.finished_;
      begin();
    }

    Storm& storm;
    std::unique_ptr<Socket> socket;
    Bytes owed;
    bool last = false;
  };

  std::unique_ptr<System> system_;
  Env& env_ = system_->env();
  Rng rng_{1};
  Bytes address_;
  std::list<Echo> echoes_;
  int finished_ = 0;
  int steps_begun_ = 0;
  int steps_ended_ = 0;
  std::atomic<size_t> echoed_aside_ = 0;
};

TEST(Crew, EveryByteComesBackInOrder) {
  for (const size_t threads : {1, 2, 3, 6}) EXPECT_EQ(Storm(threads).run(2000) > 0, threads > 2);
}

}  // namespace
}  // namespace lockstep::io
