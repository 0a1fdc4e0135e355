// What the servers acknowledged, kept so that reads can be judged during a run and every node after it.
//
// It needs no picture of the data from before the run, so a loaded database can be used again and again. Each player
// is written by one generator thread, its owner, so only the global counters' chains are ever merged.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <deque>
#include <limits>
#include <vector>

#include "common/base/serial.h"
#include "tools/bench/op.h"

namespace lockstep::bench {

// The increments of one number. Each reply gives the number before and after, and those must join into one chain that
// ends at the stored value: a lost increment leaves two links with one start, and a repeated one leaves a gap.
class IncrementChain {
 public:
  void acknowledge(int64_t amount, int64_t after);
  void doubt(int64_t amount);
  void merge(const IncrementChain& other);

  bool touched() const { return lowest_ <= highest_; }
  int64_t highest() const { return highest_; }
  bool admits(int64_t stored) const;
  Bytes describe() const;

 private:
  friend Serial<IncrementChain>;

  int64_t added_ = 0;
  int64_t taken_ = 0;
  int64_t maybe_added_ = 0;
  int64_t maybe_taken_ = 0;
  int64_t lowest_ = std::numeric_limits<int64_t>::max();
  int64_t highest_ = std::numeric_limits<int64_t>::min();
  uint64_t chain_ = 0;  // the sum of hash(after) - hash(before), in which the inner links cancel
  FIELDS(added_, taken_, maybe_added_, maybe_taken_, lowest_, highest_, chain_)
};

// What a read of one whole aspect showed.
struct Seen {
  int64_t number = 0;                  // wallet, counter, score, the profile's counter, or gems
  Stamp stamp = 0;                     // the newest; 0 if the key is absent
  std::bitset<kFriendsMax> friends{};  // those present
  std::vector<Stamp> items{};          // an inventory's stamps, by slot
};

// Which players a generator thread writes.
struct Share {
  uint32_t index = 0;
  uint32_t count = 1;

  bool owns(Player player) const { return player % count == index; }
  uint64_t size(uint64_t total) const { return (total + count - 1 - index) / count; }
  uint64_t at(uint64_t place) const { return (place * count) + index; }
};

class Ledger {
 public:
  Ledger(Share share, uint32_t players, Stamp began, Duration session_lifetime);

  // A write is opened when it is sent, and closed in exactly one of three ways.
  void open(Op& op, Stamp now);
  void acknowledge(const Op& op, Stamp now, int64_t after, int64_t other_after);
  void doubt(const Op& op);
  void refuse(const Op& op);

  // Notes in a read, as it is sent, what it must show to reflect what was acknowledged before `horizon`.
  void expect(Op& read, Stamp horizon) const;
  bool is_fresh(const Op& read, const Seen& seen, Stamp now) const;

  // Once writes have stopped: was it written, and what is wrong with it (nothing, if the text is empty)?
  bool touched(Aspect aspect, Player player) const;
  Bytes objection(Aspect aspect, Player player, const Seen& seen, Stamp now) const;

  Share share() const { return share_; }
  Stamp began() const { return began_; }
  std::vector<IncrementChain>& counters() { return counters_; }

 private:
  struct ItemFloor {
    uint32_t slot;
    Stamp floor;
  };
  struct Account {
    std::array<Stamp, kPlayerAspects> acknowledged_at{};
    std::array<Stamp, 4> floors{};  // session, save, inventory, inbox: an older value has been overwritten for certain
    std::array<IncrementChain, 5> chains;  // wallet, profile, gems, board, guild
    std::vector<ItemFloor> item_floors;    // one for each item written
    std::bitset<kFriendsMax> friends_pending, friends_unsure, friends_known, friends_present;
  };
  struct Flight {
    Stamp stamp;
    bool closed;
  };

  bool doubtful(Stamp stamp) const { return doubtful_.contains(stamp); }
  bool may_have_expired(Stamp stamp, Stamp now) const;
  Account& account(Player player);
  const Account* find(Player player) const;
  IncrementChain& chain(Aspect aspect, Player player);
  Bytes items_objection(const Account& account, const Seen& seen) const;
  Bytes stamp_objection(Aspect aspect, const Account& account, const Seen& seen, Stamp now) const;

  Share share_;
  Stamp began_;
  Stamp lifetime_us_;
  Stamp last_stamp_ = 0;
  std::vector<uint32_t> places_;  // 1 + each owned player's place in `accounts_`, or 0
  std::deque<Account> accounts_;
  std::vector<IncrementChain> counters_{kCounters};
  std::deque<Flight> flights_;  // from the oldest open write on; bounded by the rate times the time-out
  uint64_t first_ticket_ = 0;
  absl::flat_hash_set<Stamp> doubtful_;
};

// An operation's details, which its request, the ledger and the check of its reply all derive alike.
inline int64_t amount_of(const Op& op) { return 1 + static_cast<int64_t>((op.chance >> 32) % 9); }
inline uint32_t slot_of(const Op& op) { return op.chance & 0xff; }
inline bool adds_friend(const Op& op) { return (op.chance & 0x100) != 0; }
inline void set_slot(Op& op, uint32_t slots) { op.chance = (op.chance & ~uint64_t{0xff}) | ((op.chance >> 9) % slots); }

}  // namespace lockstep::bench
