// Finds the writes that changed some keys, by their effects while a log is applied.
#pragma once

#include <deque>

#include "node/data/keyspace/effects.h"
#include "node/machine/request_parts.h"
#include "node/machine/skip/first_run.h"

namespace lockstep::transfer {

class KeySearch {
 public:
  // `version` is that of the state to which the entries will be applied.
  KeySearch(std::vector<Bytes> patterns, keyspace::Version version);

  keyspace::Effects& effects() { return effects_; }  // for apply to record into
  // For each operation in order, before it is applied.
  void expect(machine::OperationId id, UnixMs time, feed::Incarnation origin, View bytes);
  void print_applied(keyspace::Version applied);  // a line for each write up to there that is wanted
  uint64_t found() const { return found_; }

 private:
  using Commands = std::span<const keyspace::Effects::Command>;
  struct Logged {
    machine::OperationId id;
    UnixMs time = 0;
    Bytes bytes;  // empty if its start is not in the backup
  };

  bool is_wanted(const keyspace::Effects::Command& command) const;
  keyspace::Effects::Load keep_first_wanted(Commands commands) const;
  void print(const Logged& logged);

  const std::vector<Bytes> patterns_;
  keyspace::Effects effects_;
  machine::PartCollector parts_;
  machine::Operation operation_;
  std::deque<Logged> expected_;
  keyspace::Version first_version_;  // of those
  uint64_t found_ = 0;
};

}  // namespace lockstep::transfer
