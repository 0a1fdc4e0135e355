// A running cluster's entries as they are committed, through changes of leader and of replicas. It reads whenever the
// loop runs, and so also while its owner waits for something else.
#pragma once

#include <map>

#include "log/feed/reader.h"
#include "tools/transfer/origin.h"

namespace lockstep::transfer {

class LogTail final : private feed::Reader::Listener {
 public:
  static constexpr View kNeedsNode =
      "It gives out its newest only while a data node serves or every replica runs, if need be on an empty directory";

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual Status take(feed::Entry entry) = 0;
    // The errors with which it ends, which say what that means for this job.
    virtual Status forked() const = 0;  // the log was rebuilt without an entry that was expected
    virtual Status silent() const = 0;
    virtual Status trimmed(Position first) const = 0;
  };

  LogTail(Origin& origin, Position after, Owner& owner);

  // A rebuilt log uses positions again. Returns false if that entry has been read already, and was another.
  bool expect(raft::Stamp stamp);
  void reach(Position position);  // or end

  const Status& status() const { return status_; }
  Position read() const { return read_; }
  Position first() const { return first_; }  // that the log retained a moment ago
  std::optional<uint64_t> log_bytes() const { return log_bytes_; }

 private:
  void on_entry(feed::Entry entry) override;
  void on_trimmed(Position first) override { status_.Update(owner_.trimmed(first)); }
  void on_refused(const Status& cause) override { status_.Update(cause); }
  void survey();
  void hear();
  void note_silence();

  Origin& origin_;
  Errand& errand_;
  Owner& owner_;
  feed::Reader reader_;
  std::optional<log::Admin> admin_;
  std::unique_ptr<io::Alarm> survey_;
  Instant heard_at_;  // or counted in `silence_`
  Duration silence_{0};
  Position read_;
  Position first_ = 0;
  std::optional<uint64_t> log_bytes_;
  std::map<Position, raft::Term> expected_;
  std::map<Position, raft::Term> terms_;  // by the first entry that was read of each
  Status status_;
};

}  // namespace lockstep::transfer
