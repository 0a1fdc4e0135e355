#include "common/io/children.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "common/io/linux/descriptor.h"

namespace lockstep::io {

Children::Children(System& system) {
  system.on_signal(SIGCHLD, [this] { reap(); });
}

Result<Children::Id> Children::start(const std::vector<Bytes>& arguments, View output, Ended ended) {
  std::error_code error;
  Bytes program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return system_error("find", "this program", error.value());
  const Descriptor file(open(Bytes(output).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!file) return system_error("open", output);

  std::vector<Bytes> words = arguments;
  std::vector<char*> vector{program.data()};
  for (Bytes& word : words) vector.push_back(word.data());
  vector.push_back(nullptr);

  // Signals wait until the child has dropped our handlers, or it would report its own signal to our loop.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const Id parent = getpid();
  const Id id = fork();
  if (id == 0) {
    std::ignore = std::signal(SIGINT, SIG_DFL);
    std::ignore = std::signal(SIGTERM, SIG_DFL);
    setpgid(0, 0);
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    dup2(*file, STDOUT_FILENO);
    dup2(*file, STDERR_FILENO);
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    if (getppid() == parent) execv(program.c_str(), vector.data());
    _exit(EXIT_FAILURE);
  }
  const int fork_error = errno;
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (id < 0) return system_error("start", program, fork_error);
  running_[id] = std::move(ended);
  return id;
}

void Children::signal(Id id, int signal) const {
  if (running_.contains(id)) kill(id, signal);
}

void Children::reap() {
  int status = 0;
  for (Id id = 0; (id = waitpid(-1, &status, WNOHANG)) > 0;) {
    auto child = running_.extract(id);
    if (!child) continue;
    child.mapped()({id, status == 0,
                    WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                                      : fmt::format("was ended by signal {}", WTERMSIG(status))});
  }
}

}  // namespace lockstep::io
