// One replica's share of consensus: Raft with pre-vote, check-quorum and pipelining, and the rule for disks that have
// gone back in time (docs/architecture/log.md). It does no I/O. The driver sets the time, passes in events, and then
// takes the work that they caused from `flush`.
#pragma once

#include "log/raft/campaign.h"
#include "log/raft/follower.h"
#include "log/raft/leader.h"

namespace lockstep::raft {

// Bugs that the simulator must be able to find. All are off elsewhere: see base/planted.h.
struct Planted {
  bool ack_before_fsync = false;
  bool vote_from_old_disk = false;
};

class Core {
 public:
  // All of `log` is on disk.
  Core(Address self, HardState hard_state, Log log, Now now, uint64_t seed, Planted planted = {});
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  void set_time(Now now);
  void receive(const Address& from, Message message, Records records);
  // Part of a long message has passed to or from that replica, so it is alive.
  void on_heard(const Address& from);
  void on_requests_lost(const Address& to);                    // or their replies
  void on_hung_up(const Address& from);                        // if it leads, it has most likely died
  void on_synced(size_t writes) { state_.on_synced(writes); }  // that many more are durable
  void on_loaded(const Address& to, Records records);          // empty if they are gone
  void on_promise(uint32_t epoch);                             // a data node ignores all earlier ones
  void on_testimony(const NodeStart& node, Incarnation candidate, const Witness& witness);
  void set_listed(std::vector<Address> replicas) { state_.listed = std::move(replicas); }
  void on_barrier(Instant asked, UnixMs present);  // this replica's own, through the leader
  void set_room(uint64_t bytes) { state_.room = bytes; }
  void set_vouched(std::optional<Stamp> stored) { state_.vouched = stored; }
  void recover_no_sooner_than(Instant time) { state_.recover_from = time; }
  void vouch_for_disks_until(Instant time) { state_.disks_vouched_until = time; }
  LogClock& clock() { return state_.clock; }
  Witnesses& witnesses_in_touch() { return state_.in_touch; }
  Copies& copies_in_touch() { return state_.copies; }

  // Settles the role and the commit position. `flush` does so too.
  void advance();
  Effects flush();
  Instant deadline() const;  // flush again by then

  void set_trimmable(Position position);  // on the leader, who tells the others
  void set_shown(Position position);
  void set_silences(Silences silences) { state_.silences = std::move(silences); }
  Position trimmable() const;
  void trim_through(Position position) { state_.log.trim_through(position); }
  // This replica is stopping: it still votes, but stands no more.
  void retire();
  // On an operator's order: goes on in `epoch` from the end of this log, or else from `base`, with a new crew.
  void rebuild(uint32_t epoch, std::optional<Base> base, const Rebuild& order, std::vector<Address> crew);

  const State& state() const { return state_; }
  const Log& log() const { return state_.log; }
  Leader* leader() { return leader_ ? &*leader_ : nullptr; }
  const Leader* leader() const { return leader_ ? &*leader_ : nullptr; }
  // It would hold back the nodes that it feeds.
  bool lagging() const { return follower_ && (!follower_->current() || state_.vigil.limps_alone()); }
  View leader_address() const;  // empty while none is heard
  std::optional<PreVoter::Awaited> awaited() const;

 private:
  bool led() const;
  Opinion opinion() const;
  void step_down(Duration pre_vote_after);
  void shun(std::vector<Address> laggards);
  bool shuns(const Address& from, const Message::Body& body) const;
  void heed(Duration patience);
  Follower* follow(const Address& leader, UnixMs sent);
  void check_base(Stamp leaders);
  void stand(PreVoter::Plan plan);
  void on_pre_vote(const Address& from, Incarnation incarnation);
  void on_vote_request(const Address& from, Incarnation incarnation, const VoteRequest& request);

  State state_;
  // One of the first three is the role. A follower that hears no leader also holds a pre-vote.
  std::optional<Follower> follower_;
  std::optional<Candidate> candidate_;
  std::optional<Leader> leader_;
  std::optional<PreVoter> pre_voter_;
  Instant heeded_until_;  // a leader, or the candidate that has this replica's vote
  Instant pre_vote_at_;
  Duration extension_left_{};  // by which this replica's own stalls may put those off
  int candidacies_ = 0;        // since the last leader
  std::vector<Address> shunned_;
  Instant shunned_until_;
  bool retired_ = false;
};

}  // namespace lockstep::raft
