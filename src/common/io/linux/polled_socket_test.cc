// Keeps many connections busy while they pause, close, and go from thread to thread.
#include <gtest/gtest.h>

#include <list>

#include "common/base/random.h"
#include "testing/real.h"
#include "testing/recorder.h"

namespace lockstep::io {
namespace {

class Storm {
 public:
  // Returns how often a connection has moved.
  size_t run(int conversations) {
    for (std::unique_ptr<Thread>& thread : threads_) thread = env_.loop.start_thread("echo");
    const auto listener = env_.network.listen("127.0.0.1:0", Traffic::kClients,
                                              [this](auto socket) { echoes_.emplace_back(*this, std::move(socket)); });
    address_ = (*listener)->address();
    std::list<Talker> talkers;
    for (int count = 0; count < 100; ++count) talkers.emplace_back(*this);
    EXPECT_TRUE(testing::run_until(*system_, [&] { return finished_ >= conversations; }, 300s));
    for (const std::unique_ptr<Thread>& thread : threads_) thread->hold();
    echoes_.clear();
    return moves_;
  }

 private:
  // Closes as soon as it has echoed a full stop.
  struct Echo final : Socket::Handler {
    Echo(Storm& storm, std::unique_ptr<Socket> made) : storm(storm), socket(std::move(made)) { socket->start(*this); }

    size_t appetite() const override { return limit; }
    void on_data(View bytes) override {
      EXPECT_FALSE(paused);
      EXPECT_LE(bytes.size(), limit);
      socket->output() += bytes;
      echoed += bytes.size();
      if (rng.chance(0.05)) socket->flush();
      EXPECT_EQ(socket->sent() + socket->unsent(), echoed);
      EXPECT_EQ(socket->written(), echoed);
      if (bytes.ends_with('.')) return socket.reset();
      if (rng.chance(0.2)) move(storm.threads_[rng.below(storm.threads_.size())]->loop());
    }
    void on_closed(const Status& /*cause*/) override { socket.reset(); }
    void move(Loop& loop) {
      ++storm.moves_;
      socket->pause_reading(paused = rng.chance(0.5));
      socket->leave_loop();
      loop.post([this, &loop] {
        socket->join_loop(loop);
        if (paused) loop.post([this] { socket->pause_reading(paused = false); });
      });
    }

    Storm& storm;
    std::unique_ptr<Socket> socket;
    uint64_t echoed = 0;
    const size_t limit = 500 + storm.rng_.below(5000);
    Rng rng{storm.rng_()};
    bool paused = false;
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

  std::unique_ptr<System> system_ = make_system();
  Env& env_ = system_->env();
  std::array<std::unique_ptr<Thread>, 3> threads_;
  Rng rng_{1};
  Bytes address_;
  std::list<Echo> echoes_;
  int finished_ = 0;
  std::atomic<size_t> moves_ = 0;
};

TEST(PolledSocket, EveryByteComesBackInOrderFromThreadToThread) { EXPECT_GT(Storm().run(2000), 2000); }

TEST(PolledSocket, SendsToACrowdOfClientsHoldUpNeitherTheNextTurnNorAMember) {
  constexpr size_t kClients = 300;
  const std::unique_ptr<System> system = make_system();
  Env& env = system->env();
  std::list<testing::SocketRecorder> crowd;
  std::list<testing::SocketRecorder> members;
  const auto listener =
      env.network.listen("127.0.0.1:0", Traffic::kClients, [&](auto socket) { crowd.emplace_back(std::move(socket)); });
  while (members.size() < kClients) members.emplace_back(env.network.connect((*listener)->address()));
  ASSERT_TRUE(testing::run_until(*system, [&] { return crowd.size() == kClients; }, 60s));
  const auto served = [&]() -> size_t {
    return std::ranges::count_if(crowd, [](auto& one) { return one.socket->sent() > 0; });
  };
  bool has_looked = false;
  const auto look = env.loop.alarm([&] {
    has_looked = true;
    EXPECT_LT(served(), kClients);
    EXPECT_EQ(members.back().socket->sent(), 1);
  });
  env.loop.post([&] {
    for (testing::SocketRecorder& one : crowd) one.socket->output() += "c";
    members.back().socket->output() += "m";
    look->next_turn();
  });
  EXPECT_TRUE(testing::run_until(*system, [&] { return has_looked && served() == kClients; }, 60s));
}

TEST(PolledSocket, WhatTheKernelRefusesIsNotCountedAsSent) {
  const std::unique_ptr<System> system = make_system();
  Network& network = system->env().network;
  std::optional<testing::SocketRecorder> server;
  const auto listener =
      network.listen("127.0.0.1:0", Traffic::kClients, [&](auto socket) { server.emplace(std::move(socket)); });
  std::unique_ptr<Socket> client = network.connect((*listener)->address());
  ASSERT_TRUE(testing::run_until(*system, [&] { return server.has_value(); }, 60s));
  Socket& socket = *server->socket;
  socket.output() += "a";
  ASSERT_TRUE(testing::run_until(*system, [&] { return client->unread() == 1; }, 60s));
  client.reset();  // with unread input, so its system sends a reset
  ASSERT_TRUE(testing::run_until(*system, [&] { return socket.peer_has_finished(); }, 60s));
  socket.output() += "reply";
  socket.flush();
  EXPECT_EQ(socket.sent(), 1);
  EXPECT_EQ(socket.written(), 6);
}

}  // namespace
}  // namespace lockstep::io
