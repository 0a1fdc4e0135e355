// The members as of one position, and the next proposal number of each. It is replicated state: every node passes
// it every entry in order, and keeps it in every checkpoint. That is what applies a resent proposal only once.
#pragma once

#include <map>

#include "common/base/status.h"
#include "log/feed/entry.h"

namespace lockstep::feed {

class Roster {
 public:
  // Call before the entry's proposals. Returns whether the members changed.
  bool observe(const Entry& entry);
  // True, once, for the next number of a current incarnation.
  bool accept(const Proposal& proposal);

  struct Seat {
    Member member;
    uint64_t next_sequence = 1;
    FIELDS(member, next_sequence)
  };
  const std::map<Incarnation, Seat>& seats() const { return seats_; }
  // Those whose seats a rebuild has ended, and that have not had one since. No checkpoint keeps them.
  const std::vector<Member>& unseated() const { return unseated_; }

  const Bookmark& bookmark() const { return bookmark_; }  // of the last entry observed

  Bytes encode() const;
  static Result<Roster> decode(View bytes);

 private:
  friend struct Serial<Roster>;
  FIELDS(seats_, bookmark_)

  std::map<Incarnation, Seat> seats_;
  Bookmark bookmark_;
  std::vector<Member> unseated_;
};

}  // namespace lockstep::feed
