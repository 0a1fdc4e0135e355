// A replica's directory while it runs: group commit with several frames in flight, reading old entries, and recycling
// trimmed segments. Only `open` and `format` block. A failed write or fsync stops the process, since what the disk
// holds is then unknown. But one that finds the disk full waits a while for room.
#pragma once

#include <atomic>

#include "common/base/histogram.h"
#include "common/io/env.h"
#include "log/raft/state.h"
#include "log/replica/overlap_judge.h"
#include "log/replica/scan.h"

namespace lockstep::log {

class Storage {
 public:
  struct Stored {
    raft::HardState hard_state;
    raft::Log log;
    Position unread_through = 0;  // damage up to here shows only in a `read`
  };

  // `on_synced` is told how many more writes are durable.
  Storage(io::Env& env, Bytes directory, size_t segment_bytes, Callback<void(size_t)> on_synced);

  // Cuts the log at a torn tail or at damage. Nothing, if the directory holds no replica yet.
  Result<std::optional<Stored>> open(Reading reading = Reading::kAfterOutline);
  // Replaces whatever the directory holds by an empty log. Unless the cluster is new, that counts as having lost
  // entries.
  Result<Stored> format(ClusterId cluster, raft::Base base, bool is_new = false);
  ClusterId cluster() const { return cluster_; }

  // The caller bounds what is queued. All that gathers while no frame can be begun shares the next.
  void write(std::vector<raft::Write> writes);
  // Some records, from that position on; none if it is not on disk. An error means that the disk is damaged, or has
  // failed for a while.
  void read(Position from, Callback<void(Result<raft::Records>)> done) { try_to_read(from, std::move(done), 1); }

  // Entries wait for trimmed segments to leave the disk, if the directory would otherwise pass this.
  void set_bytes_max(uint64_t bytes) { bytes_max_ = bytes; }

  // Since when the disk has owed a write, a read or work on segments, and finished none of that kind.
  Instant awaited_since() const { return std::min({writing_since_, reading_since_, upkeep_due_}); }
  const Histogram& sync_times() const { return sync_times_; }  // of frames, with their writes

  uint64_t bytes_from(Position position) const;        // in the segments that it and later entries need
  uint64_t entry_bytes_from(Position position) const;  // the same without what precedes it in its segment
  // What all segments took when the disk was last found full, if that was lately. Otherwise the maximum.
  uint64_t room() const;
  uint64_t room_after(Position trimmable) const;  // for later entries; a segment is freed only as a whole
  size_t segment_bytes() const;                   // of new ones, which are smaller while room is short
  uint64_t bytes() const { return bytes_from(0); }
  uint64_t set_aside_bytes() const;  // at most: the rest of the last segment, the spare and the reserve
  // The position through which to trim to free the oldest segment, unless that is the one being written.
  std::optional<Position> next_trim() const;
  void trim(const raft::Base& base);  // at that position

  // For a purge, all segments so far become *old*: the next frame begins a new one, and none of them is recycled.
  bool begin_purge();  // false if it cannot just now
  bool has_old_segments() const { return segments_.front().number < first_new_segment_; }  // that are not trimmed
  bool remove_old_segments();  // that are. Call it until it returns true: the directory then lists none at all

 private:
  // One segment's, opened once for each lane, since the syncs of one File take turns.
  using Files = std::vector<std::shared_ptr<io::File>>;
  struct Segment {
    uint64_t number = 0;
    Files files;  // until it is written to its end. A long log has too many to keep open
    uint64_t size = 0;
  };
  // A frame, from its place being chosen until it and all before it are synced.
  struct Flight {
    Frame frame;
    uint64_t offset = 0;
    enum class State : uint8_t { kWriting, kNoRoom, kSynced } state = State::kWriting;
  };
  // Writes one frame at a time.
  struct Lane {
    Blocks buffer;
    bool busy = false;
    std::unique_ptr<io::Worker> worker;
  };
  using Job = Callback<Status()>;

  Status adopt(Contents& contents);
  Status remove_segments(std::span<const uint64_t> numbers, uint64_t first_needed);
  void run(io::Worker& worker, Task job, Task done);
  void watch_upkeep();
  void run_or_stop(io::Worker& worker, Job job, Task done);
  // The same for a job that can be repeated, which it is for a while if it finds the disk full.
  void run_when_room(io::Worker& worker, const std::shared_ptr<Job>& job, Task done, int tries = 1);
  void try_to_read(Position from, Callback<void(Result<raft::Records>)> done, int tries);
  void try_again(Task task);
  void write_next();
  Frame next_frame() const;
  bool begin_frame();
  void launch(const std::shared_ptr<Flight>& flight);
  void finish_flights();
  void wait_for_room(const Status& cause);
  void retry_flights();
  void save_outline();
  void note_full_disk(uint64_t unused_bytes = 0);
  void stop(const Status& cause);
  void finish_write();
  void move_root(const raft::Base& base, Place start, Task done);
  void prepare_spare();
  Status save_root(const Root& root) const;  // blocks
  void keep_reserve() const;                 // blocks

  io::Env& env_;
  Bytes directory_;
  size_t segment_bytes_;
  Callback<void(size_t)> on_synced_;
  ClusterId cluster_ = 0;
  std::optional<raft::Stamp> lost_;  // to damage found by `open`

  std::unique_ptr<io::File> hard_state_file_;
  uint64_t hard_states_ = 0;
  std::deque<Segment> segments_;
  uint64_t offset_ = 0;  // in the last of them
  uint64_t last_checksum_ = 0;
  Outline outline_;
  size_t segments_since_outline_ = 0;  // was saved
  std::optional<Segment> spare_;
  bool preparing_ = false;
  Instant prepare_after_;
  uint64_t highest_number_ = 0;
  std::vector<uint64_t> recyclable_;
  bool recycling_ = false;  // a file becomes recyclable with the root that is being written
  // Of segments that have left the log, and not yet the disk: until the new root is durable, and until one is the
  // spare.
  uint64_t trimmed_bytes_ = 0;
  uint64_t recycled_bytes_ = 0;
  uint64_t roots_begun_ = 0;
  uint64_t newest_root_written_ = 0;  // by that count. It is the keeper's
  std::vector<uint64_t> unremoved_;   // trimmed segments. They are the keeper's too
  uint64_t first_new_segment_ = 0;
  uint64_t none_left_below_ = 0;
  bool removing_old_ = false;
  uint64_t bytes_max_ = UINT64_MAX;
  uint64_t room_ = 0;
  Instant room_until_;

  std::deque<raft::Write> queue_;
  std::deque<std::shared_ptr<Flight>> flights_;  // all in the last segment
  OverlapJudge overlap_;
  Histogram sync_times_;
  bool writing_ = false;  // a hard state or a base, which goes alone
  Instant writing_since_ = Instant::max();
  size_t reads_ = 0;
  Instant reading_since_ = Instant::max();
  size_t keepers_jobs_ = 0;
  Instant upkeep_due_ = Instant::max();  // the end of the first of those
  std::atomic<bool> fill_has_moved_ = false;
  std::unique_ptr<io::Alarm> upkeep_watch_;
  int tries_without_room_ = 0;
  std::unique_ptr<io::Alarm> retry_;  // of flights
  std::vector<Task> failed_;          // other jobs
  std::unique_ptr<io::Alarm> retry_failed_;
  // Last, so that their jobs end before what those use.
  std::vector<Lane> lanes_;
  std::unique_ptr<io::Worker> reader_;
  std::unique_ptr<io::Worker> keeper_;
};

}  // namespace lockstep::log
