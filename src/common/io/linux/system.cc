#include "common/io/system.h"

#include <fcntl.h>

#include <atomic>
#include <csignal>
#include <map>

#include "common/base/check.h"
#include "common/io/linux/descriptor_limit.h"
#include "common/io/linux/local_disk.h"
#include "common/io/linux/tcp_network.h"

namespace lockstep::io {
namespace {

std::atomic<int> signal_pipe = -1;

void forward_signal(int signal) {
  const int saved = errno;
  const auto number = static_cast<char>(signal);
  std::ignore = write(signal_pipe, &number, 1);
  errno = saved;
}

// Signals reach the loop through a pipe, so it does not matter which thread they interrupt.
class Signals {
 public:
  explicit Signals(EventLoop& loop) {
    std::array<int, 2> ends{};
    CHECK(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0);
    read_end_ = Descriptor(ends[0]);
    write_end_ = Descriptor(ends[1]);
    CHECK(signal_pipe.exchange(*write_end_) == -1);
    watch_.emplace(loop, *read_end_, [this](uint32_t) { deliver(); }).set(EPOLLIN);
  }
  ~Signals() {
    for (const auto& [signal, task] : tasks_) std::ignore = std::signal(signal, SIG_DFL);
    signal_pipe = -1;
  }

  void take(int signal, Task task) {
    tasks_[signal] = std::make_shared<Task>(std::move(task));
    CHECK(std::signal(signal, forward_signal) != SIG_ERR);
  }

 private:
  void deliver() {
    char number = 0;
    if (read(*read_end_, &number, 1) != 1) return;
    const std::shared_ptr<Task> task = tasks_.at(number);  // it may replace itself
    (*task)();
  }

  Descriptor read_end_;
  Descriptor write_end_;
  std::optional<EventLoop::Watch> watch_;
  std::map<int, std::shared_ptr<Task>> tasks_;
};

// A loop takes five descriptors. It may start when connections have all of theirs, so it has to fit what those leave.
size_t loops_that_fit() { return 1 + (claim_descriptors() / 128); }

class LinuxSystem final : public System {
 public:
  explicit LinuxSystem(const SystemOptions& options)
      : loop_(std::min(options.cores, loops_that_fit())),
        disk_(make_local_disk(options.io_uring)),
        network_(make_tcp_network(loop_)) {}

  Env& env() override { return env_; }
  int run() override { return loop_.run(); }
  void on_signal(int signal, Task task) override {
    if (!signals_) signals_.emplace(loop_);
    signals_->take(signal, std::move(task));
  }

 private:
  EventLoop loop_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Network> network_;
  Chaos chaos_;
  Env env_{loop_, *network_, *disk_, chaos_};
  std::optional<Signals> signals_;
};

}  // namespace

std::unique_ptr<System> make_system(const SystemOptions& options) { return std::make_unique<LinuxSystem>(options); }

}  // namespace lockstep::io
