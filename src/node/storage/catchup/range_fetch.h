// The receiver's side of protocol.h: it decides which donor gives which range, and since when.
//
// First, each range that is older than the position asked for comes from whichever donor is free. The donors'
// checkpoints are a moment apart, so the one with the newest then gives what has changed since the others'. If no donor
// still has the erasures that a range lacks, the copy starts over from nothing.
#pragma once

#include <deque>

#include "node/storage/catchup/lane.h"

namespace lockstep::catchup {

inline Duration time_of_whole_copy(uint64_t bytes) { return Duration(1ms) * (bytes / (256 * kKiB)); }  // roughly

class RangeFetch final : private Lane::Owner, private store::Intake::Owner {
 public:
  struct Progress {
    uint64_t bytes = 0;
    uint64_t chunks = 0;
    size_t first_donor = 0;  // to offer, by its place among them
    size_t donors_used = 0;
    std::optional<store::Usage> usage;  // once the store is open
    bool keeps_old_checkpoint = false;
  };

  // `on_offer` is called at the first one, and unless it fails, `fill` must follow. `done` is called once, and must not
  // destroy this: with OK when a donor's checkpoint is durable here, with DataLoss if the local store turned out to be
  // damaged, with ResourceExhausted if it has no room.
  RangeFetch(io::Env& env, std::vector<std::unique_ptr<wire::Link>> donors, const Ask& ask,
             Callback<Status(RangeFetch&)> on_offer, Callback<void(const Status&)> done);

  void fill(const store::Options& options, Result<store::Intake::Found> found, store::Intake::OldCheckpoint old);
  void take_only_differences() { may_start_over_ = false; }                   // or else end with FailedPrecondition
  bool has_garbage() const { return intake_ && !intake_->has_no_garbage(); }  // so a whole copy would take less room

  void abandon();  // hangs up, and no outcome follows
  bool offered() const { return first_donor_.has_value(); }
  View offer() const { return lanes_[*first_donor_].offer().checkpoint; }  // the first checkpoint that was offered
  void limit_chunks(size_t bytes) { chunk_bytes_max_ = bytes; }            // a larger one ends it with OutOfRange
  // A donor that owes a message for so long is given up, with DeadlineExceeded. It may only have a hung disk.
  void set_patience(Duration patience);
  Progress progress() const;

 private:
  void on_offer(Lane& lane) override;
  void on_chunk(size_t bytes) override;
  void on_lane_ended(const Status& cause) override;
  void on_coverage() override { next_->this_turn(); }
  void on_no_room() override { end(absl::ResourceExhaustedError("the disk has no room for the data")); }

  void advance();
  bool assign(Lane& lane, std::span<const store::Range> shares, Position older_than);
  void drop_crawlers();
  void conclude();
  Lane* newest_lane();
  void hang_up();
  void end(const Status& outcome);

  io::Env& env_;
  const Position at_least_;
  Callback<Status(RangeFetch&)> on_offer_;
  Callback<void(const Status&)> done_;
  std::optional<size_t> first_donor_;
  Instant offers_awaited_until_;
  std::vector<store::Range> shares_;  // of about equal size
  uint64_t bytes_received_ = 0;
  uint64_t chunks_received_ = 0;
  size_t chunk_bytes_max_ = SIZE_MAX;
  Status last_failure_ = failure("no donor has come far enough");
  bool may_start_over_ = true;
  bool ended_ = false;

  std::optional<store::Intake> intake_;
  std::deque<Lane> lanes_;
  std::unique_ptr<io::Alarm> next_;
};

}  // namespace lockstep::catchup
