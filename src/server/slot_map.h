// Which node the cluster map names for each slot. Every node serves every key; the slots are dealt out among those that
// answer a roll call only so that clients in cluster mode spread their load, and move on from a node that has died.
//
// A client that takes a new map may read a key at its new node just after the old one acknowledged a write to it. So
// while a map may be changing hands, reads are strict.
#pragma once

#include "server/roll_call.h"

namespace lockstep::server {

constexpr size_t kSlots = 16384;
uint16_t slot_of(View key);

class SlotMap {
 public:
  static constexpr Duration kRoundLife = 1s;  // maps are made from one roll call for this long

  SlotMap(io::Loop& loop, machine::Backend& backend, Announcer& announcer, Bytes strict_address);

  struct Shard {
    feed::Member member;
    Bytes address;
    int64_t first_slot = 0;
    int64_t last_slot = 0;
  };
  // A map of strict ports leaves out the nodes that have none.
  std::vector<Shard> deal(std::span<const feed::Member> present, bool strict) const;
  bool changing_hands() const { return handover_->pending(); }

  void on_summons(feed::Incarnation origin);
  void on_standing(feed::Incarnation origin, const Standing& standing);

  RollCall roll_call;

 private:
  void answer(Position summons);

  machine::Backend& backend_;
  Announcer& announcer_;
  const Bytes strict_address_;
  std::unique_ptr<io::Alarm> handover_;
  std::map<feed::Incarnation, Standing> standings_;
};

}  // namespace lockstep::server
