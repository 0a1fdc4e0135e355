// Does what blocks in a node's directory, so that the loop can go on answering: it closes the store, works on its
// files, and opens it again, one after another.
#pragma once

#include <deque>
#include <list>

#include "node/member/gate.h"
#include "node/storage/store/store.h"

namespace lockstep::node {

class FileJobs {
 public:
  using Opened = Result<std::unique_ptr<store::Store>>;

  // `on_halt` is called if a store cannot write. It must see to it that the store is retired in that turn.
  FileJobs(io::Env& env, Task on_halt)
      : env_(env), on_halt_(std::move(on_halt)), worker_(env.loop.worker("file-jobs", io::Urgency::kPrompt)) {}

  std::shared_ptr<Gate> make_gate() {
    return std::make_shared<Gate>(env_, [this] { on_halt_(); });
  }
  // Shuts the gate, and destroys `user`, which is built on it, once that takes no wait.
  void retire(std::shared_ptr<Gate> gate, std::shared_ptr<void> user);

  // These begin once all that has been retired is gone.
  void run(Callback<Status()> job, Callback<void(const Status&)> done);
  void open_store(std::shared_ptr<Gate> gate, const store::Options& options, Callback<void(Opened)> done);
  void forget_outcomes() { ++round_; }  // of those given so far, which are still carried out

  // For files other than the store's. It comes before all that has not begun, and its outcome is not forgotten.
  void run_at_once(Task job, Task done) { worker_->run(std::move(job), std::move(done)); }

 private:
  struct Retired {
    std::shared_ptr<Gate> gate;
    std::shared_ptr<void> user;
  };

  void start_waiting();

  io::Env& env_;
  Task on_halt_;
  uint64_t round_ = 0;
  std::list<Retired> retired_;
  std::deque<Task> waiting_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
