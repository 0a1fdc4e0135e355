// The root of the tree, on the leader: it turns the proposals that have gathered into entries, and barriers into
// rounds of heartbeats. Proposals gather, are sealed into a batch, and are appended. In between they wait for a round
// to tell their time, unless a follower's reading that came with them does.
#pragma once

#include "log/feed/uplink.h"
#include "log/replica/member_manager.h"

namespace lockstep::log {

class Sequencer final : public feed::Upward {
 public:
  // `wake` asks for `work` to be called in this turn.
  Sequencer(raft::Core& core, const Storage& storage, Census& census, const Options& options, Task wake);

  void submit(raft::Slice runs, std::optional<feed::Reading> reading) override;
  uint64_t ask(bool urgent) override;
  void report(const feed::Vitals& vitals) override;
  void enroll(const feed::Register& registration) override;
  bool is_root() const override { return true; }
  bool congested() const override;

  void set_sparing(bool sparing) { sparing_ = sparing; }
  void set_called(bool called);  // by some follower, which thus has a way up for its nodes
  size_t fanout() const { return uncalled() ? feed::kLeaderFanout : member_manager_.leader_fanout(); }
  void work();
  Instant deadline() const;
  std::optional<feed::Answer> take_answer();
  bool take_reopened() { return std::exchange(reopened_, false); }  // it has dropped proposals, and takes them again

  raft::Term term() const { return term_; }
  MemberManager& member_manager() { return member_manager_; }
  uint64_t proposals() const { return proposals_; }

 private:
  struct Open {
    raft::Slice runs;
    std::optional<feed::Reading> reading;
  };
  struct Held {
    raft::Slice runs;
    raft::LogClock::Arrival arrival;
  };

  // One sender's proposals must stay in order. Those with a follower's readings need not wait for anyone else's.
  struct Lane {
    std::deque<Held> held;
    size_t narrowed = 0;  // so many have had a majority's answer
  };

  raft::Leader* leader() const { return core_.state().term() == term_ ? core_.leader() : nullptr; }
  bool closed() const { return disputed_ || member_manager_.outlook().full; }
  void heed_dispute();
  bool may_append() const;
  Duration spacing() const;
  Instant seal_at() const;
  Instant append_at() const;
  void seal();
  void narrow(Lane& lane);
  void release(Lane& lane);
  void append_entry();
  void yield_if_disk_is_slow();
  bool uncalled() const;
  void yield_if_out_of_reach();

  raft::Core& core_;
  Census& census_;
  Task wake_;
  raft::Term term_;
  MemberManager member_manager_;
  std::vector<Open> open_;
  std::map<raft::Address, Lane> lanes_;  // by that follower, or under an empty address. None is empty
  std::deque<raft::Slice> ready_;        // to be stamped
  size_t gathered_bytes_ = 0;            // in all three
  size_t open_bytes_ = 0;
  Instant sealed_at_;
  Position appended_ = 0;
  bool crowded_ = false;                               // the last batch joined several senders' runs
  std::optional<std::pair<Position, Instant>> timed_;  // an uncommitted entry
  Duration commit_time_{};                             // a running mean
  Instant held_up_at_;
  std::optional<Instant> uncalled_since_;
  Instant yield_again_at_;
  uint64_t answered_ = 0;
  bool sealed_reading_ = false;  // the last batch had one
  bool sparing_ = false;
  bool yielding_ = false;
  bool disputed_ = false;
  bool dropped_ = false;
  bool reopened_ = false;
  uint64_t proposals_ = 0;
};

}  // namespace lockstep::log
