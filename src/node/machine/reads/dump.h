// A checkpoint as an RDB file, made in the background and no faster than it is taken.
#pragma once

#include "common/io/loop.h"
#include "node/storage/store/store.h"

namespace lockstep::machine {

class Dump {
 public:
  static constexpr size_t kPieceBytes = 256 * kKiB;
  struct Piece {
    uint64_t file_bytes = 0;  // 0, with no bytes, while the file is being measured
    Bytes bytes;
  };

  // `wake` says that `take` is worth calling again, and must not destroy the dump. DataLoss goes to `on_damage` too.
  // It must be abandoned before `worker` ends.
  Dump(io::Loop& loop, io::Worker& worker, Task wake, Callback<void(const Status&)> on_damage);
  ~Dump() { stop(); }

  void begin(std::shared_ptr<const store::Snapshot> snapshot);
  void abandon(Status cause);  // lets go of the snapshot soon, as it does by itself if nothing is taken for long

  Result<std::optional<Piece>> take();
  bool holds_snapshot() const { return work_ != nullptr && !done_; }
  uint64_t steps() const { return steps_; }

 private:
  class Work;

  void step();
  void stop();

  Task wake_;
  Callback<void(const Status&)> on_damage_;
  Status status_;
  std::optional<Piece> ready_;
  uint64_t steps_ = 0;
  bool done_ = false;
  std::unique_ptr<io::Alarm> impatience_;
  io::Worker& worker_;
  std::shared_ptr<Work> work_;  // a step that is under way keeps it
};

}  // namespace lockstep::machine
