#include "node/machine/dump.h"

#include "common/base/check.h"
#include "node/machine/checkpoint.h"
#include "node/rdb/snapshot_file.h"

namespace lockstep::machine {
namespace {

constexpr Duration kPatience = 60s;
constexpr uint64_t kRecordsPerStep = 4096;  // stopping waits for a step, and expired keys add nothing to the file

struct Stopped {};  // thrown, since a walk through one collection asks nobody whether to go on

}  // namespace

Dump::Dump(io::Loop& loop, Task wake, Callback<void(const Status&)> on_damage)
    : wake_(std::move(wake)),
      on_damage_(std::move(on_damage)),
      impatience_(loop.alarm([this] { abandon(failure("the client has stopped reading")); })),
      worker_(loop.worker("dump", io::Urgency::kBackground)) {}

void Dump::begin(std::shared_ptr<const store::Snapshot> snapshot) {
  if (!status_.ok()) return;
  fiber_.emplace([this, snapshot = std::move(snapshot)] {
    try {
      if (!stopping_) outcome_ = write(*snapshot);
    } catch (const Stopped&) {  // NOLINT(bugprone-empty-catch): nobody wants the outcome
    }
  });
  step();
}

Status Dump::write(const store::Snapshot& snapshot) {
  const Result<Checkpoint> state = Checkpoint::decode(snapshot.checkpoint());
  RETURN_IF_ERROR(state.status());
  uint64_t records = 0;
  const auto go_on = [&](uint64_t /*keys*/) {
    if (++records % kRecordsPerStep == 0) hand_over({});
    return Status();
  };
  return rdb::stream_snapshot({snapshot, state->catalog, state->time, go_on}, [&](uint64_t file_bytes, View bytes) {
    for (size_t at = 0; at < std::max<size_t>(bytes.size(), 1); at += kPieceBytes) {
      hand_over({file_bytes, Bytes(bytes.substr(at, kPieceBytes))});
    }
    return Status();
  });
}

void Dump::hand_over(Piece piece) {
  made_ = std::move(piece);
  fiber_->yield();
  if (stopping_) throw Stopped{};
}

void Dump::step() {
  worker_->run([this] { finished_ = fiber_->resume(); },
               [this] {
                 ++steps_;
                 done_ = finished_;
                 if (finished_) {
                   status_ = outcome_;
                   if (absl::IsDataLoss(status_)) on_damage_(status_);
                 } else {
                   ready_ = std::move(made_);
                 }
                 impatience_->after(kPatience);
                 wake_();
               });
}

Result<std::optional<Dump::Piece>> Dump::take() {
  RETURN_IF_ERROR(status_);
  if (ready_) step();
  return std::exchange(ready_, std::nullopt);
}

void Dump::abandon(Status cause) {
  stop();
  status_ = std::move(cause);
  wake_();
}

void Dump::stop() {
  worker_.reset();
  stopping_ = true;
  if (fiber_ && !finished_) CHECK(fiber_->resume());
  fiber_.reset();
}

}  // namespace lockstep::machine
