// The log as a data node sees it. The log knows nothing of what proposals hold.
#pragma once

#include <vector>

#include "log/raft/types.h"

namespace lockstep::feed {

constexpr size_t kProposalBytesMax = 17 * kMiB;

// One start of one data node: the position of the entry by which it registered.
using Incarnation = Position;

struct Member {
  Bytes peer_address;  // its identity: a node that starts at this address replaces the member
  Bytes client_address;
  Bytes zone;
  uint64_t disk_bytes = 0;
  uint32_t behaviour_version = 0;  // the newest command semantics that its program knows
  Incarnation incarnation = 0;
  FIELDS(peer_address, client_address, zone, disk_bytes, behaviour_version, incarnation)
};

struct Proposal {
  Incarnation origin = 0;
  uint64_t sequence = 0;  // from 1 in each incarnation
  View payload;
};

// How far a copy of the data has come. By it the log tells a copy that is behind from one that has entries which it
// lacks.
struct Bookmark {
  raft::Stamp stamp;
  UnixMs time = 0;
  FIELDS(stamp, time)
};

struct Entry {
  Position position = 0;
  raft::Term term;
  UnixMs time = 0;  // never less than the entry before
  uint64_t seed = 0;
  std::vector<Proposal> proposals;  // may hold repeats and gaps: `Roster::accept` says which count
  View control;                     // a change of membership, for `Roster::observe`; mostly empty
  SharedBytes storage;              // what the views point into
  size_t bytes = 0;                 // this entry's share of it
  size_t logged_bytes = 0;          // of its record, if it comes straight from the log
};

}  // namespace lockstep::feed
