#include "node/member/file_jobs.h"

#include "node/storage/store/opening.h"

namespace lockstep::node {

void FileJobs::retire(std::shared_ptr<Gate> gate, std::shared_ptr<void> user) {
  const auto place = retired_.insert(retired_.end(), {std::move(gate), std::move(user)});
  place->gate->shut([this, place] {
    FileJobs& self = *this;  // the task goes with the gate
    place->user.reset();
    self.retired_.erase(place);
    self.start_waiting();
  });
}

void FileJobs::run(Callback<Status()> job, Callback<void(const Status&)> done) {
  waiting_.emplace_back([this, round = round_, job = std::move(job), done = std::move(done)]() mutable {
    auto status = std::make_shared<Status>();
    run_at_once([status, job = std::move(job)]() mutable { *status = job(); },
                [this, round, status, done = std::move(done)]() mutable {
                  if (round == round_) done(*status);
                });
  });
  start_waiting();
}

void FileJobs::open_store(std::shared_ptr<Gate> gate, const store::Options& options, Callback<void(Opened)> done) {
  struct Opening {
    std::shared_ptr<Gate> gate;
    store::Options options;
    Result<store::Loaded> loaded;
  };
  const auto opening = std::make_shared<Opening>(std::move(gate), options);
  run([opening] { return (opening->loaded = store::load(opening->gate->env().disk, opening->options)).status(); },
      [opening, done = std::move(done)](const Status& status) mutable {
        if (!status.ok()) return done(status);
        done(store::open(opening->gate->env(), opening->options, *std::move(opening->loaded)));
      });
}

void FileJobs::start_waiting() {
  for (; retired_.empty() && !waiting_.empty(); waiting_.pop_front()) waiting_.front()();
}

}  // namespace lockstep::node
