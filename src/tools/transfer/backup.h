// One backup, as it is made or extended. It never loses a position that it could restore before.
#pragma once

#include "common/io/linux/descriptor.h"
#include "tools/transfer/recorder.h"

namespace lockstep::transfer {

class Backup {
 public:
  static constexpr Duration kBetweenCommits = 500ms;

  // It makes the backup in `directory` reach the present: with a snapshot if it has none, and then with the log.
  Backup(Origin& origin, Bytes directory);

  const Archive& archive() const { return archive_; }
  Recorder& recorder() { return *recorder_; }

  Bytes check();               // reads all of it, and returns what is restorable
  void follow(Instant until);  // or until a first signal, which it does not fail at
  void finish_after_a_signal();

 private:
  void reach_last_write();

  Origin& origin_;
  const Bytes directory_;
  io::Descriptor lock_;
  Archive archive_;
  std::optional<Recorder> recorder_;
  bool has_last_write_ = false;
};

// With `follow` it keeps the backup up to date until a signal.
void run_backup(Origin origin, const Bytes& directory, bool follow);

}  // namespace lockstep::transfer
