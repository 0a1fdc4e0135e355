// What one connection's keys tell of its client's cluster map. A library in cluster mode sends nothing that marks its
// connections, but it sends a node only keys of that node's slots. It does no I/O.
#pragma once

#include "node/server/deal.h"

namespace lockstep::server {

class SlotUse {
 public:
  // This node's part of the deal, on one kind of port.
  struct Share {
    Buckets own;
    Buckets expected;  // those and its home: for which a map is likely to have named this node
    Buckets ever;      // expected in any deal that it has seen
    size_t slots_needed = SIZE_MAX;
  };
  void note(uint16_t slot, const Share& share, uint64_t deal_number, uint64_t summonses, Instant now);
  // At a new deal. If it has just ceased to follow the map, a node's death explains that.
  void excuse_recent_keys(Instant now);
  // How many different slots in a row, all among that many buckets, are too many to be chance.
  static size_t slots_needed(size_t buckets);

  bool follows_map() const { return follows_map_; }
  bool has_followed_map() const { return has_followed_map_; }  // ioredis leaves it while a node fails it
  // Its map may be from before this node's start, so one key of another node's does not speak against it.
  bool may_follow_map() const { return !sent_foreign_key_ || sectors_.count() <= sectors_.size() * 3 / 4; }
  // Whether it has no map now, or one of this node alone. Once a client has asked for a new map, its keys say nothing.
  bool takes_all_slots_here(uint64_t summonses) const {
    return sectors_.all() && keys_since_foreign_ < kKeysOfNewMap && summonses_at_foreign_ == summonses;
  }
  bool was_told() const { return told_at_.has_value(); }

  // Whether its map may be older than that deal. `astray`: it has just sent a key of another node.
  bool may_have_old_map(uint64_t deal_number, bool astray, Instant now) const;
  void on_told(uint64_t deal_number, Instant now);
  // Of the latest command, to another node. A few times for each deal, in case it follows none.
  bool may_redirect(uint64_t deal_number, Instant now);
  // The latest command is of that slot, and may have been sent before its client knew. It must not pass.
  bool follows_redirect(Instant now) const;

  // Libraries resend a pipeline for one MOVED, so that is kept away from writes: it may answer only a read that ends
  // the input, when neither the requests that came with it nor the batch before them held a write.
  bool may_answer_moved(bool writes, bool ends_input);

  std::optional<uint16_t> routed_by;  // the slot of the latest command's first key

 private:
  static constexpr uint8_t kKeysOfNewMap = 16;  // its other threads go on by the old one for a moment

  std::bitset<256> seen_;  // by their low bits: the slots since the last unexpected one
  uint16_t seen_count_ = 0;
  bool follows_map_ = false;
  bool has_followed_map_ = false;
  Instant left_map_at_ = Instant::min();
  std::bitset<16> sectors_;  // equal parts of all slots: those in which it has had a key
  bool sent_unexpected_key_ = false;
  bool sent_foreign_key_ = false;  // that no deal gave this node
  uint8_t keys_since_foreign_ = kKeysOfNewMap;
  uint64_t summonses_at_foreign_ = 0;

  uint8_t batches_without_write_ = 0;
  bool batch_writes_ = false;
  uint8_t times_told_ = 0;
  uint8_t redirects_ = 0;
  uint16_t redirected_slot_ = 0;
  Instant redirected_at_;
  uint64_t redirected_in_ = 0;  // a deal
  uint64_t deal_number_ = 0;    // that it knows of, or was told to ask for
  std::optional<Instant> told_at_;
};

}  // namespace lockstep::server
