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

// Several clients, whose input all arrives for the same turn.
class OneTurn : public ::testing::Test {
 protected:
  static constexpr size_t kClients = 4;

  struct Served final : Socket::Handler {
    Served(OneTurn& test, std::unique_ptr<Socket> made) : test(test), socket(std::move(made)) { socket->start(*this); }

    void on_data_coming(View bytes) override { test.announced_ += bytes; }
    void on_data(View bytes) override {
      received += bytes;
      if (test.on_first_) std::exchange(test.on_first_, nullptr)();
    }
    void on_closed(const Status& /*cause*/) override { received += " closed"; }

    OneTurn& test;
    std::unique_ptr<Socket> socket;
    Bytes received;
  };

  void SetUp() override {
    const auto listener = env_.network.listen("127.0.0.1:0", Traffic::kClients,
                                              [&](auto socket) { served_.emplace_back(*this, std::move(socket)); });
    while (clients_.size() < kClients) clients_.emplace_back(env_.network.connect((*listener)->address()));
    ASSERT_TRUE(run_until([&] { return served_.size() == kClients; }));
    for (Served& one : served_) one.socket->pause_reading(true);
    for (testing::SocketRecorder& client : clients_) client.socket->output() += "a";
    ASSERT_TRUE(run_until_all([](const Served& one) { return one.socket->unread() == 1; }));
  }
  // `act` is called for each of the others, while the first is given its input.
  void take_turn(const std::function<void(Socket&)>& act) {
    on_first_ = [&] {
      EXPECT_EQ(announced_, Bytes(kClients, 'a'));
      for (Served& one : served_) {
        if (one.received.empty()) act(*one.socket);
      }
    };
    for (Served& one : served_) one.socket->pause_reading(false);
    ASSERT_TRUE(run_until([&] { return !on_first_; }));
  }
  bool run_until(const std::function<bool()>& holds) { return testing::run_until(*system_, holds, 60s); }
  bool run_until_all(const std::function<bool(const Served&)>& holds) {
    return run_until([&] { return std::ranges::all_of(served_, holds); });
  }
  size_t count_with_input() const { return kClients - std::ranges::count(served_, "", &Served::received); }

  const std::unique_ptr<System> system_ = make_system();
  Env& env_ = system_->env();
  std::list<testing::SocketRecorder> clients_;
  std::list<Served> served_;
  std::function<void()> on_first_;
  Bytes announced_;
};

TEST_F(OneTurn, InputThatIsKeptForAPausedSocketComesFirstWhenItGoesOn) {
  take_turn([](Socket& other) {
    other.pause_reading(true);
    EXPECT_EQ(other.unread(), 1);
  });
  for (testing::SocketRecorder& client : clients_) client.socket->output() += "b";
  clients_.clear();
  ASSERT_TRUE(run_until_all([](const Served& one) { return one.socket->peer_has_finished(); }));
  EXPECT_EQ(count_with_input(), 1);
  for (Served& one : served_) one.socket->pause_reading(false);
  EXPECT_TRUE(run_until_all([](const Served& one) { return one.received == "ab closed"; }));
}

TEST_F(OneTurn, InputThatIsKeptMovesWithItsSocket) {
  std::vector<Socket*> moved;
  take_turn([&](Socket& other) { moved.emplace_back(&other)->leave_loop(); });
  EXPECT_EQ(count_with_input(), 1);
  for (Socket* socket : moved) socket->join_loop(env_.loop);
  EXPECT_TRUE(run_until_all([](const Served& one) { return one.received == "a"; }));
}

TEST_F(OneTurn, InputThatIsKeptEndsWithItsSocket) {
  take_turn([&](Socket& other) {
    std::ranges::find(served_, &other, [](const Served& one) { return one.socket.get(); })->socket.reset();
  });
  EXPECT_EQ(count_with_input(), 1);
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
