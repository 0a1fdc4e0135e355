// A node's own proposals, from their numbering until they are settled.
#pragma once

#include "log/feed/runs.h"
#include "log/feed/uplink.h"

namespace lockstep::feed {

class Outbox {
 public:
  // `sealed` is given each new run, with its last number.
  Outbox(io::Loop& loop, Callback<void(uint64_t, std::vector<Slice>)> sealed);

  void set_origin(Incarnation origin) { origin_ = origin; }
  // Sends all that is unsettled again, that way. Null: there is no way up.
  void reroute(Uplink* uplink);

  void set_members(uint32_t members) { members_ = members; }
  void on_entries();  // have arrived

  uint64_t propose(Bytes payload);
  void settle(uint64_t sequence);

  size_t bytes() const { return bytes_; }  // the caller bounds it
  uint64_t settled() const { return settled_; }
  bool empty() const { return settled_ + 1 == next_sequence_; }

 private:
  struct Run {
    uint64_t last_sequence;
    std::vector<Slice> parts;
    size_t plain_bytes;
    Instant sealed_at;
  };

  void seal();
  void add_run(uint64_t first_sequence, size_t count, View length, Bytes& payloads);
  void flush();

  io::Loop& loop_;
  Callback<void(uint64_t, std::vector<Slice>)> sealed_;
  std::unique_ptr<io::Alarm> flush_;
  Uplink* uplink_ = nullptr;
  Incarnation origin_ = 0;
  uint64_t next_sequence_ = 1;
  uint64_t settled_ = 0;
  Bytes open_;  // payloads that are in no run yet
  size_t open_count_ = 0;
  Packer packer_{loop_};
  uint32_t members_ = 1;
  std::deque<Run> runs_;
  size_t bytes_ = 0;
  Instant paced_at_;  // of the last send, or earlier while sends are saved up
  Instant entries_at_;
  Duration entry_gap_{};   // a moving mean
  Duration round_trip_{};  // a moving mean, from sending to settling
};

}  // namespace lockstep::feed
