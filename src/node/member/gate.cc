#include "node/member/gate.h"

namespace lockstep::node {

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
  void hurry() override { inner_->hurry(); }

 private:
  Gate& gate_;
  size_t jobs_ = 0;
  std::unique_ptr<io::Worker> inner_;
};

class Gate::File final : public io::File {
 public:
  File(Gate& gate, std::unique_ptr<io::File> inner) : gate_(gate), inner_(std::move(inner)) {}
  ~File() override {
    if (reads_ > 0) gate_.passes(reads_);
  }

  void read_async(uint64_t offset, std::span<char> into, Callback<void(Result<size_t>)> done) override {
    if (gate_.shut_) return;
    ++reads_;
    ++gate_.under_way_;
    inner_->read_async(offset, into, [this, done = std::move(done)](Result<size_t> size) mutable {
      --reads_;
      if (gate_.passes(1)) done(std::move(size));
    });
  }
  Result<size_t> read(uint64_t offset, std::span<char> into) override { return inner_->read(offset, into); }
  Status write(uint64_t offset, View bytes) override { return inner_->write(offset, bytes); }
  Status sync() override { return inner_->sync(); }
  Status resize(uint64_t size) override { return inner_->resize(size); }
  uint64_t size() override { return inner_->size(); }
  size_t alignment() const override { return inner_->alignment(); }

 private:
  Gate& gate_;
  size_t reads_ = 0;
  std::unique_ptr<io::File> inner_;
};

void Gate::shut(Task on_still) {
  shut_ = true;
  for (Worker* worker : workers_) worker->hurry();
  still_ = outer_.loop.alarm(std::move(on_still));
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

Result<std::unique_ptr<io::File>> Gate::open(View path, io::Access access) {
  return wrap(outer_.disk.open(path, access));
}

Result<std::unique_ptr<io::File>> Gate::create(View path, io::Access access) {
  return wrap(outer_.disk.create(path, access));
}

Result<std::unique_ptr<io::File>> Gate::wrap(Result<std::unique_ptr<io::File>> file) {
  RETURN_IF_ERROR(file.status());
  return std::make_unique<File>(*this, *std::move(file));
}

}  // namespace lockstep::node
