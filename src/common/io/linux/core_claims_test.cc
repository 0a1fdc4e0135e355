#include "common/io/linux/core_claims.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <future>

#include "common/io/linux/event_loop.h"

namespace lockstep::io {
namespace {

using Cores = std::vector<int>;

Cores own_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void confine_process(const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    sched_setaffinity(std::stoi(task.path().filename()), sizeof set, &set);
  }
}

class TwoCores : public ::testing::Test {
 protected:
  void SetUp() override {
    if (all_.size() < 3) GTEST_SKIP() << "it needs three cores";
    two_ = {all_[0], all_[1]};
    confine_process(two_);
  }
  void TearDown() override { confine_process(all_); }

  // By another thread, until `kEnd`.
  void claim_second_core(CoreClaims& claims) {
    confine_process({two_[1]});
    std::jthread([&] { claims.claim_until(kEnd); }).join();
    confine_process(two_);
  }

  static constexpr Instant kNow{1s};
  static constexpr Instant kEnd{2s};
  const Cores all_ = own_cores();
  Cores two_;
};

TEST_F(TwoCores, AQuotaIsUsedUpThoughOtherCoresAreIdle) {
  for (const size_t quota : {2, 3}) {
    CoreClaims claims(quota);
    claim_second_core(claims);
    confine_process(all_);
    claims.claim_until(kEnd);
    EXPECT_EQ(claims.avoid_claims_of_others(kNow), quota == 2);
  }
}

TEST_F(TwoCores, ThreadsKeepApartOnlyWhileBothAreBusy) {
  CoreClaims claims;
  claim_second_core(claims);
  EXPECT_FALSE(claims.avoid_claims_of_others(kNow));
  EXPECT_EQ(own_cores(), two_);
  claims.claim_until(kEnd + 1s);
  EXPECT_TRUE(claims.avoid_claims_of_others(kNow));
  EXPECT_EQ(own_cores(), Cores{two_[0]});
  claims.avoid_claims_of_others(kEnd);
  EXPECT_EQ(own_cores(), two_);
}

TEST_F(TwoCores, AThreadHasAllCoresAgainWhenTheClaimsEnd) {
  std::optional<CoreClaims> claims(std::in_place);
  claim_second_core(*claims);
  claims->claim_until(kEnd);
  claims->avoid_claims_of_others(kNow);
  claims.reset();
  EXPECT_EQ(own_cores(), two_);
}

TEST_F(TwoCores, AThreadFollowsTheProcessToOtherCores) {
  CoreClaims claims;
  claim_second_core(claims);
  claims.claim_until(kEnd);
  claims.avoid_claims_of_others(kNow);
  const Cores others = {all_[1], all_[2]};
  confine_process(others);
  claims.avoid_claims_of_others(kNow);
  EXPECT_EQ(own_cores(), Cores{all_[2]});
  claims.avoid_claims_of_others(kEnd);
  EXPECT_EQ(own_cores(), others);
}

TEST_F(TwoCores, TheThreadsThatALoopStartsMayUseAllCores) {
  const auto group = std::make_shared<EventLoop::Group>();
  EventLoop loop(2, group);
  claim_second_core(group->cores);
  group->cores.claim_until(kEnd);
  group->cores.avoid_claims_of_others(kNow);
  ASSERT_EQ(own_cores().size(), 1);

  std::promise<Cores> of_worker;
  const std::unique_ptr<Worker> worker = loop.worker("job", Urgency::kPrompt);
  worker->run([&] { of_worker.set_value(own_cores()); }, nullptr);
  EXPECT_EQ(of_worker.get_future().get(), two_);
  std::promise<Cores> of_thread;
  const std::unique_ptr<Thread> thread = loop.start_thread("clients");
  thread->loop().post([&] { of_thread.set_value(own_cores()); });
  EXPECT_EQ(of_thread.get_future().get(), two_);
}

TEST_F(TwoCores, ABusyLoopLeavesACoreToABusyThread) {
  EventLoop loop(2);
  std::function<void()> spin;
  const std::unique_ptr<Thread> thread = loop.start_thread("clients");
  spin = [&, &other = thread->loop()] { other.post(spin); };
  spin();
  const Instant limit = loop.now() + 60s;
  const std::function<void()> look = [&] {
    (own_cores().size() == 1 && loop.is_short_of_cores(loop.now())) || loop.now() > limit ? loop.stop(0)
                                                                                          : loop.post(look);
  };
  look();
  loop.run();
  EXPECT_LE(loop.now(), limit);
}

}  // namespace
}  // namespace lockstep::io
