#include "node/server/threads/balancer.h"

#include <gmock/gmock.h>

namespace lockstep::server {
namespace {

using ::testing::DoubleNear;
using ::testing::Each;
using ::testing::ElementsAre;

// Connections that each want a share of a core, and get less on a thread that is full.
class Model {
 public:
  explicit Model(size_t threads) : balancer_(threads), loads_(threads) {}

  void connect(size_t count, double demand) { clients_.insert(clients_.end(), count, {.demand = demand}); }
  void scale(double factor) {
    for (Client& client : clients_) client.demand *= factor;
  }
  const std::vector<double>& run(int periods) {
    for (moves = 0; periods > 0; --periods) step();
    return loads_;
  }

  double apply = 0;  // the loop's own load
  size_t moves = 0;

 private:
  struct Client {
    double demand = 0;
    size_t thread = 0;
    Balancer::Account account;
  };

  void step() {
    std::ranges::fill(loads_, 0);
    loads_[0] = apply;
    for (Client& client : clients_) {
      const size_t chosen = balancer_.choose(client.account, client.thread);
      moves += std::exchange(client.thread, chosen) != chosen ? 1 : 0;
      loads_[chosen] += client.demand;
    }
    for (Client& client : clients_) {
      const double share = client.demand / std::max(1.0, loads_[client.thread]);
      client.account.charge(std::chrono::duration_cast<Duration>(share * Balancer::kPeriod));
    }
    for (double& load : loads_) load = std::min(load, 1.0);
    balancer_.review(loads_);
  }

  Balancer balancer_;
  std::vector<Client> clients_;
  std::vector<double> loads_;
};

TEST(Balancer, ALightLoadKeepsToOneThread) {
  Model model(4);
  model.connect(100, 0.004);
  EXPECT_THAT(model.run(20), ElementsAre(0, DoubleNear(0.4, 0.01), 0, 0));
}

TEST(Balancer, OnTwoCoresTheLoopTakesWhatApplyLeavesItTimeFor) {
  for (const double apply : {0.0, 0.45, 0.7}) {
    Model model(2);
    model.apply = apply;
    model.connect(128, 1.1 / 128);
    EXPECT_THAT(model.run(10), Each(DoubleNear((1.1 + apply) / 2, 0.06)));
    model.run(20);
    EXPECT_EQ(model.moves, 0);
  }
}

TEST(Balancer, NoThreadStaysFullWhileAnotherHasSomeTimeLeft) {
  Model model(2);
  model.apply = 0.5;
  model.connect(128, 1.45 / 128);
  EXPECT_THAT(model.run(30), Each(DoubleNear(0.975, 0.015)));
  model.run(20);
  EXPECT_EQ(model.moves, 0);
}

TEST(Balancer, ABurstOfApplyMovesNothing) {
  Model model(2);
  model.connect(128, 0.01);
  model.run(10);
  model.apply = 0.3;
  model.run(1);
  model.apply = 0;
  model.run(5);
  EXPECT_EQ(model.moves, 0);
}

TEST(Balancer, TheLoopIsSparedWhileThereAreIdleThreads) {
  Model model(16);
  model.connect(500, 0.01);
  const std::vector<double>& loads = model.run(20);
  EXPECT_EQ(loads[0], 0);
  EXPECT_LT(std::ranges::max(loads), 0.75);
}

TEST(Balancer, ConnectionsThatEachFillAThreadGetOneEach) {
  Model model(8);
  model.connect(4, 2);
  EXPECT_EQ(std::ranges::count(model.run(10), 1), 4);
  model.run(20);
  EXPECT_EQ(model.moves, 0);
}

TEST(Balancer, LightConnectionsLeaveTheThreadThatOneFills) {
  Model model(4);
  model.connect(20, 0.01);
  model.connect(1, 2);
  std::vector<double> loads = model.run(10);
  std::ranges::sort(loads);
  EXPECT_NEAR(loads[0] + loads[1] + loads[2], 0.2, 0.001);
}

TEST(Balancer, ThreadsAreGivenUpWhenTheLoadFalls) {
  Model model(4);
  model.connect(100, 0.04);
  EXPECT_THAT(model.run(20), Each(DoubleNear(1, 0.11)));
  model.scale(0.05);
  model.run(10);
  EXPECT_EQ(model.moves, 0) << "it may be only a lull";
  EXPECT_THAT(model.run(20), ElementsAre(0, DoubleNear(0.2, 0.01), 0, 0));
}

}  // namespace
}  // namespace lockstep::server
