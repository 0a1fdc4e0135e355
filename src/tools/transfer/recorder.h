// Appends the log to a backup, also while its snapshot is copied.
#pragma once

#include "tools/transfer/archive.h"
#include "tools/transfer/log_tail.h"

namespace lockstep::transfer {

// Marks the cause for which a backup can never be extended again.
Status as_final(Status cause);
bool is_final(const Status& cause);
Status lost_history();

class Recorder final : private LogTail::Owner {
 public:
  Recorder(Origin& origin, Archive& archive);

  void match(raft::Stamp snapshot);  // which must be of the same history as the entries
  void record_for(Duration time);
  void commit();  // at once. It may be called from the loop, and leaves any failure to the next `record_for`
  // Tells the replicas how recent the backup is, without waiting for them. Call it just after a commit.
  void report(Origin& origin);
  void reach(Position position);
  void reach_head(Origin& origin);

 private:
  void note_idle(const Origin::Head& head);

  Status take(feed::Entry entry) override;
  Status forked() const override { return lost_history(); }
  Status silent() const override;
  Status trimmed(Position first) const override;

  Errand& errand_;
  Archive& archive_;
  LogTail tail_;
  Status write_status_;
  std::optional<log::Admin> reporter_;
  bool is_reporting_ = false;
  std::optional<Origin::Head> goal_;  // whose time is reported once the backup has reached it
};

}  // namespace lockstep::transfer
