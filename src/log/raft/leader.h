// The leader's role in one term: it appends, replicates, commits, and proves on request that it still leads.
#pragma once

#include "log/raft/state.h"

namespace lockstep::raft {

// At some moment after round `round` was asked for, this replica led and the log ended at `commit`. No entry after
// `commit` will ever have a time before `time`.
struct Confirmation {
  uint64_t round = 0;
  Position commit = 0;
  UnixMs time = 0;     // no entry after `commit` is earlier
  UnixMs present = 0;  // the latest that it can have been when the round began
};

class Leader {
 public:
  struct Peer {
    Address address;
    Incarnation incarnation = 0;
    bool trusted = false;
    bool streaming = false;  // it has answered since the last disconnection
    bool loading = false;
    Incarnation named = 0;  // the last that an entry of this term has admitted
    Position named_at = 0;
    Instant named_since;
    Instant heard;
    Ack last_ack;
    uint64_t room = UINT64_MAX;
    Stalls stalls;
    Instant complains_until;
    Position next = 0;
    Position stored = 0;
    Position counted = 0;  // stored by it while trusted
    uint64_t attempt = 0;
    uint64_t round = 0;  // acknowledged while trusted
    uint64_t round_sent = 0;
    Position commit_sent = 0;
    Position synced_sent = 0;                           // it may have committed this far by itself
    std::deque<std::pair<Position, size_t>> in_flight;  // last position and bytes of each append
    size_t in_flight_bytes = 0;
  };

  // `voters` is empty after an ordinary election.
  Leader(State& state, const std::map<Address, Incarnation>& voters);

  // Its first entry is committed, so its commit position is the log's.
  bool established() const { return state_.log.commit() >= first_; }
  bool handing_over() const { return state_.now.steady < handover_until_; }
  const std::vector<Peer>& peers() const { return peers_; }
  std::vector<Address> heard() const;  // the peers that answer
  Position stored_everywhere() const;
  // For entries on the replicas' disks, as far as any has been full.
  uint64_t least_room() const;
  uint64_t room_of_majority() const;
  // Appended, and not yet both committed and on this disk. The caller bounds it.
  size_t backlog_bytes() const { return backlog_bytes_; }

  Position append(std::span<const Slice> body);  // once the clock may stamp it; a control's stamp may lag
  Position append(const Control& control);
  // The round that will answer a barrier received now. One that is not urgent may wait a little for company.
  uint64_t request_round(bool urgent);
  // No round so far began this late, and the next begins no sooner, even if the clock stands still.
  Instant next_round_start() const;
  const Confirmation& confirmed() const { return confirmed_; }
  // Replicates to one more address, which counts for nothing until a SetReplicas names it. Empty: to none.
  void set_learner(Address address);
  // That follower, or else the first to have the whole log, is told to stand. The caller appends nothing until that has
  // timed out.
  void hand_over(Address successor = {});
  bool yields_for_limping() const { return handing_over() && limps_; }
  bool is_sound(const Peer& peer) const;  // it answers, and does not limp
  size_t sound_followers() const;
  bool followers_are_far() const;

  void on_ack(const Address& from, Incarnation incarnation, const Ack& ack);
  void on_room(const Address& from, uint64_t bytes);
  void on_complaint(const Address& from);
  void on_heard(const Address& from);
  void on_disconnected(const Address& from);
  void on_loaded(const Address& to, Records records);
  void advance();  // log time, the commit position and the confirmed round
  void flush();
  bool has_quorum() const;
  // Trusted replicas that have long kept a restarted one from being trusted, though a majority has stored its
  // admission.
  std::vector<Address> laggards() const;
  Instant deadline() const;

 private:
  Position append(View control, std::span<const Slice> body);
  Peer* find(const Address& address);
  void match_peers_to_replicas();
  template <typename Value>
  uint64_t reached_by_majority(uint64_t own, Value value) const;
  void start_round();
  void time_majority();
  void time_answer(const Peer& peer, uint64_t round);
  Position synced_for(const Peer& peer) const;
  Beat beat_for(Peer& peer);
  void admit(Peer& peer, Incarnation incarnation, Position position);
  void probe(Peer& peer, Position next);
  void stream(Peer& peer);
  void send_records(Peer& peer, Records records);

  State& state_;
  std::vector<Peer> peers_;
  Address learner_;
  Position first_ = 0;
  Position synced_sent_before_ = 0;  // to any peer, before the peers last changed
  Instant handover_until_;
  Address successor_;
  Instant yield_again_at_;
  bool handed_over_ = false;
  bool limps_ = false;  // and hands over for that reason
  uint64_t attempts_ = 0;
  size_t backlog_bytes_ = 0;
  Position backlog_after_;

  enum class Demand : uint8_t { kNone, kPatient, kUrgent } demand_ = Demand::kNone;
  uint64_t round_ = 0;
  std::deque<Instant> round_starts_;  // of the newest rounds
  std::optional<Instant> far_since_;  // a majority answers, but too late
  std::optional<Instant> near_at_;
  bool too_far_ = false;
  struct Round {
    uint64_t number;
    Instant began;
    Position synced;  // no follower had committed more when it began
    UnixMs time;
    UnixMs present;
  };
  bool confirms(const Round& round) const;
  std::deque<Round> rounds_;  // the newest `kRoundsMax` unconfirmed
  Confirmation confirmed_;
};

// Load makes batches by itself: a request leaves at once if none is in flight, and else after a short wait.
constexpr Duration kUrgentSpacing = 1ms;
constexpr Duration kPatientSpacing = 25ms;

}  // namespace lockstep::raft
