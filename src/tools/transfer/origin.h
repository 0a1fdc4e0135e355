// A running cluster, as something to copy from.
#pragma once

#include "common/wire/link.h"
#include "log/replica/admin.h"
#include "node/machine/checkpoint.h"
#include "tools/transfer/errand.h"

namespace lockstep::transfer {

struct Origin {
  Errand& errand;
  wire::Endpoint& endpoint;
  std::vector<Bytes> replicas;
  ClusterId cluster = 0;  // the first `head` finds it, and the endpoint then speaks to no other

  struct Head {
    ClusterId cluster = 0;
    Position commit = 0;  // no write acknowledged before the call is past it, as a majority has confirmed
    UnixMs time = 0;      // by the leader's clock
    Position first = 0;   // the oldest that any replica retains
    uint64_t log_bytes = 0;
    uint64_t retain_bytes = 0;
    std::vector<raft::Stamp> rebuilds;  // see raft::Membership
    raft::Term term;                    // of the entry at `commit`, which a later leader may yet replace
    UnixMs idle_until = 0;              // every entry past that one has a later log time

    static Head of(const log::Standing& leader, const log::Survey& survey);  // which a majority follows
  };
  Head head();
  void tell_of_backup(UnixMs backed_up_to) const;              // see log::Inquire
  const log::Standing* learn_from(const log::Survey& survey);  // adds the leader's replicas; null if there is none

  // Makes the store in `directory` equal to a serving node's, as of `at_least` or later. What it has already is not
  // moved again. It tries one node after another.
  machine::Checkpoint fetch(View directory, Position at_least) const;
};

// For a store that one of these commands fills or reads.
store::Options store_in(View directory, uint64_t memory_bytes = 256 * kMiB);

}  // namespace lockstep::transfer
