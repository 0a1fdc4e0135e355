// How a replica without a leader gets one. It holds a pre-vote first, and stands only if it would win: in an ordinary
// election if a trusted majority answers, and otherwise in a recovery, which needs every replica or else every data
// node.
#pragma once

#include <set>

#include "log/raft/state.h"

namespace lockstep::raft {

class PreVoter {
 public:
  // `has_lost`: it has stood in vain since the last leader.
  PreVoter(State& state, bool has_lost)
      : state_(state), has_lost_(has_lost), began_(state.now.steady), ask_at_(began_) {}

  void on_opinion(const Address& from, const Opinion& opinion);
  void flush();
  Instant deadline() const { return ask_at_; }

  struct Plan {
    Term term;
    size_t voters = 0;      // how many are expected
    bool ordered = false;   // by an operator
    Duration round_trip{};  // to the farthest voter, about
  };
  std::optional<Plan> plan();
  // A majority has gone on by an operator's order that this log lacks, and yet this log would win against theirs.
  bool is_outvoted() const;

  // Whom a recovery would have to wait for, for an operator. Either list, once emptied, is enough. When every
  // replica answers, some of the nodes are.
  struct Awaited {
    std::vector<Address> replicas;
    std::vector<Address> nodes;
    size_t answering = 0;  // replicas, this one too
    size_t damaged = 0;
    FIELDS(replicas, nodes, answering, damaged)

    // Whether `lockstep recover` would end the wait.
    bool can_be_waived() const {
      return !replicas.empty() && answering >= damaged + majority_of(answering + replicas.size());
    }
  };
  Awaited awaited() const;

 private:
  struct Heard {
    Opinion opinion;
    Instant at;
    Duration first_after{};  // the start of this pre-vote
  };

  const Opinion* opinion_of(const Address& replica) const;
  bool may_be_former_set() const;  // once every replica has answered

  State& state_;
  bool has_lost_;
  Instant began_;
  Instant ask_at_;
  std::optional<Instant> could_stand_since_;
  std::map<Address, Heard> opinions_;
};

class Candidate {
 public:
  // Enters the plan's term. Gives up after `patience`, not counting the time in which votes are being synced.
  Candidate(State& state, PreVoter::Plan plan, Duration patience);

  void on_vote(const Address& from, Incarnation incarnation, const Vote& vote);
  void on_vote_syncing(const Address& from);
  void on_testimony(const NodeStart& node, Stamp seen);
  void flush();
  Instant deadline() const { return std::min(ask_at_, give_up_at_); }

  bool won() const;
  bool gave_up() const { return state_.now.steady >= give_up_at_; }
  std::map<Address, Incarnation> recovered_voters() const;
  std::vector<Address> laggards() const;  // whose votes have been too long in being synced

 private:
  enum class Phase : uint8_t { kVotes, kWitnesses, kConfirmations };
  struct Voter {
    Incarnation incarnation = 0;
    bool damaged = false;
    bool confirmed = false;
  };

  bool recovering() const { return state_.term().round == 0; }
  void enter(Phase phase);

  State& state_;
  size_t voters_expected_;
  bool ordered_;
  Duration patience_;
  Instant began_;
  Instant close_at_;
  Instant give_up_at_;
  Instant ask_at_;
  Phase phase_ = Phase::kVotes;
  std::map<Address, Voter> voters_;
  std::set<Address> syncing_;
  Witnesses testimony_;
  bool new_testimony_ = false;
};

}  // namespace lockstep::raft
