#include "tools/cli/watched_child.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "common/base/check.h"

namespace lockstep::cli {
namespace {

constexpr int kSignalStatusBase = 128;
constexpr time_t kCpuSecondsMax = 60;

}  // namespace

WatchedChild::WatchedChild() {
  void* shared = mmap(nullptr, sizeof *risk_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(shared != MAP_FAILED);
  risk_ = new (shared) std::optional<machine::OperationId>();
}

WatchedChild::~WatchedChild() { munmap(risk_, sizeof *risk_); }

Result<WatchedChild::Side> WatchedChild::split() {
  sigset_t awaited;
  sigset_t before;
  sigemptyset(&awaited);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&awaited, signal);
  std::ignore = std::signal(SIGCHLD, SIG_DFL);  // if it were ignored, the child would leave no status
  pthread_sigmask(SIG_BLOCK, &awaited, &before);
  const pid_t parent = getpid();
  const pid_t child = fork();
  const int error = errno;
  while (child > 0 && waitpid(child, &ending_, WNOHANG) == 0) {
    const int signal = sigwaitinfo(&awaited, nullptr);
    if (signal != SIGINT && signal != SIGTERM) continue;
    was_stopped_ = true;
    kill(child, signal);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (child < 0) return absl::ErrnoToStatus(error, "cannot start a process");
  if (child > 0) return Side::kParent;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  return Side::kChild;
}

void WatchedChild::set_timed(bool timed) {
  const itimerval timer{.it_value = {.tv_sec = timed ? kCpuSecondsMax : 0}};
  setitimer(ITIMER_PROF, &timer, nullptr);
}

std::optional<int> WatchedChild::status() const {
  if (WIFEXITED(ending_)) return WEXITSTATUS(ending_);
  return risk_->has_value() && !was_stopped_ ? std::nullopt : std::optional(kSignalStatusBase + WTERMSIG(ending_));
}

}  // namespace lockstep::cli
