#include "node/machine/reads/dump.h"

#include "common/base/check.h"
#include "node/machine/checkpoint.h"
#include "node/machine/run/fiber.h"
#include "node/rdb/snapshot_file.h"
#include "node/storage/store/abandonable.h"

namespace lockstep::machine {
namespace {

constexpr Duration kPatience = 60s;
constexpr uint64_t kRecordsPerStep =
    4096;  // the snapshot is held to the end of a step, and expired keys add nothing to the file

struct Stopped {};  // thrown, since a walk through one collection asks nobody whether to go on

}  // namespace

// The worker's, during a step.
class Dump::Work {
 public:
  explicit Work(std::shared_ptr<const store::Snapshot> snapshot)
      : fiber_([this, snapshot = std::move(snapshot)] {
          try {
            if (!stopping_) outcome = write(store::Abandonable(*snapshot, abandoned));
          } catch (const Stopped&) {  // NOLINT(bugprone-empty-catch): nobody wants the outcome
          }
        }) {}
  ~Work() {
    stopping_ = true;
    if (!finished) CHECK(fiber_.resume());
  }

  void step() { finished = fiber_.resume(); }

  bool finished = false;
  std::atomic<bool> abandoned = false;  // set by the loop
  Piece made;
  Status outcome;

 private:
  Status write(const store::Snapshot& snapshot);
  void hand_over(Piece piece);

  bool stopping_ = false;
  Fiber fiber_;
};

Dump::Dump(io::Loop& loop, io::Worker& worker, Task wake, Callback<void(const Status&)> on_damage)
    : wake_(std::move(wake)),
      on_damage_(std::move(on_damage)),
      impatience_(loop.alarm([this] { abandon(failure("the client has stopped reading")); })),
      worker_(worker) {}

void Dump::begin(std::shared_ptr<const store::Snapshot> snapshot) {
  if (!status_.ok()) return;
  work_ = std::make_shared<Work>(std::move(snapshot));
  step();
}

Status Dump::Work::write(const store::Snapshot& snapshot) {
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

void Dump::Work::hand_over(Piece piece) {
  made = std::move(piece);
  fiber_.yield();
  if (stopping_) throw Stopped{};
}

void Dump::step() {
  impatience_->cancel();
  worker_.run([work = work_] { work->step(); },
              [this, work = work_] {
                if (work->abandoned) return;
                ++steps_;
                done_ = work->finished;
                if (done_) {
                  status_ = work->outcome;
                  if (absl::IsDataLoss(status_)) on_damage_(status_);
                } else {
                  ready_ = std::move(work->made);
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
  if (work_) std::exchange(work_, nullptr)->abandoned = true;
}

}  // namespace lockstep::machine
