#include "node/storage/store/syncer.h"

#include <algorithm>

namespace lockstep::store {
namespace {

constexpr size_t kWorkers = 16;  // a thread starts only when it is first needed

}  // namespace

Syncer::Syncer(io::Loop& loop, RunSpan durable) {
  for (const auto& run : durable) {
    for (const auto& table : run->contents().tables) covered_.insert(table->id().number);
  }
  while (workers_.size() < kWorkers) workers_.push_back(loop.worker("store-sync", io::Urgency::kPrompt));
}

void Syncer::sync(RunSpan runs, Callback<void(const Status&)> done) {
  const std::set<uint64_t> before = std::exchange(covered_, {});
  std::vector<Tables> shares(kWorkers);
  size_t count = 0;
  for (const auto& run : runs) {
    for (const auto& table : run->contents().tables) {
      covered_.insert(table->id().number);
      if (!before.contains(table->id().number)) shares[count++ % kWorkers].push_back(table);
    }
  }
  Call& call = calls_.emplace_back(std::clamp<size_t>(count, 1, kWorkers), std::move(done));
  for (size_t index = 0; index < call.jobs; ++index) {
    auto status = std::make_shared<Status>();
    workers_[index]->run(
        [status, tables = std::move(shares[index])] {
          for (const auto& table : tables) status->Update(table->file().sync());
        },
        [this, status, &call] { end_job(call, *status); });
  }
}

void Syncer::end_job(Call& call, const Status& status) {
  status_.Update(status);
  --call.jobs;
  for (; !calls_.empty() && calls_.front().jobs == 0; calls_.pop_front()) calls_.front().done(status_);
}

}  // namespace lockstep::store
