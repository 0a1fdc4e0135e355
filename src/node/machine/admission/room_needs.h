// The room for their replies that this node's kinds of heavy write (depths.h) have lately bounced for.
//
// That shows only at the end of a run, which may be too late for another. Without this, the client's next try would be
// given as little room, and end in the same way.
#pragma once

#include <map>

#include "node/machine/admission/depths.h"

namespace lockstep::machine {

class RoomNeeds {
 public:
  void note(const Request& request, uint64_t room, Instant now) { kinds_[Depths::kind_of(request)] = {room, now}; }

  bool any(Instant now) {
    std::erase_if(kinds_, [&](const auto& kind) { return now - kind.second.at > kKept; });
    return !kinds_.empty();
  }
  // With some to spare, since the data may have grown.
  uint64_t of(const Request& request) const {
    const auto found = kinds_.find(Depths::kind_of(request));
    return found != kinds_.end() ? found->second.room + (found->second.room / 16) : 0;
  }

 private:
  static constexpr Duration kKept = 60s;

  struct Need {
    uint64_t room = 0;
    Instant at;
  };
  std::map<uint16_t, Need> kinds_;
};

}  // namespace lockstep::machine
