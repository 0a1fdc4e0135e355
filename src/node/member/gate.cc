#include "node/member/gate.h"

namespace lockstep::node {
namespace {

constexpr Duration kThreadsPollPeriod = 1ms;

}  // namespace

class Gate::Worker final : public io::Worker {
 public:
  Worker(Gate& gate, std::unique_ptr<io::Worker> inner) : gate_(gate), inner_(std::move(inner)) {
    gate_.workers_.insert(this);
  }
  ~Worker() override {
    gate_.workers_.erase(this);
    if (jobs_ > 0) gate_.passes(jobs_);
  }

  void run(Task job, Task done) override {
    if (gate_.shut_) return;
    ++jobs_;
    ++gate_.under_way_;
    inner_->run(
        [&shut = gate_.shut_, job = std::move(job)]() mutable {
          if (job && !shut) job();
        },
        [this, done = std::move(done)]() mutable {
          --jobs_;
          if (gate_.passes(1) && done) done();
        });
  }
  void hurry(double lateness) override { inner_->hurry(lateness); }

 private:
  Gate& gate_;
  size_t jobs_ = 0;
  std::unique_ptr<io::Worker> inner_;
};

class Gate::Reader final : public io::AsyncReader {
 public:
  Reader(Gate& gate, std::unique_ptr<io::AsyncReader> inner) : gate_(gate), inner_(std::move(inner)) {}
  ~Reader() override {
    if (reads_ > 0) gate_.passes(reads_);
  }

  void read(io::File& file, uint64_t offset, size_t bytes, Done done) override {
    if (gate_.shut_) return;
    ++reads_;
    ++gate_.under_way_;
    inner_->read(file, offset, bytes, [this, done = std::move(done)](const Result<View>& read) mutable {
      --reads_;
      if (gate_.passes(1)) done(read);
    });
  }
  void hurry() override { inner_->hurry(); }
  void submit() override { inner_->submit(); }

 private:
  Gate& gate_;
  size_t reads_ = 0;
  std::unique_ptr<io::AsyncReader> inner_;
};

// It counts a read before it looks whether the gate is shut, and the gate does the two the other way round.
class Gate::ThreadsReader final : public io::AsyncReader {
 public:
  ThreadsReader(Gate& gate, std::unique_ptr<io::AsyncReader> inner) : gate_(gate), inner_(std::move(inner)) {}
  ~ThreadsReader() override { gate_.threads_reads_ -= reads_; }

  void read(io::File& file, uint64_t offset, size_t bytes, Done done) override {
    ++gate_.threads_reads_;
    if (gate_.shut_) return void(--gate_.threads_reads_);
    ++reads_;
    inner_->read(file, offset, bytes, [this, done = std::move(done)](const Result<View>& read) mutable {
      done(read);
      --reads_;
      --gate_.threads_reads_;
    });
  }
  void hurry() override { inner_->hurry(); }
  void submit() override { inner_->submit(); }

 private:
  Gate& gate_;
  size_t reads_ = 0;
  std::unique_ptr<io::AsyncReader> inner_;
};

void Gate::shut(Task on_still) {
  shut_ = true;
  for (Worker* worker : workers_) worker->hurry(1);
  still_ = outer_.loop.alarm([this, on_still = std::move(on_still)]() mutable {
    if (threads_reads_ > 0) return still_->after(kThreadsPollPeriod);
    is_still_ = true;
    on_still();
  });
  passes(0);
}

bool Gate::passes(size_t ended) {
  under_way_ -= ended;
  if (still_ && under_way_ == 0) still_->next_turn();
  return !shut_;
}

std::unique_ptr<io::Alarm> Gate::alarm(Task task) {
  return outer_.loop.alarm([this, task = std::move(task)]() mutable {
    if (!shut_) task();
  });
}

std::unique_ptr<io::Worker> Gate::worker(View name, io::Urgency urgency) {
  return std::make_unique<Worker>(*this, outer_.loop.worker(name, urgency));
}

std::unique_ptr<io::AsyncReader> Gate::reader(io::Loop& loop) {
  if (&loop != this) return std::make_unique<ThreadsReader>(*this, outer_.disk.reader(loop));
  return std::make_unique<Reader>(*this, outer_.disk.reader(outer_.loop));
}

}  // namespace lockstep::node
