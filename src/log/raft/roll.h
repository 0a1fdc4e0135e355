// Which incarnation holds each replica's address. A process that hung, and was replaced at its address meanwhile, may
// run again and still take itself for trusted. The entry that admits its successor ends that.
//
// Entries name no addresses, so the leader sends its roll along with them. A trusted replica has run ever since it got
// the entry that admitted it, and so its roll covers every admission in its log. A new epoch starts a new roll.
#pragma once

#include "log/raft/types.h"

namespace lockstep::raft {

class Roll {
 public:
  // The entry at `stamp` admits that incarnation.
  void admit(const Address& address, Incarnation incarnation, Stamp stamp) {
    Holder& holder = holders_[address];
    if (holder.incarnation != incarnation) holder = {incarnation, stamp};
  }
  void merge(const Roll& other) {
    for (const auto& [address, holder] : other.holders_) {
      if (Holder& own = holders_[address]; holder.since > own.since) own = holder;
    }
  }
  bool empty() const { return holders_.empty(); }
  // Whether another incarnation has come to that address since the entry at `admitted`.
  bool supersedes(View address, Stamp admitted) const {
    const auto found = holders_.find(address);
    return found != holders_.end() && found->second.since > admitted;
  }

 private:
  struct Holder {
    Incarnation incarnation = 0;
    Stamp since;
    FIELDS(incarnation, since)
  };
  friend struct Serial<Roll>;
  FIELDS(holders_)

  std::map<Address, Holder, std::less<>> holders_;
};

}  // namespace lockstep::raft
