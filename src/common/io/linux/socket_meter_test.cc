#include <gtest/gtest.h>

#include <list>

#include "common/io/socket_memory.h"
#include "testing/real.h"
#include "testing/recorder.h"

namespace lockstep::io {
namespace {

class SocketMemory : public ::testing::Test {
 protected:
  ~SocketMemory() override { limit_unsent_bytes(SIZE_MAX); }

  void connect(size_t count) {
    for (size_t made = 0; made < count; ++made) clients_.emplace_back(network_.connect(listener_->address()));
    ASSERT_TRUE(run_until([&] { return accepted_.size() == count; }));
  }
  bool run_until(Visitor<bool()> done, Duration limit = 60s) { return testing::run_until(*system_, done, limit); }
  size_t counted() const { return socket_memory_bytes() - std::min(before_, socket_memory_bytes()); }

  // Returns the most that was counted while the receivers did not read.
  size_t stall_and_resume(std::list<testing::SocketRecorder>& senders, std::list<testing::SocketRecorder>& receivers) {
    Bytes message(kMiB, '\0');
    for (size_t at = 0; at < message.size(); ++at) message[at] = static_cast<char>(at % 251);
    for (auto& receiver : receivers) receiver.socket->pause_reading(true);
    for (auto& sender : senders) {
      sender.socket->output() += message;
      sender.socket->flush();
    }
    EXPECT_TRUE(run_until([&] { return counted() > kMiB; }));
    size_t most = 0;
    run_until([&] { return (most = std::max(most, counted())) == SIZE_MAX; }, 300ms);
    for (auto& receiver : receivers) receiver.socket->pause_reading(false);
    for (auto& receiver : receivers) {
      EXPECT_TRUE(run_until([&] { return receiver.received.size() == message.size(); }));
      EXPECT_TRUE(receiver.received == message);
    }
    EXPECT_TRUE(run_until([&] { return counted() == 0; }));
    return most;
  }

  const size_t before_ = socket_memory_bytes();  // of other tests' closed sockets
  std::unique_ptr<System> system_ = make_system();
  Network& network_ = system_->env().network;
  std::list<testing::SocketRecorder> clients_, accepted_;
  std::unique_ptr<Listener> listener_ = *network_.listen(
      "127.0.0.1:0", Traffic::kClients, [this](auto socket) { accepted_.emplace_back(std::move(socket)); });
};

TEST_F(SocketMemory, CountsOutputUntilItsPeerHasRoom) {
  connect(64);
  EXPECT_GT(stall_and_resume(accepted_, clients_), 8 * kMiB);
}

TEST_F(SocketMemory, CountsInputUntilItIsRead) {
  connect(64);
  EXPECT_GT(stall_and_resume(clients_, accepted_), 2 * kMiB);
}

TEST_F(SocketMemory, PastTheLimitOutputWaitsOutsideTheKernelAndStillArrivesWhole) {
  limit_unsent_bytes(before_ + (2 * kMiB));
  connect(64);
  EXPECT_LT(stall_and_resume(accepted_, clients_), 3 * kMiB);
}

}  // namespace
}  // namespace lockstep::io
