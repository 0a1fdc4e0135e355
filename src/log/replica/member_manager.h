// The leader's care of the data nodes, for one term: it seats, admits and drops them, and decides from their
// checkpoints how far the log may be trimmed.
#pragma once

#include <set>

#include "log/raft/core.h"
#include "log/raft/crew.h"
#include "log/replica/census.h"
#include "log/replica/options.h"
#include "log/replica/storage.h"

namespace lockstep::log {

class MemberManager {
 public:
  MemberManager(raft::Core& core, const Storage& storage, const Census& census, const Options& options);

  void enroll(const feed::Register& registration);
  void on_report(const feed::Vitals& vitals);
  // A node takes the answer to a barrier that carried its checkpoint to mean that it counts for trimming
  // (feed/trim_gate.h). This cuts a confirmation down to the rounds of which that is true.
  raft::Confirmation vouch_for(raft::Confirmation confirmed);
  // An operator says that the members which have started again are on their own directories, and has found those in
  // `ended` to be gone. A log that lacks the waiting nodes needs every member as a witness, so those can be admitted
  // once one is known to have ended.
  bool a_witness_has_ended(std::span<const feed::Incarnation> ended) const;
  void vouch_for_restarts(std::span<const feed::Incarnation> ended);
  bool all_nodes_wait() const;  // to be admitted, as far as they are in touch
  // What every replica has, and so any recovery keeps. One that was removed counts until a data node has seen that.
  Position stored_everywhere() const;
  void work();
  const feed::Outlook& outlook() const { return outlook_; }
  size_t leader_fanout() const;
  bool hears_most_nodes() const;

  // Why that member cannot go without leaving trimmed entries on too few disks; OK if it can.
  // Unavailable: it can once the others have checkpointed, which they are now asked to.
  Status check_removal(View address, Instant heard_since = {});
  // The same for an operator, who asks again soon, by what the nodes say after the first time. It may follow a death.
  // Trimming waits meanwhile, or it could keep ahead of the checkpoints that the removal waits for.
  // A node that serves is refused even with `force`, since the writes that it has sent would be left in doubt.
  Status prepare_removal(View address, bool force);
  // Most nodes have checkpointed past the last change of replicas, so no former set can deceive them (succession.h).
  bool nodes_remember_replicas() const;

 private:
  raft::Leader& leader() { return *core_.leader(); }
  Instant now() const { return core_.state().now.steady; }
  const feed::Vitals* believed(const raft::Seat& seat) const;
  bool has_held_copy(const raft::Seat& seat) const;
  std::map<View, Position> checkpoints_on_distinct_disks(const raft::Crew& crew) const;
  bool a_replica_left_unseen() const;
  bool succeeds_a_member(View address, const raft::Seat& seat, uint64_t farewell) const;
  void vouch_for_successors();
  void admit();
  void record_shown();
  void note_holders();
  Duration silence_of(const raft::Seat& seat) const;
  // These include what the last leader had counted when it handed over.
  Duration absence_of(const raft::Seat& seat) const;
  Duration absence_of(const raft::Leader::Peer& peer) const;
  void note_silences();
  Status check_out_of_service(View address, Instant asked) const;
  void muster_crew();
  bool a_replica_is_lost() const;
  void drop_absent();
  Position checkpointed_by_quorum() const;
  void find_trimmable();
  void watch_base();
  void watch_space();
  uint32_t depth_enough() const;

  raft::Core& core_;
  const Storage& storage_;
  const Census& census_;
  const Options& options_;
  Instant began_;
  Instant review_at_;
  Instant trimming_paused_until_;
  bool is_half_full_ = false;  // of entries that cannot be trimmed
  struct Asked {
    Instant first;
    Instant last;
  };
  std::map<raft::Address, Asked> removals_;
  Position unadmitted_ = UINT64_MAX;  // the first such seat, at the latest
  Position last_vouched_start_ = 0;
  std::map<feed::Incarnation, Instant> unheard_since_;
  raft::Silences inherited_;
  bool base_is_exposed_ = false;  // a rebuild or a restore took it from one node, and too few have it yet
  Instant all_join_by_;           // after that
  feed::Outlook outlook_;

  struct Counting {
    uint64_t round;     // the first that may stand for a newcomer's report
    Position position;  // of the CountCopies that counts it
  };
  std::set<feed::Incarnation> holders_;    // as of the last review
  std::set<feed::Incarnation> newcomers_;  // have reported a checkpoint since, and were none of those
  std::optional<uint64_t> newcomers_round_;
  std::deque<Counting> uncommitted_;
  Position counted_through_ = 0;
};

}  // namespace lockstep::log
